"""Several sessions in one instance."""

import json
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from peermean.membership.roster import Policy
from peermean.protocol.chain import parts
from peermean.protocol.core.batch_layout import BatchLayout, decode_sessions, encode_sessions
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.statistics.layout import PUBLIC_GROUP
from peermean.statistics.spec import decode_spec
from peermean.testing.cheaters.trials import PRICE_FIELDS
from peermean.testing.contribution_checks import check_figures
from peermean.testing.freight import generate_market
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBERS = range(12)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def close_sessions(*sessions):
    for session in sessions:
        session.close()


def read_outcome(simulation, session):
    return simulation.nodes[0].engine.owner.get_outcome(session.id)


def test_each_session_of_an_instance_counts_its_own_members(simulation):
    recorder = InstanceRecorder(simulation)
    submitters = [MEMBERS[:11], MEMBERS[2:9], MEMBERS[1:11:2]]
    sessions = [
        FreightSession(simulation, index, lane_count, members, dense=True)
        for index, (lane_count, members) in enumerate(zip((6, 6, 40), submitters, strict=True))
    ]
    close_sessions(*sessions)
    for index, session in enumerate(sessions):
        result = session.wait_for_result(MEMBERS)
        assert session.list_counted(result) == list(submitters[index])
        assert list(result.excluded.values()) == ["no input"] * (len(MEMBERS) - len(submitters[index]))
        opening = decode_outcome(read_outcome(simulation, session)).progress.opening
        assert opening.session_index == index
    (instance,) = recorder.list_instances(sessions[0].id)
    assert len(instance.parts) == len(sessions)


def test_session_with_too_few_inputs_is_refused_alone_and_its_counts_stay_masked(simulation):
    recorder = InstanceRecorder(simulation)
    refused = FreightSession(simulation, 0, submitters=range(4), dense=True)
    other = FreightSession(simulation, 1, dense=True)
    close_sessions(refused, other)
    assert len(other.wait_for_result(MEMBERS).counted) == len(MEMBERS)
    progress = decode_outcome(read_outcome(simulation, refused)).progress
    assert progress.refusal.startswith("too few inputs: 4 of the required 5 (")
    assert progress.opening is None
    (instance,) = recorder.list_instances(refused.id)
    layout, batch_totals = instance.context.layout, instance._totals
    totals = layout.extract_totals(0, batch_totals.total, batch_totals.opened_groups)
    assert not totals.opened_groups.any()
    assert not np.array_equal(layout.layouts[0].read_counts(totals.total), [4] * 6)
    assert PUBLIC_GROUP not in layout.position_groups


def test_session_that_waits_for_an_absent_input_delays_no_other(simulation):
    delayed = FreightSession(simulation, 0, submitters=range(5), dense=True)
    other = FreightSession(simulation, 1)
    simulation.pause(4)
    close_sessions(delayed, other)
    other.wait_for_result([member for member in MEMBERS if member != 4])
    simulation.run_until(lambda: simulation.get_status(0, delayed.id) == "delayed")
    simulation.resume(4)
    assert delayed.list_counted(delayed.wait_for_result(MEMBERS)) == list(range(5))


def test_modes_mix_in_one_batch(simulation):
    recorder = InstanceRecorder(simulation)
    protected = [
        FreightSession(simulation, index, lane_count, dense=True, mode="protected")
        for index, lane_count in enumerate((7, 30))
    ]
    exact = FreightSession(simulation, 2, mode="exact")
    close_sessions(*protected, exact)
    exact.wait_for_result(MEMBERS)
    assert len(recorder.list_instances(exact.id)[0].parts) == 3
    for session in protected:
        simulation.wait_until_final(session.id, MEMBERS)
        result, opened = (
            simulation.get_result(0, session.id),
            OpenedSession(simulation.roster, read_outcome(simulation, session)),
        )
        assert (result.protections.pass_count, opened.counted) == (1, list(MEMBERS))
        contributions = [
            opened.compute_contribution(simulation.identities[member], session.market.get_submission(member))
            for member in MEMBERS
        ]
        assert all(lane.mean for lane in result.lanes)
        assert not list(
            check_figures(simulation.roster, opened, msgspec.to_builtins(result.lanes), contributions)
        )


def test_oversized_session_and_linked_prices_run_alone(simulation, monkeypatch):
    monkeypatch.setattr(parts, "MAX_SLOT_ELEMENTS", 90)
    monkeypatch.setattr(parts, "MIN_EXACT_ELEMENTS", 1)
    recorder = InstanceRecorder(simulation)
    options = [{"lane_count": 60}, {}, {"dense": True, **PRICE_FIELDS}, {}]
    sessions = [FreightSession(simulation, index, **fields) for index, fields in enumerate(options)]
    close_sessions(*sessions)
    for session in sessions:
        session.wait_for_result(MEMBERS)
    assert [len(recorder.list_instances(session.id)[0].parts) for session in sessions] == [1, 2, 1, 2]


@pytest.mark.parametrize(("mode", "min_session_count"), [("protected", 128), ("exact", 20)])
def test_full_batch_of_small_sessions_has_a_small_proof(mode, min_session_count):
    fields = {"mode": mode, "statistics": ["weighted_mean"], "max_volume": 10**5}
    spec = decode_spec(json.dumps(generate_market(12, 20, 0).get_spec_document("freight", "1", **fields)))
    roster = SimpleNamespace(member_count=1000, policy=Policy())
    session_parts = [SessionPart(roster, spec, SessionProgress(b"", b"", b"", 0)) for _ in range(200)]
    session_count = max(count for count in range(1, 200) if parts.can_share_instance(session_parts[:count]))
    layout = BatchLayout([part.layout for part in session_parts[:session_count]])
    assert min_session_count <= session_count <= 128
    assert layout.circuit.parameters.proof_size < 2_500_000


class HiddenInputDealer(Dealer):
    """Contributes to session 0, but declares no input for it, so that the result would not list it."""

    def declare_empty_sessions(self, submissions):
        return encode_sessions([True, False])


def test_input_for_a_session_declared_empty_is_rejected():
    contribution_class = type("HiddenInputContribution", (Contribution,), {"dealer_class": HiddenInputDealer})
    instance_class = type("HiddenInputInstance", (Instance,), {"contribution_class": contribution_class})
    engine_class = type("HiddenInputEngine", (Engine,), {"instance_class": instance_class})
    simulation = Simulation(len(MEMBERS), 1, 8, {11: engine_class})
    sessions = [FreightSession(simulation, index, dense=True) for index in range(2)]
    close_sessions(*sessions)
    for session in sessions:
        (reason,) = session.wait_for_result(MEMBERS[:11]).excluded.values()
        assert reason.startswith("invalid contribution")


@pytest.mark.parametrize("bitmap", [b"\0", b"\1\0", b"\x08", b"\0\1"])
def test_bitmap_must_be_canonical_and_name_only_sessions_of_the_instance(bitmap):
    assert decode_sessions(encode_sessions([False, True, False]), 3).tolist() == [False, True, False]
    with pytest.raises(ProtocolViolationError, match="not a bitmap of 3 sessions"):
        decode_sessions(bitmap, 3)
