"""A slot that 0.3.0 or 0.4.0 had begun. Its sessions run again only if no member was locked on it."""

import json

import msgspec
import pytest

from peermean.errors import ConflictError
from peermean.protocol.chain.migration_barrier import MIN_ABSENCE_SECONDS
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.versions import FORMAT_VERSION
from peermean.testing.scenario import FreightSession
from tests.upgrade.support import read_disks, restart_from_disks

MEMBERS = range(9)


def list_cases(*stages):
    scenarios = [("version3-slots", ""), ("version4-slots", "curves"), ("version4-slots", "batch")]
    return [(release, scenario, stage) for release, scenario in scenarios for stage in stages]


def list_session_ids(directory):
    if (directory / "session-id").exists():
        return [(directory / "session-id").read_text()]
    return list(json.loads((directory / "results.json").read_text()))


def wait_for_outcomes(simulation, session_id):
    simulation.wait_until_final(session_id, MEMBERS)
    outcomes = (node.engine.owner.get_outcome(session_id) for node in simulation.nodes)
    return [verify_outcome(simulation.roster, outcome) for outcome in outcomes]


def assert_next_session_counts_everyone(simulation):
    session = FreightSession(simulation, dense=True)
    simulation.run_for(2)
    session.close()
    members = simulation.list_live_members()
    assert session.list_counted(session.wait_for_result(members)) == members


@pytest.mark.parametrize(("release", "scenario", "stage"), list_cases("dealt"), indirect=["release"])
def test_unlocked_slot_counts_the_stored_submissions_in_the_current_format(release, scenario, stage):
    disks = read_disks(release / scenario / stage)
    simulation = restart_from_disks(disks)
    simulation.run_for(0.1)
    dealing_keys = {key for disk in disks for key in disk if "/contribution/" in key}
    assert dealing_keys
    assert not any(dealing_keys & node.disk.keys() for node in simulation.nodes)
    for session_id in list_session_ids(release / scenario):
        outcomes = wait_for_outcomes(simulation, session_id)
        assert len({outcome.decoded.progress for outcome in outcomes}) == 1
        assert outcomes[0].decoded.format_version == FORMAT_VERSION
        assert outcomes[0].contributors == set(MEMBERS)
    assert_next_session_counts_everyone(simulation)


@pytest.mark.parametrize(
    ("release", "scenario", "stage"),
    [*list_cases("locked", "decided"), ("version4-slots", "curves", "priced")],
    indirect=["release"],
)
def test_locked_slot_is_never_opened_again_and_its_period_stays_locked(release, scenario, stage):
    simulation = restart_from_disks(read_disks(release / scenario / stage))
    owner, written_keys = simulation.nodes[1].engine.owner, []
    simulation.write_listeners.append(lambda _, key: written_keys.append(key))
    session_ids = list_session_ids(release / scenario)
    for session_id in session_ids:
        assert {item.refusal for item in wait_for_outcomes(simulation, session_id)} == {HALF_OPENED_REASON}
    assert not [key for key in written_keys if key.startswith("admission/")]
    repeat_id = simulation.announce(owner.get_spec(session_ids[0]))
    with pytest.raises(ConflictError, match=f"already have a submission in session {session_ids[0]}"):
        simulation.submit(1, repeat_id, owner.get_submission(session_ids[0]))
    assert_next_session_counts_everyone(simulation)


@pytest.mark.parametrize("release", ["version4-slots"], indirect=True)
@pytest.mark.parametrize("stage", ["locked", "decided"])
def test_locked_refusal_keeps_its_reason(release, stage):
    simulation = restart_from_disks(read_disks(release / "refusal" / stage))
    for session_id, reason in json.loads((release / "refusal/results.json").read_text()).items():
        assert {outcome.refusal for outcome in wait_for_outcomes(simulation, session_id)} == {reason}
    assert_next_session_counts_everyone(simulation)


@pytest.mark.parametrize("release", ["version4-slots"], indirect=True)
@pytest.mark.parametrize("has_outcome", [False, True])
def test_opened_slot_waits_idly_for_the_member_that_may_have_its_result(release, has_outcome):
    disks = read_disks(release / "batch" / ("finished" if has_outcome else "decided"))
    results = json.loads((release / "batch/results.json").read_text())
    holders = [member for member in MEMBERS if f"outcome/{next(iter(results))}" in disks[member]]
    (absent_member,) = holders if has_outcome else [3]
    simulation = restart_from_disks(disks, absent_members=[absent_member])
    members = simulation.list_live_members()
    if absent_member:
        assert_next_session_counts_everyone(simulation)
    simulation.run_for(2 * MIN_ABSENCE_SECONDS)
    assert {simulation.get_status(member, key) for member in members for key in results} == {"delayed"}
    assert not any(simulation.nodes[member].engine.is_active for member in members)
    simulation.restart(absent_member)
    for session_id, expected in results.items():
        for member, outcome in zip(MEMBERS, wait_for_outcomes(simulation, session_id), strict=True):
            if has_outcome:
                result = simulation.get_result(member, session_id)
                assert msgspec.to_builtins(result.lanes) == json.loads(expected)["lanes"]
            else:
                assert outcome.refusal == HALF_OPENED_REASON
