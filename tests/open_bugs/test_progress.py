"""A session ends while a quorum is live, and no other organizer delays it."""

from peermean.testing.scenario import FreightSession
from tests.faults.test_role_backups import lose_only_honest_holder, wait_until_decided
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    parametrize_trigger,
    require_condition,
    wait_for_status,
)
from tests.upgrade.test_interrupted_sessions import store_released_close


@parametrize_trigger("holder_count", 0, 7, "the batch waits for the counted member or its holders")
def test_session_ends_without_a_counted_member_and_its_holders(holder_count):
    simulation = create_simulation(32)
    session = FreightSession(simulation)
    paused_members = [MEMBER, *sorted(simulation.roster.neighbors[MEMBER], reverse=True)[:holder_count]]
    require_condition(32 - len(paused_members) >= simulation.roster.quorum, "no quorum is live")
    session.close()
    wait_until_decided(simulation)
    for member in paused_members:
        simulation.pause(member)
    assert wait_for_status(session).status == "done"


@parametrize_trigger("is_copy_lost", False, True, "both honest copies of a block are lost for good")
def test_session_ends_after_two_lost_disks_beside_three_cheaters(monkeypatch, is_copy_lost):
    assert lose_only_honest_holder(monkeypatch, copy_count=1, lost_copy_count=is_copy_lost).is_final


def interrupt_by_upgrade(session, absent_members=()):
    """Restart all but `absent_members` on the disks of release 0.2.0 that had begun to open `session`."""
    members = range(MEMBER_COUNT)
    store_released_close(session, version=2, locked_members=members)
    for member in members:
        if member not in absent_members:
            session.simulation.restart(member)


@parametrize_trigger("absent_members", [], [MEMBER], "the refusal needs a denial from every member")
def test_session_interrupted_by_an_upgrade_ends_although_a_member_never_returns(absent_members):
    session = FreightSession(create_simulation())
    interrupt_by_upgrade(session, absent_members)
    assert wait_for_status(session, timeout_seconds=600).status == "refused"
