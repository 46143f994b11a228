"""The unfinished sessions of release 0.4.0 finish with their stored requests; see the fixture's generator."""

import json
import random
from functools import partial
from types import SimpleNamespace

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.roster import FAULT_BOUND
from peermean.node.owner.inputs import InputService
from peermean.protocol.chain import migration_barrier
from peermean.protocol.chain.migration_barrier import (
    MAX_MIGRATION_SECONDS,
    MIN_ABSENCE_SECONDS,
    MigrationReport,
)
from peermean.protocol.core.frames import encode
from peermean.protocol.sessions.migration import BARRIER_PREFIX
from peermean.protocol.sessions.outcome import render_result
from peermean.protocol.snapshot.frames import SnapshotReport
from peermean.store_keys import RESTORED_KEY
from peermean.testing.input_call import start_input_call
from peermean.testing.scenario import FreightSession
from tests.upgrade.generate_version4_sessions import (
    CORRECTING,
    LAGGING,
    MEMBERS,
    WITHDRAWING,
    create_market,
    create_spec,
)
from tests.upgrade.support import read_disks, replace_disk, restart_from_disks

pytestmark = [
    pytest.mark.parametrize("release", ["version4-sessions"], indirect=True),
]

SUBMITTERS = {
    "exact": set(MEMBERS) - {WITHDRAWING},
    "banded": set(MEMBERS),
    "original": set(MEMBERS),
    "closed": set(MEMBERS) - {LAGGING},
}
SLOW_MEMBER = 5


class Upgrade:
    def __init__(self, release, disks=None, **options):
        document = json.loads((release / "sessions.json").read_text())
        self.ids, self.results = document["ids"], document["results"]
        self.simulation = restart_from_disks(disks or read_disks(release / "disks"), **options)

    def get_owner(self, member):
        return self.simulation.nodes[member].engine.owner

    def close_sessions(self, *names):
        for name in names:
            self.simulation.close(self.ids[name])

    def run_request(self, member, request):
        node = self.simulation.nodes[member]
        node.execute(node.host, request)

    def wait_for_counted(self, name, corrected_members=(CORRECTING,)):
        """Return the counted members, once all live members have one result with exactly their inputs."""
        simulation, members = self.simulation, self.simulation.list_live_members()
        simulation.wait_until_final(self.ids[name], members)
        result, *others = (simulation.get_result(member, self.ids[name]) for member in members)
        assert others == [result] * len(others)
        counted = set(map(simulation.roster.get_index, result.counted))
        if name == "banded":
            assert result.history_session == self.ids["history"]
            return counted
        markets = dict.fromkeys(corrected_members if name == "exact" else (), create_market("correction"))
        costs = [markets.get(item, create_market(name)).get_submission(item).costs for item in counted]
        expected_means = (sum(costs) / len(costs) / 100).tolist()
        assert [lane.mean for lane in result.lanes] == pytest.approx(expected_means, rel=1e-12)
        return counted

    def assert_results_are_unchanged(self):
        for name, expected in self.results.items():
            self.simulation.wait_until_final(self.ids[name], MEMBERS)
            outcomes = {self.get_owner(member).get_outcome(self.ids[name]) for member in MEMBERS}
            assert {render_result(self.simulation.roster, item).decode() for item in outcomes} == {expected}


def test_sessions_that_are_closed_at_the_start_count_every_stored_request(release):
    upgrade = Upgrade(release)
    exposures = [upgrade.get_owner(member).build_exposure_report() for member in MEMBERS]
    upgrade.close_sessions("exact", "banded", "original")
    assert {name: upgrade.wait_for_counted(name) for name in SUBMITTERS} == SUBMITTERS
    assert upgrade.simulation.now_seconds < MIN_ABSENCE_SECONDS
    upgrade.assert_results_are_unchanged()
    assert [upgrade.get_owner(member).build_exposure_report() for member in MEMBERS] == exposures
    upgrade.simulation.run_for(10)
    keys = [key for node in upgrade.simulation.nodes for key in node.disk]
    assert not [key for key in keys if key.startswith(("scratch/", "unshared-", "migration-"))]


