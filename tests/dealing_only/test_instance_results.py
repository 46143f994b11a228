"""A member accepts only certified decisions and results."""

import pytest
from msgspec.structs import replace

from peermean.protocol.chain.base import NumberedDecision
from peermean.protocol.chain.checkpoint import ChainRecord, Checkpoint
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.core.frames import Finished, OutcomeReply, encode
from peermean.protocol.manifest.model import ManifestColumns, Retry
from peermean.protocol.phases.certification.messages import (
    ResultAnnouncement,
    ResultCertificate,
    compute_result_statement,
)
from peermean.protocol.phases.composition.messages import Composition
from tests.dealing_only.injection_harness import (
    CONSENSUS_ID,
    MEMBER_COUNT,
    NEIGHBOR,
    ROSTER,
    Injector,
    sign_decision,
    sign_quorum,
)

pytestmark = pytest.mark.dealing_only

RECORD = ChainRecord(Checkpoint(retry_count=1), Composition(), (), (), (), ())
VALUE = encode(ManifestColumns(0, Retry(0), chain_record=encode(RECORD)))


@pytest.mark.parametrize("forgery", [None, "later slot", "negative slot", "phase", "role", "quorum", "value"])
def test_fetched_decision_needs_the_commit_certificate_of_its_slot(forgery):
    decision = sign_decision(
        CONSENSUS_ID,
        "prices" if forgery == "role" else "manifest",
        VALUE + b"\0" * (forgery == "value"),
        phase=Phase.PREPARE if forgery == "phase" else Phase.COMMIT,
        signers=range(ROSTER.quorum - (forgery == "quorum")),
    )
    fetched = NumberedDecision(
        {"later slot": 1, "negative slot": -1}.get(forgery, 0), replace(decision, value=VALUE)
    )
    injector = Injector()
    injector.inject_frame(NEIGHBOR, Finished(CONSENSUS_ID))
    assert injector.inject_frame(NEIGHBOR, OutcomeReply(CONSENSUS_ID, encode(fetched))) == bool(forgery)
    assert injector.node.engine.chain.head.number == (0 if forgery else 1)
    injector.simulation.run_for(1)
    injector.assert_exact_result()


@pytest.mark.parametrize("collector", [-1, MEMBER_COUNT])
def test_result_announcement_needs_a_member_as_its_collector(collector):
    injector = Injector().run_to_phase("contribution")
    quorum = sign_quorum(compute_result_statement(ROSTER, CONSENSUS_ID, ()))
    message = ResultAnnouncement(collector, ResultCertificate(CONSENSUS_ID, (), quorum))
    assert "wrong collector" in injector.inject_message(NEIGHBOR, message)
    injector.assert_exact_result()
