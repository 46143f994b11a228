"""A proposer, coordinator or relay that pauses when it is needed is bypassed without a long timeout."""

import pytest

from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.core.frames import Relayed
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import pause_member
from tests.protocol.chain_support import assert_all_counted, get_coordinator
from tests.protocol.frame_support import decode_frame


def record_type_names(simulation):
    type_names = []
    simulation.frame_listeners.append(lambda *frame: type_names.append(describe_frame(frame[2]).type_name))
    return type_names


@pytest.mark.parametrize("trigger", ["Close", "CertificateDelivery"])
def test_paused_coordinator_is_skipped_before_anyone_marks_it_down(trigger):
    simulation = Simulation(24, seed=1)
    session, type_names = FreightSession(simulation), record_type_names(simulation)
    coordinator = get_coordinator(simulation)
    session.close()
    simulation.run_until(lambda: trigger in type_names, step_seconds=0.0005)
    simulation.pause(coordinator)
    simulation.run_until(lambda: "SkipNotice" in type_names)
    assert not any(node.engine.counters["peers_marked_down"] for node in simulation.nodes)
    assert len(session.wait_for_result(simulation.list_live_members()).counted) == 24


def test_coordinators_whose_proposal_is_one_long_job_get_enough_time_eventually(monkeypatch):
    simulation = Simulation(24, seed=1)
    session, stalled_members = FreightSession(simulation), set()
    build_proposal = AgendaAgreement.build_proposal

    def build_slowly(agreement, view, propose):
        def propose_late(value):
            stalled_members.add(agreement.context.own_index)
            pause_member(simulation, agreement.context.own_index, 1.2)
            agreement.context.call_later(0, lambda: propose(value))

        build_proposal(agreement, view, propose_late)

    monkeypatch.setattr(AgendaAgreement, "build_proposal", build_slowly)
    session.close()
    assert_all_counted([session], range(24))
    assert 1 < len(stalled_members) <= 5


def test_report_passes_a_relay_that_has_just_paused_before_anyone_marks_it_down():
    simulation = Simulation(60, seed=1)
    session, lost_frames, delivered_frames = FreightSession(simulation), [], []

    def pause_first_relay(_, hop, data):
        if isinstance(frame := decode_frame(data), Relayed):
            if hop == frame.destination:
                delivered_frames.append(frame.authenticator)
            elif not lost_frames:
                lost_frames.append(frame.authenticator)
                simulation.pause(hop)

    simulation.frame_listeners.append(pause_first_relay)
    session.close()
    simulation.run_until(lambda: lost_frames and lost_frames[0] in delivered_frames)
    assert not any(node.engine.counters["peers_marked_down"] for node in simulation.nodes)