def test_migrated_input_counts_without_its_node_and_yields_to_later_requests(release):
    upgrade = Upgrade(release)
    simulation, session_id, owner = upgrade.simulation, upgrade.ids["exact"], upgrade.get_owner(3)
    simulation.run_until(lambda: owner.accepts_submissions, step_seconds=0.001)
    assert owner.get_status(session_id).input_state == "pending"
    with pytest.raises(UnavailableError, match="retry"):
        owner.withdraw_input(session_id)
    simulation.run_for(10)
    states = [upgrade.get_owner(member).get_status(session_id).input_state for member in MEMBERS]
    assert states == ["none" if member == WITHDRAWING else "committed" for member in MEMBERS]
    upgrade.run_request(3, partial(owner.withdraw_input, session_id))
    simulation.submit(4, session_id, create_market("correction").get_submission(4))
    simulation.run_for(2)
    simulation.crash(SLOW_MEMBER)
    upgrade.close_sessions("exact")
    simulation.wait_until_final(session_id, [0], timeout_seconds=MIN_ABSENCE_SECONDS / 2)
    assert upgrade.wait_for_counted("exact", (CORRECTING, 4)) == SUBMITTERS["exact"] - {3}


def test_old_or_empty_disk_revives_no_request_and_counts_no_period_twice(release):
    disks, earlier_disks = read_disks(release / "disks"), read_disks(release / "earlier-disks")
    disks[WITHDRAWING], disks[CORRECTING] = earlier_disks[WITHDRAWING], earlier_disks[CORRECTING]
    upgrade = Upgrade(release, disks)
    simulation = upgrade.simulation
    upgrade.close_sessions("exact")
    assert upgrade.wait_for_counted("exact") == SUBMITTERS["exact"] - {CORRECTING}
    replace_disk(simulation, 3, {})
    upgrade.assert_results_are_unchanged()
    repeat_id = simulation.announce(create_spec("correction", topic="counted", mode="protected"))
    simulation.run_for(5)
    with pytest.raises(ConflictError, match=upgrade.ids["counted"]):
        simulation.submit(3, repeat_id, create_market("correction").get_submission(3))


@pytest.mark.parametrize("restored_members", [[SLOW_MEMBER], MEMBERS])
def test_backups_keep_their_results_and_only_inputs_that_witnesses_confirm(release, restored_members):
    disks = read_disks(release / "disks")
    for member in restored_members:
        disks[member][RESTORED_KEY] = b"1"
    upgrade = Upgrade(release, disks)
    upgrade.assert_results_are_unchanged()
    upgrade.simulation.run_for(10)
    expected = SUBMITTERS["exact"]
    if restored_members == MEMBERS:
        expected = set(MEMBERS[3:])
        for member in expected:
            upgrade.simulation.submit(
                member, upgrade.ids["exact"], create_market("exact").get_submission(member)
            )
    upgrade.close_sessions("exact")
    assert upgrade.wait_for_counted("exact") == expected


def test_chain_drops_the_members_that_the_release_has_counted(release):
    disks = [
        {key: value for key, value in disk.items() if not key.startswith(("period/", "lock/"))}
        | {key: value for key, value in disk.items() if key.startswith("lock/history/")}
        for disk in read_disks(release / "disks")
    ]
    simulation = Upgrade(release, disks).simulation
    repeat_id = simulation.announce(create_spec("correction", topic="counted"))
    for member in MEMBERS:
        simulation.submit(member, repeat_id, create_market("correction").get_submission(member))
    simulation.run_for(5)
    simulation.close(repeat_id)
    simulation.wait_until_final(repeat_id, MEMBERS)
    assert (
        f"{len(MEMBERS)} more are of members" in simulation.nodes[0].engine.owner.get_status(repeat_id).reason
    )


@pytest.mark.parametrize("start_seconds", [10, 120, MAX_MIGRATION_SECONDS - 10])
def test_stored_input_counts_if_its_member_upgrades_late(release, start_seconds):
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    upgrade.simulation.run_for(start_seconds)
    upgrade.simulation.restart(SLOW_MEMBER)
    assert upgrade.wait_for_counted("closed") == SUBMITTERS["closed"]
    assert upgrade.simulation.now_seconds < start_seconds + 15


def test_closed_session_ends_although_a_member_never_upgrades(release):
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    upgrade.simulation.run_for(MAX_MIGRATION_SECONDS)
    assert upgrade.wait_for_counted("closed") == SUBMITTERS["closed"] - {SLOW_MEMBER}
    assert upgrade.simulation.now_seconds < MAX_MIGRATION_SECONDS + 15


def test_unmigrated_member_is_still_awaited_after_a_restart(release):
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    simulation = upgrade.simulation
    simulation.run_for(10)
    for member in simulation.list_live_members():
        simulation.restart(member)
    simulation.run_for(4 * MIN_ABSENCE_SECONDS)
    simulation.restart(SLOW_MEMBER)
    assert upgrade.wait_for_counted("closed") == SUBMITTERS["closed"]


