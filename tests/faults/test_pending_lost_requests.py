"""A lost session keeps the owner's latest request for its replacement, even if that is still pending."""

import pytest

from peermean.errors import UnavailableError
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.testing.checked_network import CheckedNetwork
from tests.faults.test_lost_sessions import lose_disks
from tests.protocol.engine.support import MEMBER_COUNT, drop_frames

CORRECTING_MEMBER, WITHDRAWING_MEMBER = 1, 2


@pytest.mark.parametrize(("mode", "is_certified"), [("exact", True), ("protected", True), ("exact", False)])
def test_lost_session_keeps_a_pending_correction_and_no_withdrawn_input(mode, is_certified):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session(mode=mode)
    lose_disks(network, range(6, 10))
    if not is_certified:
        drop_frames(network, "Share", CORRECTING_MEMBER)
    calls = [
        network.submit_input(CORRECTING_MEMBER, session_id, revision=1),
        network.withdraw_input(WITHDRAWING_MEMBER, session_id),
    ]
    for call in calls:
        with pytest.raises(UnavailableError, match=r"is pending|is stored and queued"):
            network.wait_for_acknowledgement(call)
    lose_disks(network, range(10, 12))
    assert network.wait_for_result(session_id) == []
    assert network.get_status(CORRECTING_MEMBER, session_id).reason == LOST_SESSION_REASON

    engine = network.get_engine(CORRECTING_MEMBER)
    assert engine.lifecycle.registry.get_record(bytes.fromhex(session_id)).is_lost_input_current
    stored = engine.owner.get_submission(session_id)
    assert stored is not None
    assert stored.to_bytes() == network.get_submission(CORRECTING_MEMBER, session_id, 1).to_bytes()
    assert network.get_status(CORRECTING_MEMBER, session_id).latest_request.state == "unconfirmed"
    assert network.get_engine(WITHDRAWING_MEMBER).owner.get_submission(session_id) is None
