"""Two organizers do not both get an open session for one topic and period."""

from tests.open_bugs.support import expect_failure, require_condition
from tests.protocol.amendments.support import MEMBERS, Network

ORGANIZERS = 0, 1


@expect_failure("each organizer's node checks only the sessions that it has received")
def test_simultaneous_announcements_of_a_period_leave_one_open_session():
    """Neither organizer knows a session of the period, so `check_period_is_free` would pass on both nodes."""
    network = Network(organizer_count=len(ORGANIZERS))
    for organizer in ORGANIZERS:
        network.wait_for_renewal(organizer)
    announcements = [network.start_announcement("2026-01", item, mode="protected") for item in ORGANIZERS]
    network.run_for(30)
    session_ids = [session_id for announced_ids in announcements for session_id in announced_ids]
    statuses = [network.find_status(MEMBERS[-1], session_id) for session_id in session_ids]
    open_count = sum(status is not None and status.status == "open" for status in statuses)
    require_condition(open_count > 0, "no session is open")
    assert open_count == 1
