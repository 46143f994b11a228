"""A member that is behind accepts only the certified result of its own instance."""

import pytest
from msgspec.structs import replace

from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.composition import InstanceKey
from peermean.protocol.instance.results import InstanceResult, SessionProgress, verify_instance_result
from peermean.protocol.phases.certification.messages import (
    ResultAnnouncement,
    ResultCertificate,
    compute_result_statement,
)
from tests.protocol.injection_harness import (
    CONSENSUS_ID,
    MEMBER_COUNT,
    NEIGHBOR,
    ROSTER,
    Injector,
    sign_quorum,
)

PROGRESS = SessionProgress(bytes(32), b"", b"", 0, refusal="too few inputs")


def sign_result(consensus_id, sessions):
    digests = tuple(progress.compute_digest() for progress in sessions)
    quorum = sign_quorum(compute_result_statement(ROSTER, consensus_id, digests))
    return InstanceResult(ResultCertificate(consensus_id, digests, quorum), sessions)


def test_result_with_other_sessions_or_of_another_instance_is_rejected():
    result = sign_result(CONSENSUS_ID, (PROGRESS,))
    assert verify_instance_result(ROSTER, CONSENSUS_ID, encode(result)) == result
    for forged_result in (
        replace(result, sessions=()),
        replace(result, sessions=(replace(PROGRESS, refusal=None),)),
        sign_result(InstanceKey(0, 1).compute_consensus_id(ROSTER), (PROGRESS,)),
    ):
        with pytest.raises(ProtocolViolationError, match="does not match its certificate"):
            verify_instance_result(ROSTER, CONSENSUS_ID, encode(forged_result))


@pytest.mark.parametrize("collector", [-1, MEMBER_COUNT])
def test_result_announcement_needs_a_member_as_its_collector(collector):
    injector = Injector().run_to_phase("contribution")
    message = ResultAnnouncement(collector, sign_result(CONSENSUS_ID, ()).certificate)
    assert "wrong collector" in injector.inject_message(NEIGHBOR, message)
    injector.assert_exact_result()
