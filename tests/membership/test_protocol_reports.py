import msgspec
import pytest

from peermean.membership.protocol_reports import ProtocolReport, find_upgrade_notice
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.network.probe import MAX_RESPONSE_SIZE, ProbeResponse, RosterSummary, decode_probe_response

CURRENT, NEXT = NEWEST_PROTOCOL_VERSION, NEWEST_PROTOCOL_VERSION + 1
LIES = [ProtocolReport(99, 99, 99)] * 2


def test_two_cheaters_cause_no_notice():
    assert find_upgrade_notice([*LIES, *[ProtocolReport(CURRENT, CURRENT, CURRENT)] * 6]) is None


@pytest.mark.parametrize(
    ("report", "text", "is_excluded"),
    [
        (ProtocolReport(NEXT, CURRENT, 0), "other members run one with", False),
        (ProtocolReport(CURRENT, CURRENT, NEXT), "is about to activate", False),
        (ProtocolReport(NEXT, NEXT, 0), "the alliance runs", True),
    ],
)
def test_notice_has_the_stage_and_version_of_the_honest_report(report, text, is_excluded):
    notice = find_upgrade_notice([*LIES, report])
    assert f"{text} protocol version {NEXT}" in notice.message
    assert notice.is_excluded == is_excluded


def test_probe_response_may_lack_the_report_or_have_further_fields():
    released = [None, "0.6.0", 0.0, True]
    assert decode_probe_response(msgspec.msgpack.encode(released)).protocols == ProtocolReport(6, 6, 0)
    later = [*released, [9, 8, 9, "further"], "further"]
    assert decode_probe_response(msgspec.msgpack.encode(later)).protocols == ProtocolReport(9, 8, 9)


def test_largest_probe_response_fits_the_limit_of_the_released_prober():
    report = ProtocolReport(*[2**64 - 1] * 3)
    response = ProbeResponse(RosterSummary(2**32, bytes(32)), "x" * 64, 0.0, True, report)
    assert len(msgspec.msgpack.encode(response)) <= MAX_RESPONSE_SIZE
