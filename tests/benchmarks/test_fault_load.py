"""A run on two hosts passes its check although one loses power, and each corruption of its record fails."""

import asyncio
import contextlib
import copy
import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from typing import ClassVar

import pytest

from benchmarks.fault_load import client, faults, record
from benchmarks.fault_load.availability import Availability, Partition
from benchmarks.fault_load.check import find_violations
from benchmarks.fault_load.host import NodeDriver, run_host
from benchmarks.fault_load.replay import Replay
from benchmarks.fault_load.report import build_report
from benchmarks.fault_load.settings import Settings
from benchmarks.fault_load.workload import LATE_VERSION, REVISED_VERSION
from peermean.cluster.plan import LOOPBACK_HOST, PORTS_PER_NODE, ClusterPlan, allocate_ports
from peermean.cluster.processes import create_cluster
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.status import FINAL_STATUSES
from peermean.testing.engine_adapter import get_slot_leader
from tests.node.support import TIMEOUT_SECONDS

MEMBER_COUNT = 12
FAULTS = [
    faults.Fault(0.0, 600.0, 2, "backup"),
    faults.Fault(1.0, 6.0, 2, "old-disk"),
    faults.Fault(1.0, 6.0, 4, "kill"),
]


def get_distinct_port(plan, index):
    """Both hosts of the test have the same address, so they cannot share port numbers."""
    return plan.first_port + PORTS_PER_NODE * index


class OrderedOwner(client.Owner):
    """Orders the requests, so that the host's speed does not decide which sessions have a result.

    It submits to the exact session before those that repeat it, so that each of their locks is reached.
    It closes no session until all members without a fault have submitted to every session.
    """

    awaited_members: ClassVar = set(range(MEMBER_COUNT)) - {fault.member for fault in FAULTS}

    def _list_handled_kinds(self):
        return [
            self._context.sessions[key].kind
            for key, state in self._states.items()
            if key in self._submitted_ids or state.has_input or state.status in FINAL_STATUSES
        ]

    async def _poll_node(self):
        await super()._poll_node()
        planned_kinds = Counter(session.kind for session in self._context.planned_sessions)
        # The organizer of the scheduled session has a fault, so it may announce only after its restart.
        if (planned_kinds - Counter(self._list_handled_kinds())).keys() <= {"scheduled"}:
            self.awaited_members.discard(self._member)

    async def _submit_files(self, session_id):
        is_repeat = self._context.sessions[session_id].kind.startswith("repeated")
        if not is_repeat or "exact" in self._list_handled_kinds():
            await super()._submit_files(session_id)

    async def _close_session(self, session_id):
        if not self.awaited_members:
            await super()._close_session(session_id)


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not predicate():
            await asyncio.sleep(0.1)


async def run_with_power_loss(clusters, settings, directory):
    """End the client and the nodes of host 1 after its first result, and run it again."""
    await asyncio.gather(*(asyncio.to_thread(cluster.start) for cluster in clusters))

    def start_host(index):
        start = record.Start(settings, index, time.time())
        return asyncio.create_task(run_host(clusters[index], start, directory, TIMEOUT_SECONDS))

    tasks = [start_host(0), start_host(1)]
    await wait_until(lambda: select_events(record.read_records(directory).get(1, []), record.Result))
    tasks[1].cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await tasks[1]
    for node in clusters[1].nodes:
        node.send_signal(signal.SIGKILL)
    await wait_until(lambda: not any(node.get_running_pid() for node in clusters[1].nodes))
    await asyncio.gather(tasks[0], start_host(1))