@pytest.mark.parametrize("is_from_version5", [False, True])
def test_migrated_member_that_is_off_delays_only_for_the_absence_timeout_after_a_restart(
    release, is_from_version5
):
    upgrade = Upgrade(release)
    simulation = upgrade.simulation
    simulation.run_for(10)
    for node in simulation.nodes:
        simulation.crash(node.index)
        node.disk |= {key: b"" for key in node.disk if is_from_version5 and key.startswith(BARRIER_PREFIX)}
    for member in set(MEMBERS) - {SLOW_MEMBER}:
        simulation.restart(member)
    started_at_seconds = simulation.now_seconds
    upgrade.close_sessions("exact")
    assert upgrade.wait_for_counted("exact") == SUBMITTERS["exact"]
    assert simulation.now_seconds < started_at_seconds + MIN_ABSENCE_SECONDS + 15


@pytest.mark.parametrize("returns", [False, True])
def test_restart_continues_the_wait_for_a_member_that_has_not_upgraded(release, monkeypatch, returns):
    """The time for which the members were off does not count."""
    monkeypatch.setattr(migration_barrier, "MAX_MIGRATION_SECONDS", 150)
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    simulation, members = upgrade.simulation, sorted(set(MEMBERS) - {SLOW_MEMBER})
    simulation.run_for(90)
    for member in members:
        simulation.crash(member)
    simulation.run_for(300)
    for member in members:
        simulation.restart(member)
    simulation.run_for(50)
    if returns:
        simulation.restart(SLOW_MEMBER)
    simulation.run_for(35)
    assert simulation.get_status(0, upgrade.ids["closed"]) == "done"
    assert upgrade.wait_for_counted("closed") == SUBMITTERS["closed"] - (set() if returns else {SLOW_MEMBER})


def test_member_that_upgrades_after_the_absence_timeout_counts_in_an_immediate_close(release):
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    simulation = upgrade.simulation
    simulation.run_for(2 * MIN_ABSENCE_SECONDS)
    simulation.restart(SLOW_MEMBER)
    simulation.run_until(lambda: upgrade.get_owner(SLOW_MEMBER).accepts_submissions, step_seconds=0.001)
    upgrade.close_sessions("exact")
    assert upgrade.wait_for_counted("exact") == SUBMITTERS["exact"]


def test_absence_timeout_of_a_session_that_closes_late_begins_at_its_close(release, monkeypatch):
    monkeypatch.setattr(migration_barrier, "MAX_MIGRATION_SECONDS", MIN_ABSENCE_SECONDS)
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    simulation = upgrade.simulation
    simulation.run_for(2 * MIN_ABSENCE_SECONDS)
    upgrade.close_sessions("exact")
    simulation.run_for(MIN_ABSENCE_SECONDS - 10)
    simulation.restart(SLOW_MEMBER)
    assert upgrade.wait_for_counted("exact") == SUBMITTERS["exact"]


def test_live_member_is_awaited_beyond_the_absence_timeout_although_two_neighbors_deny_it(release):
    upgrade = Upgrade(release)
    simulation, engine = upgrade.simulation, upgrade.simulation.nodes[SLOW_MEMBER].engine
    submitter = engine.chain.pipeline.entry.submitter
    submitter._begin_attempts = lambda: None
    simulation.call_later(2 * MIN_ABSENCE_SECONDS, partial(delattr, submitter, "_begin_attempts"))
    for cheater in simulation.roster.neighbors[SLOW_MEMBER][:FAULT_BOUND]:
        barrier = simulation.nodes[cheater].engine.chain.barrier
        barrier._compute_distance = lambda _: migration_barrier.MAX_DISTANCE
    assert SLOW_MEMBER in upgrade.wait_for_counted("closed")
    assert simulation.now_seconds > 2 * MIN_ABSENCE_SECONDS


