"""The burst benchmark's check finds the counted revisions among any number of pending ones."""

import asyncio
import itertools
import subprocess
import sys
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from benchmarks.burst.checks import ResultCheck, ResultChecker
from benchmarks.burst.revisions import find_revisions
from benchmarks.burst.workload import revise_market
from peermean.crypto.field import reduce_integers, sum_vectors
from peermean.protocol.entry.frames import Register, RegisterReply
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNT = 12
COUNTED_CORRECTORS, UNCOUNTED_CORRECTORS = (1, 3, 4, 8), (2, 5, 6, 7)


@dataclass
class SimulationPlan:
    """The part of a `ClusterPlan` that the check uses."""

    names: list
    node_count: int = MEMBER_COUNT

    def get_any_index(self, name):
        return self.names.index(name)

    def get_any_identity(self, index):
        return create_members(MEMBER_COUNT, 8, 0, 1, 0)[0][index]


@pytest.fixture(scope="module")
def check():
    """Eight corrections are pending at the close. Only the replies to `COUNTED_CORRECTORS` were lost."""
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, lane_count=100, dense=True, mode="protected")
    decode_frame, correctors = simulation.nodes[0].engine.decode_frame, range(1, 9)
    simulation.drop_frames(
        lambda source, destination, data: (
            (source in UNCOUNTED_CORRECTORS and isinstance(decode_frame(data), Register))
            or (destination in COUNTED_CORRECTORS and isinstance(decode_frame(data), RegisterReply))
        )
    )
    corrected = revise_market(session.market, 1)
    calls = [
        simulation.start_submission(item, session.id, corrected.get_submission(item)) for item in correctors
    ]
    simulation.run_for(2)
    assert not any(call.has_ended for call in calls)
    session.close()
    simulation.wait_until_final(session.id, [0])
    return ResultCheck(
        SimulationPlan([identity.name for identity in simulation.identities]),
        session.market,
        simulation.get_result(0, session.id),
        simulation.nodes[0].engine.owner.get_outcome(session.id),
        msgspec.json.encode(simulation.roster.document),
        strategies={},
        revisions={member: [0, 1] for member in correctors},
        request_counts=dict.fromkeys(correctors, 2),
    )


def test_result_passes_with_eight_pending_corrections(check):
    assert check.list_failures() == []
    revisions = {member: [int(member in COUNTED_CORRECTORS)] for member in check.revisions}
    assert replace(check, revisions=revisions).list_failures() == []


@pytest.mark.parametrize(("member", "counted", "expected"), [(2, 0, 1), (3, 1, 0)])
def test_outdated_or_refused_revision_fails(check, member, counted, expected):
    failures = replace(check, revisions=check.revisions | {member: [expected]}).list_failures()
    assert failures == [f"revision {counted} of member {member} is counted, expected one of [{expected}]"]


def test_input_that_no_member_has_sent_fails(check):
    failures = replace(check, strategies={9: "max-input"}).list_failures()
    assert failures == ["the totals are no sum of revisions that the counted members have sent"]


def test_wrong_mean_fails_and_its_saved_check_fails_again(check, tmp_path):
    lanes = [
        msgspec.structs.replace(lane, mean=lane.mean and lane.mean * 1.00003) for lane in check.result.lanes
    ]
    altered = replace(check, result=msgspec.structs.replace(check.result, lanes=lanes))
    with ResultChecker(tmp_path) as checker:
        failure = asyncio.run(checker.list_failures(altered))[0]
    (path,) = tmp_path.iterdir()
    assert failure.startswith("mean is not")
    assert f"the totals are right (saved to {path} " in failure
    command = [sys.executable, "-m", "benchmarks.burst.checks", path]
    process = subprocess.run(
        command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False
    )
    assert (process.returncode, process.stderr[:11]) == (1, "mean is not")


@pytest.mark.parametrize("seed", range(30))
def test_search_agrees_with_an_enumeration_if_no_position_has_one_member(seed):
    generator = np.random.default_rng(seed)
    vectors = {
        member: dict(enumerate(reduce_integers(generator.integers(-1, 2, (3, 5))))) for member in range(5)
    }
    sums = {
        sum_vectors(items).tobytes() for items in itertools.product(*(v.values() for v in vectors.values()))
    }
    reachable = sum_vectors(items[generator.integers(3)] for items in vectors.values())
    for total in (reachable, reduce_integers(generator.integers(-2, 3, 5))):
        revisions = find_revisions(total, vectors)
        assert (revisions is not None) == (total.tobytes() in sums)
        if revisions is not None:
            assert (sum_vectors(vectors[member][revisions[member]] for member in vectors) == total).all()
