"""Right after a lost disk, a period can be locked by a session that does not count the member."""

from contextlib import suppress

from msgspec.structs import replace

from peermean.errors import ConflictError, NotFoundError, UnavailableError
from peermean.testing.scenario import FreightSession
from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import MEMBER, create_simulation, parametrize_trigger
from tests.open_bugs.test_exposure import is_rejected


@parametrize_trigger("is_disk_lost", False, True, "a lock that awaits the outcome gives 409 instead of 503")
def test_session_that_did_not_count_the_member_causes_no_conflict(is_disk_lost):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=range(MEMBER + 1, MEMBER + 7))
    session.close()
    session.wait_for_result([0, MEMBER])
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(2)
    if is_disk_lost:
        replace_disk(simulation, MEMBER, {})
    owner, submission = simulation.nodes[MEMBER].engine.owner, session.market.get_submission(MEMBER)

    def submit_input():
        with suppress(UnavailableError, NotFoundError):
            owner.submit_input(second_id, submission, allow_repeat=False, is_dry_run=True)
            return True
        return False

    assert not is_rejected(ConflictError, lambda: simulation.run_until(submit_input, step_seconds=0.001))
