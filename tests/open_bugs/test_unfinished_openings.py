"""Sessions whose inputs cannot be opened any more, and that lock their period or omit an input."""

from tests.open_bugs.support import create_simulation, parametrize_trigger, wait_for_status
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import MEMBERS, store_released_close


@parametrize_trigger(
    "locked_members", (), MEMBERS, "no later release can open the dealings of 0.4.0 or before"
)
def test_session_that_an_upgrade_from_an_unsharded_release_interrupts_gets_its_result(locked_members):
    session = create_stored_session(create_simulation())
    store_released_close(session, version=2, locked_members=locked_members)
    for member in MEMBERS:
        session.simulation.restart(member)
    assert wait_for_status(session, timeout_seconds=600).status == "done"