@pytest.fixture(scope="module")
def original_records(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fault-load")
    settings = Settings(
        nodes=MEMBER_COUNT,
        hosts=(LOOPBACK_HOST, LOOPBACK_HOST),
        first_port=allocate_ports(PORTS_PER_NODE * MEMBER_COUNT),
        strategies=("max-input",),
        organizers=2,
        cheating_waves=0,
        leader_strategies=(),
        lanes=12,
        probe_lanes=12,
        sessions=3,
        mass_faults=("none",),
        grace_seconds=5.0,
        open_seconds=5.0,
    )
    with contextlib.ExitStack() as resources, pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr("benchmarks.fault_load.host.plan_faults", lambda *_: FAULTS)
        monkeypatch.setattr("benchmarks.fault_load.host.Owner", OrderedOwner)
        monkeypatch.setattr(client, "POLL_SECONDS", 0.2)
        monkeypatch.setattr(ClusterPlan, "get_peer_port", get_distinct_port)
        clusters = [create_cluster(directory / str(index), settings.plan, index) for index in (0, 1)]
        for cluster in clusters:
            resources.callback(cluster.stop)
        asyncio.run(run_with_power_loss(clusters, settings, directory / "records"))
    return record.read_records(directory / "records")


@pytest.fixture
def records(original_records):
    return copy.deepcopy(original_records)


def select_events(events, event_type):
    return [event for event in events if isinstance(event, event_type)]


def list_violations(replay):
    return find_violations(replay, Availability(replay, []))


def list_failed_checks(records, lost_hosts=()):
    return sorted({violation.check for violation in list_violations(Replay(records, lost_hosts))})


def find_session_id(replay, kind):
    return next(key for key, session in replay.sessions.items() if session.kind == kind)


def append_events(records, *events):
    records[0][-1:-1] = events


def get_organizer_result(records):
    """Return a result that counts member 0's only file. A correction would involve further checks."""
    corrected_ids = {key for key, item in Replay(records).sessions.items() if 0 in item.correcting_members}
    counted_ids = {
        event.session_id
        for event in select_events(records[0], record.Status)
        if event.member == 0 and event.is_counted
    }
    results = select_events(records[0], record.Result)
    return next(
        event for event in results if event.member == 0 and event.session_id in counted_ids - corrected_ids
    )


def test_run_passes_and_reports_what_it_exercised(records):
    replay = Replay(records)
    assert list_violations(replay) == []
    close_seconds = select_events(records[0], record.Closed)[0].seconds
    partitions = [Partition(0.0, 0.1, (0,)), Partition(close_seconds, close_seconds, (0,))]
    report = build_report(replay, Availability(replay, partitions))
    assert report["sessions"] == 17
    assert report["done"] == len(replay.results)
    refused_kinds = {session.kind for key, session in replay.sessions.items() if key not in replay.results}
    # A slow host can miss `closes_at`. The `refusal` check requires a result of enough acknowledged inputs.
    assert refused_kinds - {"scheduled", "repeated data"} == {
        "repeated period",
        "too few inputs",
        "cancelled while open",
    }
    assert report["refused"]
    assert report["faults"].keys() == {"backup", "old-disk", "kill", "power-loss", "partition"}
    assert report["faults"]["partition"] == {"total": MEMBER_COUNT, "while_running": MEMBER_COUNT // 2}
    for name in ("result after a restart", "certificate", "lock on repeated period", "lock on repeated data"):
        assert report["replies"][name], name
    for name in ("mean", "weighted_mean", "median", "price", "linked price", "withheld"):
        assert report["lanes"][name]


def test_final_read_covers_every_result_on_every_member(records):
    for events in records.values():
        index = events.index(select_events(events, record.FinalRead)[-1])
        earlier_reads, final_reads = (
            {(event.member, event.session_id) for event in select_events(part, record.Result)}
            for part in (events[:index], events[index:])
        )
        assert final_reads == earlier_reads != set()


def test_restarted_client_records_no_body_twice(records):
    bodies = [event.body for event in select_events(records[1], record.ResultBody)]
    assert len(bodies) == len(set(bodies)) > 0


def test_times_of_all_hosts_count_from_the_earliest_start():
    records = {
        0: [record.Start(Settings(), 0, 102.0), record.End(seconds=5.0)],
        1: [record.Start(Settings(), 1, 100.0), record.End(seconds=5.0)],
    }
    record.align_times(records)
    assert [(start.start_unix_seconds, end.seconds) for start, end in records.values()] == [
        (100, 7),
        (100, 5),
    ]


def test_loopback_hosts_have_distinct_apis_and_the_same_cheaters():
    settings = Settings(hosts=("127.0.0.2", "127.0.0.3"))
    plans = [settings.get_host_plan(index) for index in (0, 1)]
    assert plans[0].get_api_url(0) != plans[1].get_api_url(1)
    assert plans[0].strategies == plans[1].strategies == settings.plan.strategies


def test_wrong_mean_on_every_member_is_reported(records):
    events, digests = records[0] + records[1], {}
    for event in select_events(events, record.ResultBody):
        result, digest = json.loads(event.body), record.compute_result_digest(event.body.encode())
        for lane in [lane for lane in result["lanes"] if lane["mean"] is not None][:1]:
            lane["mean"] += 0.001
        event.body = json.dumps(result)
        digests[digest] = record.compute_result_digest(event.body.encode())
    for event in select_events(events, record.Result):
        event.digest = digests[event.digest]
    assert list_failed_checks(records) == ["certificate", "exactness"]


def test_changed_result_is_reported_without_its_body(records):
    append_events(records, record.Result(0, get_organizer_result(records).session_id, "other digest"))
    assert list_failed_checks(records) == ["agreement"]


def test_forgotten_session_is_excused_only_by_a_disk_loss(records):
    append_events(records, record.Status(0, get_organizer_result(records).session_id, None, None, False))
    assert list_failed_checks(records) == ["durability", "finality", "progress"]
    records[0].insert(-2, record.DiskLoss(0))
    assert list_failed_checks(records) == ["progress"]


def test_acknowledged_input_is_required_although_its_disk_is_lost(records):
    replay = Replay(records)
    session_id, member = next(
        (key, member)
        for key, result in replay.results.items()
        for member in replay.history.honest_members
        if result["excluded"].get(replay.plan.get_name(member)) == "no input"
    )
    request, reply = (
        record.SubmissionRequest(member, session_id, 0),
        record.SubmissionReply(member, session_id, 200, None),
    )
    append_events(records, request, reply, record.DiskLoss(member))
    assert "request" in list_failed_checks(records)


def test_acknowledged_correction_after_the_result_is_reported(records):
    request = record.SubmissionRequest(0, get_organizer_result(records).session_id, LATE_VERSION)
    append_events(records, request, record.SubmissionReply(0, request.session_id, 200, None))
    assert list_failed_checks(records) == ["deadline", "exactness"]


def test_unanswered_late_file_is_no_possible_input(records):
    session_id = get_organizer_result(records).session_id
    append_events(records, record.SubmissionRequest(0, session_id, LATE_VERSION))
    assert Replay(records).history.sessions[session_id].attempts[0][-1].response == "rejected"


def test_lock_of_a_refused_session_is_reported(records):
    statuses = select_events(records[0], record.Status)
    refused_id = next(event.session_id for event in statuses if event.status == "refused")
    request = record.SubmissionRequest(0, get_organizer_result(records).session_id, 0)
    append_events(records, request, record.SubmissionReply(0, request.session_id, 409, refused_id))
    assert list_failed_checks(records) == ["release"]


def test_invalid_certificate_and_node_error_are_reported(records):
    select_events(records[0], record.Certificate)[0].answer = "invalid outcome"
    append_events(records, record.NodeError(0, "the process exited without a fault"))
    assert list_failed_checks(records) == ["certificate", "error"]


def test_error_of_a_cheater_is_reported(records):
    [cheater] = Replay(records).plan.strategies
    append_events(records, record.NodeError(cheater, "the process exited without a fault"))
    assert list_failed_checks(records) == ["error"]


def test_missing_or_incomplete_record_is_reported_unless_its_host_was_lost(records):
    records[1].pop()
    assert list_failed_checks(records) == ["coverage"]
    del records[1]
    assert list_failed_checks(records, lost_hosts=[1]) == []
    assert "coverage" in list_failed_checks(records)


def test_record_without_result_bodies_is_reported(records):
    for events in records.values():
        events[:] = [event for event in events if not isinstance(event, record.ResultBody)]
    assert "coverage" in list_failed_checks(records)


def test_healthy_member_that_is_excluded_is_counted_as_lost(records):
    replay = Replay(records)
    session_id, session = next(
        item for item in replay.history.sessions.items() if len(item[1].list_results())
    )
    members = set(replay.history.list_submitters(session)) - {fault.member for fault in FAULTS}
    replay.results[session_id]["excluded"] = {replay.plan.get_name(min(members)): "absent"}
    counts = Availability(replay, []).count_inputs({session_id: (4.0, 4.5)})
    assert counts["inputs"]["healthy"] == [len(members) - 1, len(members)]
    assert counts["exclusion_reasons"] == {"healthy: absent": 1}


def test_recovery_time_is_that_of_the_last_answer_after_the_fault(records):
    start_unix_seconds = records[0][0].start_unix_seconds
    session_id = get_organizer_result(records).session_id
    for event in select_events(records[0] + records[1], record.Status):
        event.finished_at = start_unix_seconds + (1020 if event.member == 0 else 1012)
    availability = Availability(Replay(records), [Partition(1000.0, 1010.0, (0,))])
    recoveries = availability.measure_recoveries({session_id: (999.0, 1012.0)})
    assert recoveries["partition from 1000.0 to 1010.0"]["median_p99_max_seconds"][::2] == [2, 10]


def test_status_that_contradicts_the_result_is_reported(records):
    statuses = select_events(records[0], record.Status)
    next(event for event in statuses if event.member == 0 and event.is_counted).is_counted = False
    assert list_failed_checks(records) == ["explanation"]


def test_file_is_reported_only_if_it_was_sent_after_closes_at(records):
    replay = Replay(records)
    session_id = find_session_id(replay, "scheduled")
    request = record.SubmissionRequest(0, session_id, REVISED_VERSION)
    append_events(records, request, record.SubmissionReply(0, session_id, 200, None))
    for offset_seconds in (-1, 1):
        request.seconds = replay.get_deadline_seconds(session_id) + offset_seconds
        assert ("deadline" in list_failed_checks(records)) == (offset_seconds > 0)


@pytest.mark.parametrize(("offset_seconds", "is_reported"), [(-1, True), (1, False), (11, True)])
def test_scheduled_session_must_close_while_its_organizer_is_off(records, offset_seconds, is_reported):
    replay = Replay(records)
    session_id = find_session_id(replay, "scheduled")
    organizer, seconds = replay.settings.scheduling_organizer, replay.get_deadline_seconds(session_id)
    outage = record.FaultStart(organizer, faults.ORGANIZER_OUTAGE, seconds=seconds - 5)
    append_events(records, outage, record.FaultEnd(organizer, seconds=seconds + 10))
    replay.intervals[session_id] = seconds + offset_seconds, seconds + 20
    assert [violation.check for violation in list_violations(replay)] == ["schedule"] * is_reported


@pytest.mark.parametrize(("return_offset_seconds", "is_reported"), [(2, True), (9, False), (10.5, False)])
def test_total_outage_excuses_a_late_close_only_while_it_lasts(records, return_offset_seconds, is_reported):
    replay = Replay(records)
    session_id = find_session_id(replay, "scheduled")
    organizer, seconds = replay.settings.scheduling_organizer, replay.get_deadline_seconds(session_id)
    outage = record.FaultStart(organizer, faults.ORGANIZER_OUTAGE, seconds=seconds - 5)
    append_events(records, outage, record.FaultEnd(organizer, seconds=seconds + 10))
    replay.intervals[session_id] = seconds + 11, seconds + 20
    availability = Availability(replay, [Partition(seconds - 1, seconds + return_offset_seconds, (0, 1))])
    checks = [violation.check for violation in find_violations(replay, availability)]
    assert checks == ["schedule"] * is_reported


@pytest.mark.parametrize(("pause_seconds", "is_reported"), [(1, True), (6, False)])
def test_exclusion_is_reported_only_within_the_grace_period(records, pause_seconds, is_reported):
    replay = Replay(records)
    session_id = find_session_id(replay, "long grace")
    member = replay.history.list_submitters(replay.history.sessions[session_id])[0]
    pause = record.FaultStart(member, "pause", seconds=1000)
    append_events(records, pause, record.FaultEnd(member, seconds=1000 + pause_seconds))
    replay.intervals[session_id] = 1000, 1010
    replay.results[session_id]["excluded"][replay.plan.get_name(member)] = "absent"
    assert ("grace" in {violation.check for violation in list_violations(replay)}) == is_reported


@pytest.mark.parametrize("kind", ["unchanged costs", "shared lane"])
def test_exposure_below_the_number_of_counted_sessions_is_reported(records, kind):
    replay = Replay(records)
    earlier_id = get_organizer_result(records).session_id
    session_id = next(
        key
        for key, session in replay.sessions.items()
        if key != earlier_id and session.market.get_submission(0).present[0]
    )
    replay.sessions[earlier_id].kind = replay.sessions[session_id].kind = kind
    status = record.Status(0, earlier_id, "done", None, True, is_counted=True)
    reply = record.SubmissionReply(0, session_id, 200, None, used_count=2)
    replay.events = select_events(replay.events, record.Start | record.Announced)
    replay.events += [status, record.SubmissionRequest(0, session_id, 0), reply]
    assert list_violations(replay) == []
    reply.used_count = 1
    assert [violation.check for violation in list_violations(replay)] == ["exposure"]
    assert any(event.used_count for event in select_events(records[0], record.SubmissionReply))


def test_log_error_is_recorded_before_the_run_ends(tmp_path, monkeypatch):
    settings = Settings(first_port=allocate_ports(PORTS_PER_NODE * Settings().nodes), lanes=12, sessions=3)
    cluster = create_cluster(tmp_path / "cluster", settings.plan, 0)
    line = json.dumps({"level": "error", "event": "node failed"})
    cluster.nodes[3].log_file.write_text(f"{line}\n")
    monkeypatch.setattr(NodeDriver, "apply_faults", lambda *_: asyncio.Event().wait())

    def list_errors():
        events = select_events(record.read_records(tmp_path).get(0, []), record.NodeError)
        return [(event.member, event.description) for event in events]

    async def run_until_error():
        task = asyncio.create_task(run_host(cluster, record.Start(settings, 0, time.time()), tmp_path, 0))
        await wait_until(list_errors)
        task.cancel()

    asyncio.run(run_until_error())
    assert list_errors() == [(3, line)]


def test_help_lists_the_leader_strategies():
    command = [sys.executable, "-m", "benchmarks.fault_load", "--help"]
    assert "forging-coordinator" in subprocess.check_output(
        command, env=os.environ | {"COLUMNS": "400"}, text=True
    )


def test_cheating_leaders_lead_early_slots():
    strategies = "forging-coordinator", "refusing-coordinator"
    plan = Settings(nodes=200, protocol_version=6, leader_strategies=strategies).plan
    assert plan.strategies[get_slot_leader(plan.roster, 1, "manifest")] == "forging-coordinator"
    assert plan.strategies[get_slot_leader(plan.roster, 3, "manifest")] == "refusing-coordinator"


def test_cheaters_that_exclude_every_leader_are_moved():
    """The port and the protocol version determine a graph in which they do."""
    settings = Settings(first_port=18529, protocol_version=6)
    plan, initial_plan = (
        settings.plan,
        Settings(first_port=18529, protocol_version=6, leader_strategies=()).plan,
    )
    assert not initial_plan.strategies.items() <= plan.strategies.items()
    assert sorted(plan.strategies.values()) == ["drift", "equivocating-organizer", "equivocating-proposer"]
    assert plan.strategies[settings.cheating_organizer] == "equivocating-organizer"
    assert max(len(plan.strategies.keys() & neighbors) for neighbors in plan.roster.neighbors) <= FAULT_BOUND
    assert settings.get_host_plan(0).strategies == plan.strategies


def test_events_are_readable_without_a_close_and_after_a_partial_write(tmp_path):
    with contextlib.closing(record.Recorder(tmp_path, record.Start(Settings(), 3, 0.0))) as recorder:
        recorder.write_event(record.DiskLoss(1))
        recorder.write_event(record.NodeError(2, bytes(range(100)).hex()))
        [path] = tmp_path.iterdir()
        assert len(record.read_records(tmp_path)[3]) == 3
        content = path.read_bytes()
    path.write_bytes(content[:-30])
    assert list(map(type, record.read_records(tmp_path)[3])) == [record.Start, record.DiskLoss]


def test_schedule_has_every_fault_kind_and_keeps_lost_disks_within_the_bound():
    settings = Settings(nodes=60, mass_faults=tuple(faults.MASS_FAULT_SHARES))
    plan = settings.plan
    schedule = faults.plan_faults(settings, plan)
    expected_kinds = {"pause", "pause-brief", "backup", faults.ORGANIZER_OUTAGE, *faults.SHARES_PER_WAVE}
    expected_kinds |= faults.MASS_FAULT_SHARES.keys() - {"none"} | {faults.RUNNING_COPY}
    assert {fault.kind for fault in schedule} == expected_kinds
    assert max(fault.end_seconds for fault in schedule) <= faults.get_faults_end_seconds(settings)
    faulty = {fault.member for fault in schedule if fault.kind.endswith("disk")}.union(plan.strategies)
    assert max(len(faulty.intersection(neighbors)) for neighbors in plan.roster.neighbors) == FAULT_BOUND
