"""A member accepts only certified decisions and results."""

import pytest
from msgspec.structs import replace

from peermean.protocol.chain.chain import NumberedDecision
from peermean.protocol.chain.values import Agenda
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.core.frames import Finished, OutcomeReply, encode
from peermean.protocol.instance.certificate import (
    ResultAnnouncement,
    ResultCertificate,
    compute_result_statement,
)
from tests.protocol.injection_harness import (
    CONSENSUS_ID,
    MEMBER_COUNT,
    NEIGHBOR,
    ROSTER,
    SLOT_NUMBER,
    Injector,
    sign_decision,
    sign_quorum,
)


@pytest.mark.parametrize("forgery", [None, "later slot", "negative slot", "phase", "role", "quorum", "value"])
def test_fetched_decision_needs_the_commit_certificate_of_its_slot(forgery):
    injector = Injector()
    previous = injector.node.engine.chain.slots[SLOT_NUMBER - 1].decided
    value = encode(replace(previous, agenda=Agenda()))
    decision = sign_decision(
        CONSENSUS_ID,
        "prices" if forgery == "role" else "manifest",
        value + b"\0" * (forgery == "value"),
        phase=Phase.PREPARE if forgery == "phase" else Phase.COMMIT,
        signers=range(ROSTER.quorum - (forgery == "quorum")),
    )
    fetched = NumberedDecision(
        {"later slot": 2, "negative slot": -1}.get(forgery, SLOT_NUMBER), replace(decision, value=value)
    )
    injector.inject_frame(NEIGHBOR, Finished(CONSENSUS_ID))
    assert injector.inject_frame(NEIGHBOR, OutcomeReply(CONSENSUS_ID, encode(fetched))) == bool(forgery)
    assert injector.node.engine.chain.head.number == SLOT_NUMBER + (not forgery)
    injector.simulation.run_for(1)
    injector.assert_exact_result()


@pytest.mark.parametrize("collector", [-1, MEMBER_COUNT])
def test_result_announcement_needs_a_member_as_its_collector(collector):
    injector = Injector().run_to_phase("mixing")
    quorum = sign_quorum(compute_result_statement(ROSTER, CONSENSUS_ID, ()))
    message = ResultAnnouncement(collector, ResultCertificate(CONSENSUS_ID, (), quorum))
    (run,) = injector.node.engine.chain.slots[SLOT_NUMBER].runs
    assert "wrong collector" in injector.inject_message(NEIGHBOR, message, run)
    injector.assert_exact_result()