def test_cheaters_delay_a_migrated_session_for_a_bounded_time_and_a_new_one_not_at_all(release, monkeypatch):
    monkeypatch.setattr(migration_barrier, "MAX_MIGRATION_SECONDS", 10)
    upgrade = Upgrade(release)
    simulation = upgrade.simulation
    session = FreightSession(simulation, dense=True)
    report = MigrationReport(dict.fromkeys(map(bytes.fromhex, (upgrade.ids["exact"], session.id)), 0))
    for cheater in MEMBERS[-FAULT_BOUND:]:
        node = simulation.nodes[cheater]
        node.engine.chain.barrier.distances.update(report.distances)
        node.engine.chain.barrier._compute_distance = lambda _: 0
        for neighbor in simulation.roster.neighbors[cheater]:
            node.host.send_frame(neighbor, encode(report))
    simulation.run_for(5)
    session.close()
    session.wait_for_result(MEMBERS, timeout_seconds=10)
    upgrade.close_sessions("exact")
    assert upgrade.wait_for_counted("exact") == SUBMITTERS["exact"]


@pytest.mark.parametrize("seed", range(6))
def test_crashes_pauses_and_partitions_during_the_upgrade_lose_no_request(release, seed):
    """Every fault ends within the absence timeout, so every stored request must count."""
    upgrade, generator = Upgrade(release, seed=seed, absent_members=MEMBERS[1:]), random.Random(seed)
    simulation = upgrade.simulation
    upgrade.close_sessions("exact", "banded", "original")
    simulation.run_for(0.1)
    for member in generator.sample(MEMBERS[1:], len(MEMBERS) - 1):
        simulation.restart(member)
        simulation.run_for(generator.expovariate(10))
    fault_count, end_seconds = 0, simulation.now_seconds + MIN_ABSENCE_SECONDS / 2
    while simulation.now_seconds < end_seconds and fault_count < 12:
        simulation.run_for(generator.expovariate(10))
        members = generator.sample(MEMBERS, generator.choice([1, 3, len(MEMBERS)]))
        start_fault, end_fault = generator.choice(
            [
                (simulation.crash, simulation.restart),
                (simulation.pause, simulation.resume),
                (lambda member: simulation.partition([member], MEMBERS), lambda _: simulation.heal()),
            ]
        )
        for member in members:
            start_fault(member)
        simulation.run_for(generator.uniform(0, 1.5))
        for member in members:
            end_fault(member)
        fault_count += 1
    assert {name: upgrade.wait_for_counted(name) for name in SUBMITTERS} == SUBMITTERS
    upgrade.assert_results_are_unchanged()


def test_input_that_missed_the_freeze_is_not_acknowledged_when_it_is_repeated(release, monkeypatch):
    monkeypatch.setattr(migration_barrier, "MAX_MIGRATION_SECONDS", MIN_ABSENCE_SECONDS)
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    simulation, session_id = upgrade.simulation, upgrade.ids["exact"]
    simulation.run_for(2 * MIN_ABSENCE_SECONDS)
    resume_snapshots = simulation.drop_frames(
        lambda _, __, data: isinstance(simulation.nodes[0].engine.decode_frame(data), SnapshotReport)
    )
    upgrade.close_sessions("exact")
    simulation.run_for(MIN_ABSENCE_SECONDS + 5)
    simulation.restart(SLOW_MEMBER)
    simulation.run_for(10)
    owner, submission = upgrade.get_owner(SLOW_MEMBER), create_market("exact").get_submission(SLOW_MEMBER)
    call = start_input_call(
        simulation.nodes[SLOW_MEMBER], session_id, lambda: owner.submit_input(session_id, submission, False)
    )
    simulation.run_until(lambda: call.has_ended)
    resume_snapshots()
    assert SLOW_MEMBER not in upgrade.wait_for_counted("exact")
    assert isinstance(call.error, ConflictError)


def test_only_an_exact_input_of_the_release_is_listed_as_lacking_its_origin(release):
    upgrade = Upgrade(release)
    simulation = upgrade.simulation
    simulation.run_for(10)

    def list_session_ids(member):
        engine = simulation.nodes[member].engine
        topics = {record.topic for record in engine.lifecycle.registry.unfinished.values()}
        service = SimpleNamespace(_engines=SimpleNamespace(versions=[SimpleNamespace(engine=engine)]))
        return InputService.list_inputs_without_origin(service, topics)

    assert upgrade.ids["exact"] in list_session_ids(SLOW_MEMBER)
    assert upgrade.ids["banded"] not in list_session_ids(SLOW_MEMBER)
    assert upgrade.ids["exact"] not in list_session_ids(WITHDRAWING)
    simulation.submit(
        SLOW_MEMBER, upgrade.ids["exact"], create_market("correction").get_submission(SLOW_MEMBER)
    )
    assert upgrade.ids["exact"] not in list_session_ids(SLOW_MEMBER)
