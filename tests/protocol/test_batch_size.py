"""The dealing of every batch fits into a frame."""

import json

import pytest

from peermean.crypto.circuit_merging import MergedCircuit, compute_merged_proof_size
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.protocol.chain import queue
from peermean.protocol.chain.parts import MAX_SLOT_PROOF_BYTES
from peermean.protocol.instance.session_part import create_plan
from peermean.statistics.spec import decode_spec
from peermean.statistics.submission import create_extreme_submission
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 9
CURVE_FIELDS = {"mode": "exact", "objective": {"type": "curve", "max_slope": 50, "grid_size": 16}}


def create_spec(number, lane_count=100, maximum=6000, **fields):
    lanes = [{"lane": f"L{index}", "min": 0, "max": maximum} for index in range(lane_count)]
    return decode_spec(json.dumps({"topic": f"topic-{number}", "period": "1", "lanes": lanes, **fields}))


def close_curve_sessions(simulation, session_count):
    """Only the first session gets inputs. The others have their rows in its proof, and are refused."""
    closes_at = simulation.nodes[0].host.get_unix_seconds() + 30
    specs = [create_spec(number, closes_at=closes_at, **CURVE_FIELDS) for number in range(session_count)]
    session_ids = list(map(simulation.announce, specs))
    for member in range(MEMBER_COUNT):
        simulation.submit(member, session_ids[0], create_extreme_submission(specs[0]))
    return session_ids


def test_small_sessions_that_close_together_are_split_by_proof_size():
    simulation, frame_sizes = Simulation(MEMBER_COUNT, seed=1), []
    simulation.frame_listeners.append(lambda source, destination, data: frame_sizes.append(len(data)))
    session_ids = close_curve_sessions(simulation, 64)
    for session_id in session_ids:
        simulation.wait_until_final(session_id, range(MEMBER_COUNT))
    assert max(frame_sizes) < MAX_FRAME_SIZE
    assert len(simulation.get_result(0, session_ids[0]).counted) == MEMBER_COUNT


def test_members_do_not_deal_on_a_composition_with_an_oversized_proof(monkeypatch):
    """The first proposer ignores the limit."""
    simulation, frame_sizes, can_share_proof = Simulation(MEMBER_COUNT, seed=1), [], queue.can_share_proof
    ignored_results = []

    def ignore_first_limit(parts):
        if not ignored_results:
            ignored_results.append(can_share_proof(parts))
            return True
        return can_share_proof(parts)

    monkeypatch.setattr(queue, "can_share_proof", ignore_first_limit)
    simulation.frame_listeners.append(lambda source, destination, data: frame_sizes.append(len(data)))
    simulation.wait_until_final(close_curve_sessions(simulation, 20)[0], range(MEMBER_COUNT))
    assert ignored_results == [False]
    assert max(frame_sizes) < MAX_SLOT_PROOF_BYTES


@pytest.mark.parametrize("session_count", [1, 2, 6])
def test_computed_proof_size_is_that_of_the_merged_circuit(session_count):
    specs = [
        create_spec(0, 300),
        create_spec(1, 7, **CURVE_FIELDS),
        create_spec(2, 1500),
        create_spec(3, 40, 10**6, statistics=["median"]),
        create_spec(4, 90, statistics=["weighted_mean"], max_volume=500),
        create_spec(5, 1, objective={"type": "curve", "max_slope": 50}),
    ]
    roster = Simulation(MEMBER_COUNT, seed=1).roster
    circuits = [create_plan(roster, spec, b"").layout.circuit for spec in specs[:session_count]]
    proof_size = compute_merged_proof_size(circuits)
    assert proof_size == MergedCircuit(circuits).circuit.parameters.proof_size
