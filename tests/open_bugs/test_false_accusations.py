"""No honest member is accused."""

from msgspec.structs import replace

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    parametrize_trigger,
    require_condition,
    wait_for_exclusions,
    wait_for_status,
)


def collect_observations(session):
    statuses = [wait_for_status(session, member) for member in range(MEMBER_COUNT)]
    require_condition(all(status.status == "done" for status in statuses), "a member has no result")
    return {observation for status in statuses for observation in status.observations}


def create_history(submitters):
    """Return a finished protected session, and its history record on `MEMBER`."""
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=submitters, dense=True, market_seed=1, mode="protected")
    session.close()
    wait_for_exclusions(session)
    simulation.run_for(5)
    histories = simulation.nodes[MEMBER].engine.lifecycle.histories
    record = histories.read_history(session.spec.topic, bytes.fromhex(session.id))
    require_condition(record.summary, "the session left no history")
    return session, record


@parametrize_trigger("has_other_summary", False, True, "no digest covers the summary of a history")
def test_member_that_derived_another_history_summary_is_not_accused(has_other_summary):
    """The difference is injected. No platform or release is known to derive another summary."""
    earlier_session, record = create_history(range(MEMBER_COUNT))
    simulation = earlier_session.simulation
    if has_other_summary:
        record = replace(record, summary=create_history(range(MEMBER_COUNT // 2))[1].summary)
    simulation.nodes[MEMBER].engine.lifecycle.histories.add_history(earlier_session.spec.topic, record)
    session = FreightSession(simulation, 1, submitters=(), dense=True, market_seed=1, mode="protected")
    market = session.market.advance_period()
    for member in range(MEMBER_COUNT):
        simulation.submit(member, session.id, market.get_submission(member), allow_repeat=True)
    simulation.run_for(1)
    session.close()
    assert collect_observations(session) == set()
