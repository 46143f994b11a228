"""One measured run on one host: submit, close on schedule while nodes pause, wait, and check every result."""

import argparse
import asyncio
import hashlib
import itertools
import math
import random
import sys
import time
from collections import Counter
from typing import Any

import msgspec
import psutil

from benchmarks.burst.api import NodeRequests, read_cpu_seconds
from benchmarks.burst.checks import ResultCheck, ResultChecker, compute_outcome_digest
from benchmarks.burst.faults import choose_failed_nodes, plan_failures, prepare_coordinator_failure
from benchmarks.burst.pauses import Pause, apply_pauses, find_paused_nodes, plan_pauses
from benchmarks.burst.phases import NodePhases, compute_windows
from benchmarks.burst.submissions import RushRequest, Submissions, plan_light_rush, plan_rush
from benchmarks.burst.timeline import merge_traces
from benchmarks.burst.tracing import Trace, TraceSettings, collect_traces
from benchmarks.burst.turnover import Turnover
from benchmarks.burst.uplinks import RunUplinks
from benchmarks.burst.workload import BenchmarkSession
from benchmarks.rendezvous import Rendezvous
from peermean.cluster.plan import ClusterPlan
from peermean.membership.roster import Roster
from peermean.statistics.results import SessionResult

ANNOUNCEMENT_LEAD_SECONDS = 2.0
"""Before the submissions. An earlier one gets a 404 and is repeated, which would load the nodes."""
CONCURRENT_DOWNLOADS = 8
RENDERED_RESULTS_PER_NODE = 40
"""In a longer run, each host's nodes take turns in rendering the results. Every outcome is still compared."""
MAX_CONCURRENT_SUBMISSIONS = 400
"""The default per host on a fast network, where its processors are the limit."""
MIN_RESOLUTION_SECONDS = 0.05
MAX_INTERVAL_COUNT = 200
LAST_APPROVAL_LEAD_SECONDS = 1.0
"""The last roster proposal is approved this long before the first close, so that their slots compete."""


class Run:
    def __init__(
        self,
        options: argparse.Namespace,
        plan: ClusterPlan,
        strategies: dict[int, str],
        requests: NodeRequests,
        rendezvous: Rendezvous,
        sessions: list[BenchmarkSession],
        uplinks: RunUplinks,
    ) -> None:
        self._options = options
        self._plan = plan
        self._strategies = strategies
        self._requests = requests
        self._rendezvous = rendezvous
        self._sessions = sessions
        self._honest_nodes = {
            index: node for index, node in requests.nodes.items() if index not in strategies
        }
        self._pauses: list[Pause] = []
        self._statuses: dict[tuple[int, int], dict[str, Any]] = {}
        self._memory_samples: list[float] = []
        self._uplinks = uplinks
        self._first_submitted_at = 0.0
        default_count = sys.maxsize if options.uplink_mbit else MAX_CONCURRENT_SUBMISSIONS
        self._submissions = Submissions(requests, options.concurrent_submissions or default_count)
        honest_indexes = [index for index in range(plan.node_count) if index not in strategies]
        self._checking_hosts = sorted({index % len(plan.hosts) for index in honest_indexes})
        self._light = requests.light
        self._turnover = Turnover(options, plan, requests.light, rendezvous)
        self._light_members = {
            item for item in self._light.list_honest_members() if self._light.is_local(item)
        }
        """The honest ones of this host, before the run's changes."""
        self._light_result_seconds: list[float] = []
        self._revisions: list[dict[int, list[int]]] = []
        self._request_counts: list[dict[int, int]] = []
        """Both are per session, for the members of all hosts."""
        self._download_slots = asyncio.Semaphore(CONCURRENT_DOWNLOADS)
        self._announcement_locks = [asyncio.Lock() for _ in range(plan.organizer_count)]

    async def measure(self, checker: ResultChecker) -> dict[str, Any]:
        """Return this host's raw figures."""
        options, requests, session_count = self._options, self._requests, len(self._sessions)
        duration_seconds = session_count / options.rate if options.rate else options.spread
        resolution_seconds = max(duration_seconds / MAX_INTERVAL_COUNT, MIN_RESOLUTION_SECONDS)
        if not options.rate:
            self._submissions.render_first_files(self._sessions, self._list_submitters())
        await self._rendezvous.gather()
        await collect_traces(self._honest_nodes, TraceSettings(resolution_seconds, 2 * resolution_seconds))
        counters_before = await requests.read_counters()
        cpu_before = read_cpu_seconds(requests.nodes)
        self._light.cpu_seconds = []
        figures = await self._run_sessions(duration_seconds)
        try:
            await asyncio.gather(*map(self._wait_for_node, self._honest_nodes))
        except TimeoutError as error:
            raise RuntimeError(f"unfinished sessions: {await self._describe_unfinished()}") from error
        await asyncio.sleep(options.settle)
        cpu_seconds = read_cpu_seconds(requests.nodes) - cpu_before
        counters = await requests.read_counters()
        counters = {index: totals - counters_before[index] for index, totals in counters.items()}
        await self._gather_revisions()
        traces = await collect_traces(self._honest_nodes, TraceSettings())
        figures |= merge_traces(traces, self._pauses, self._sessions[0].closed_at, resolution_seconds)
        figures["light"] = {
            "cpu_seconds": self._light.cpu_seconds,
            "acknowledgement_seconds": [
                item.received_at - item.sent_at
                for item in self._submissions.acknowledgements
                if item.member in self._light_members
            ],
            "result_seconds": self._light_result_seconds,
            "amendment_seconds": self._turnover.durations_seconds,
        }
        figures["routers"] = self._uplinks.describe_routers()
        phases = await self._describe_phases(traces, resolution_seconds)
        figures["nodes"] = [
            {
                "index": index,
                "role": _get_role(self._plan.roster, index),
                "megabytes_resident": psutil.Process(requests.nodes[index].pid).memory_info().rss / 1e6,
                "megabytes_sent": counters[index]["peermean_peer_bytes_sent_total"] / 1e6,
                "megabytes_received": counters[index]["peermean_peer_bytes_received_total"] / 1e6,
                "megabytes_written": counters[index]["peermean_store_bytes_written_total"] / 1e6,
                "links": len(trace.peers),
                "cpu_seconds": cpu_seconds[index],
            }
            | phases[index]
            for index, trace in traces.items()
        ]
        return figures | {
            "cpu_seconds": cpu_seconds.total(),
            "counters": sum(counters.values(), Counter()),
            "memory_samples": self._memory_samples,
            "rejections": self._submissions.count_rejections(
                {*self._honest_nodes, *self._light_members}, self._pauses
            ),
            "batch_acknowledgements": self._submissions.list_latencies(
                self._honest_nodes, self._pauses, False
            ),
            "rush_acknowledgements": self._submissions.list_latencies(self._honest_nodes, self._pauses, True),
            "sessions": await asyncio.gather(
                *(self._summarize(number, checker) for number in range(session_count))
            ),
        }

    async def _describe_phases(
        self, traces: dict[int, Trace], resolution_seconds: float
    ) -> dict[int, dict[str, Any]]:
        acknowledged_at, records = self._submissions.find_last_acknowledgements(), {}
        for index, trace in traces.items():
            statuses = (self._statuses[index, number] for number in range(len(self._sessions)))
            finished_at = trace.finished_at | {"results": max(status["finished_at"] for status in statuses)}
            if index in acknowledged_at:
                finished_at["acknowledgements"] = acknowledged_at[index]
            records[index] = NodePhases(
                index, trace, finished_at, self._pauses, self._first_submitted_at, self._sessions[0].closed_at
            )
        windows = await self._rendezvous.reduce(
            [item.finish_seconds for item in records.values()], compute_windows
        )
        return {
            index: self._uplinks.describe_link(index, self._plan.roster)
            | {
                "phases": record.describe_phases(windows, self._uplinks),
                "bytes": record.count_bytes(resolution_seconds),
            }
            for index, record in records.items()
        }

    async def _run_sessions(self, duration_seconds: float) -> dict[str, Any]:
        """Apply the faults until every node that has not been paused has every result."""
        options, sessions = self._options, self._sessions
        failed_nodes = choose_failed_nodes(options, self._plan)
        members = [index for index in range(self._plan.node_count) if index not in self._strategies]
        candidates = sorted({*members} - {*range(self._plan.organizer_count), *failed_nodes})
        rush = [] if options.rate else plan_rush(options, members, sessions[0].session_id)
        rush += plan_light_rush(options, self._light.list_honest_members(), sessions[0].session_id)
        background = [*map(asyncio.create_task, (self._sample_memory(), self._uplinks.sample_uplinks()))]
        depths = Counter[int]()

        def start_pauses(pauses: list[Pause]) -> None:
            self._pauses += pauses
            background.append(asyncio.create_task(apply_pauses(pauses, self._requests.nodes, depths)))

        def start_random_pauses(start: float) -> None:
            count, seconds = (
                round(options.paused_share * options.nodes),
                duration_seconds + 2 * options.timeout,
            )
            start_pauses(plan_pauses(candidates, count, start, seconds, sessions[0].session_id))

        async with asyncio.TaskGroup() as tasks:
            started_at = await self._synchronize_hosts()
            if options.pause_from == "announcement":
                start_random_pauses(started_at)
            if not options.rate:
                for session in sessions:
                    await self._announce(session)
                await self._gather_session_ids()
                started_at = await self._synchronize_hosts()
                await asyncio.gather(
                    self._submit_together(rush, tasks),
                    self._turnover.apply_changes(self._requests, self._honest_nodes),
                )
            proposal_id = await self._turnover.propose_last_change(self._requests)
            await self._rendezvous.gather()
            failed_nodes += await prepare_coordinator_failure(options, self._plan, self._rendezvous)
            submitted_at = await self._synchronize_hosts()
            lead_seconds = options.open_seconds + ANNOUNCEMENT_LEAD_SECONDS if options.rate else options.lead
            for number, session in enumerate(sessions):
                session.closed_at = submitted_at + lead_seconds + number * duration_seconds / len(sessions)
                tasks.create_task(self._drive_session(session, tasks))
            if options.pause_from == "rush":
                start_random_pauses(submitted_at + min(lead_seconds / 2, 1))
            start_pauses(plan_failures(options, failed_nodes, sessions[0].closed_at))
            for request in rush:
                tasks.create_task(self._send_rush_request(request))
            approved_at = sessions[0].closed_at - LAST_APPROVAL_LEAD_SECONDS
            tasks.create_task(
                self._turnover.approve_last_change(
                    self._requests, self._honest_nodes, proposal_id, approved_at
                )
            )
            figures = await self._measure_close()
            stopped_at = time.time()
            for task in background:
                task.cancel()
            await asyncio.wait(background)
        self._pauses = [
            pause._replace(end=min(pause.end, stopped_at))
            for pause in self._pauses
            if pause.start < stopped_at
        ]
        self._first_submitted_at = started_at
        return figures | {"submission_seconds": submitted_at - started_at}

    async def _synchronize_hosts(self) -> float:
        """Wait for all hosts, and return the Unix time of host 0."""
        return float(await self._rendezvous.reduce(None, lambda _: time.time()))

    async def _announce(self, session: BenchmarkSession) -> None:
        if session.organizer in self._requests.nodes:
            # The ID depends on the order of an organizer's announcements.
            async with self._announcement_locks[session.organizer]:
                created = await self._requests.request_json(
                    session.organizer, "POST", "/v1/sessions", session.document
                )
            if self._options.rate and created["id"] != session.session_id:
                raise RuntimeError(f"session {session.session_id} was announced as {created['id']}")
            session.session_id = created["id"]

    async def _gather_session_ids(self) -> None:
        """After a change of the roster, only its organizer knows a session's ID."""
        rows = [
            (number, session.session_id)
            for number, session in enumerate(self._sessions)
            if session.organizer in self._requests.nodes
        ]
        for number, session_id in itertools.chain(*await self._rendezvous.gather(rows)):
            self._sessions[number].session_id = session_id

    async def _submit_together(self, rush: list[RushRequest], tasks: asyncio.TaskGroup) -> None:
        deferred = {(request.member, request.session_number) for request in rush if request.is_first}

        def list_files(members: list[int]) -> dict[int, list[BenchmarkSession]]:
            return {
                index: [item for number, item in enumerate(self._sessions) if (index, number) not in deferred]
                for index in members
            }

        # Those that leave come first, so that most of them have acknowledged inputs by then.
        light_members = sorted(
            self._light.list_local_members(), key=self._turnover.departed.__contains__, reverse=True
        )
        await asyncio.gather(
            self._submissions.submit_together(
                list_files(self._list_submitters()), self._pauses, self._strategies, tasks
            ),
            self._submissions.submit_in_turn(list_files(light_members), self._options.light_workers, tasks),
        )

    async def _send_rush_request(self, request: RushRequest) -> None:
        if request.member in self._requests.nodes or request.member in self._light_members:
            session = self._sessions[request.session_number]
            await asyncio.sleep(session.closed_at - request.seconds_before_close - time.time())
            await self._submissions.submit_file(session, request.member, is_rush=True)

    async def _submit(self, session: BenchmarkSession) -> None:
        async def submit_file(index: int) -> None:
            async with self._requests.submission_slots[index]:
                await self._submissions.submit_file(session, index)

        await asyncio.gather(*map(submit_file, self._list_submitters()))

    async def _gather_revisions(self) -> None:
        """Leave out the members that have sent only revision 0, which is the checker's default."""
        rows = [
            (number, member, sorted(session.revisions[member]), request_count)
            for number, session in enumerate(self._sessions)
            for member, request_count in session.request_counts.items()
            if request_count > 1 and session.revisions.get(member)
        ]
        self._revisions, self._request_counts = ([{} for _ in self._sessions] for _ in range(2))
        for number, member, revisions, count in itertools.chain(*await self._rendezvous.gather(rows)):
            self._revisions[number][member], self._request_counts[number][member] = revisions, count

    def _list_submitters(self) -> list[int]:
        return [index for index in self._requests.nodes if self._strategies.get(index) != "silent"]

    async def _drive_session(self, session: BenchmarkSession, tasks: asyncio.TaskGroup) -> None:
        if self._options.rate:
            submits_at = session.closed_at - self._options.open_seconds
            await asyncio.sleep(submits_at - ANNOUNCEMENT_LEAD_SECONDS - time.time())
            await self._announce(session)
            await asyncio.sleep(submits_at - time.time())
            tasks.create_task(self._submit(session))
        await asyncio.sleep(session.closed_at - time.time())
        if session.organizer in self._requests.nodes:
            session.close_request_seconds.append(time.time() - session.closed_at)
            await self._requests.request_json(
                session.organizer, "POST", f"/v1/sessions/{session.session_id}/close"
            )
            session.close_request_seconds.append(time.time() - session.closed_at)

    async def _measure_close(self) -> dict[str, Any]:
        await asyncio.sleep(self._sessions[0].closed_at - 0.1 - time.time())
        cpu_before, host_cpu_before = read_cpu_seconds(self._requests.nodes), _read_host_cpu_seconds()
        await asyncio.sleep(self._sessions[-1].closed_at - time.time())
        await self._wait_for_live_nodes()
        await self._rendezvous.gather(share=False)
        return {
            "cpu_seconds_after_close": (read_cpu_seconds(self._requests.nodes) - cpu_before).total(),
            "host_cpu_seconds_after_close": _read_host_cpu_seconds() - host_cpu_before,
        }

    async def _wait_for_live_nodes(self) -> None:
        waiters = {index: asyncio.create_task(self._wait_for_node(index)) for index in self._honest_nodes}
        deadline = time.time() + self._options.timeout
        while time.time() < deadline:
            excused = find_paused_nodes(self._pauses, self._sessions[-1].closed_at, time.time())
            if all(waiter.done() or index in excused for index, waiter in waiters.items()):
                break
            await asyncio.sleep(0.1)
        for waiter in waiters.values():
            waiter.cancel()

    async def _wait_for_node(self, index: int) -> None:
        """Wait for the last session first, so that the other requests do not compete with the sessions."""
        async with asyncio.timeout(self._options.timeout):
            for number, session in reversed(list(enumerate(self._sessions))):
                if (index, number) in self._statuses:
                    continue
                self._statuses[index, number] = await self._requests.wait_until_final(
                    index, session.session_id
                )
                if number == len(self._sessions) - 1 and number > 0:
                    listed = (await self._requests.request_json(index, "GET", "/v1/sessions"))["sessions"]
                    final = {status["id"]: status for status in listed if status["finished_at"]}
                    for other_number, other in enumerate(self._sessions):
                        if other.session_id in final:
                            self._statuses[index, other_number] = final[other.session_id]

    async def _describe_unfinished(self) -> dict[int, Any]:
        """Return each honest node's first unfinished session."""
        unfinished = {}
        for index in self._honest_nodes:
            listed = (await self._requests.request_json(index, "GET", "/v1/sessions"))["sessions"]
            for status in [status for status in listed if not status["finished_at"]][:1]:
                unfinished[index] = [status[field] for field in ("period", "status", "phase", "reason")]
        return unfinished

    async def _sample_memory(self) -> None:
        while True:
            self._memory_samples.append(await asyncio.to_thread(self._requests.sample_memory_bytes))
            await asyncio.sleep(2)

    async def _download_bodies(self, session: BenchmarkSession, name: str, indexes: list[int]) -> set[bytes]:
        path = f"/v1/sessions/{session.session_id}/{name}"
        return set(
            await asyncio.gather(*(self._requests.request_bytes(index, "GET", path) for index in indexes))
        )

    async def _compare_light_result(self, result: SessionResult) -> list[str]:
        """Return a failure unless a light member derives `result` from the outcome that it has fetched."""
        if not (members := sorted(self._light_members.difference(self._turnover.departed))):
            return []
        member, started_at = random.Random(result.id).choice(members), time.time()
        reply = await self._light.fetch_result(member, result.id)
        self._light_result_seconds.append(time.time() - started_at)
        return [] if reply == result else [f"light member {member} has another result: {str(reply)[:200]}"]

    async def _summarize(self, number: int, checker: ResultChecker) -> dict[str, Any]:
        """Every host compares the outcomes and results of its nodes, and one checks the figures."""
        session = self._sessions[number]
        statuses = {index: self._statuses[index, number] for index in self._honest_nodes}
        pauses = [pause for pause in self._pauses if pause.node in statuses]
        live_nodes = [
            index
            for index, status in statuses.items()
            if index not in find_paused_nodes(pauses, session.closed_at, status["finished_at"])
        ]
        done_nodes = [index for index, status in statuses.items() if status["status"] == "done"]
        stride = min(math.ceil(len(self._sessions) / RENDERED_RESULTS_PER_NODE), len(done_nodes) or 1)
        async with self._download_slots:
            outcomes, bodies = await asyncio.gather(
                self._download_bodies(session, "outcome", done_nodes),
                self._download_bodies(session, "result", done_nodes[number % stride :: stride]),
            )
        counted: set[int] = set()
        exclusions: dict[str, str] = {}
        pass_count, failures = 0, []
        for body in bodies:
            result = msgspec.json.decode(body, type=SessionResult)
            counted.update(map(self._plan.get_any_index, result.counted))
            exclusions = result.excluded
            if self._checking_hosts[number % len(self._checking_hosts)] == self._options.host_index:
                path = f"/v1/roster?version={statuses[done_nodes[0]]['roster_version']}"
                roster_file = await self._requests.request_bytes(done_nodes[0], "GET", path)
                failures += await self._compare_light_result(result)
                check = ResultCheck(
                    self._plan,
                    session.market,
                    result,
                    min(outcomes),
                    roster_file,
                    self._strategies | self._light.strategies,
                    self._revisions[number],
                    self._request_counts[number],
                )
                failures += await checker.list_failures(check)
                pass_count = result.protections.pass_count
        light_submitters = (session.submitters & self._light_members) - self._turnover.list_expelled(True)
        submitters = session.submitters.intersection(statuses) | light_submitters
        if expelled := sorted(counted & self._turnover.list_expelled(False)):
            failures.append(f"the expelled members {expelled} are counted")
        if uncounted := sorted(submitters - counted):
            failures.append(f"the acknowledged inputs of members {uncounted} are not counted")
        refused_members = {
            item for item in {*statuses, *self._light_members} if not session.revisions.get(item)
        }
        if unexpected := sorted(counted & refused_members):
            failures.append(f"members {unexpected} are counted without an acknowledged or pending request")
        live_submitters = submitters.intersection(live_nodes) | light_submitters
        return {
            "latencies": [statuses[index]["finished_at"] - session.closed_at for index in live_nodes],
            "close_request_seconds": session.close_request_seconds,
            "outcome_digests": list(set(map(compute_outcome_digest, outcomes))),
            "result_digests": [hashlib.sha256(body).hexdigest() for body in bodies],
            "refusals": Counter(
                status["reason"] for status in statuses.values() if status["status"] != "done"
            ),
            "failures": failures[:1],
            "pass_count": pass_count,
            "submitter_count": len(submitters),
            "counted_count": len(submitters & counted),
            "live_count": len(live_submitters),
            "counted_live_count": len(live_submitters & counted),
            "live_exclusions": [
                exclusions.get(self._plan.get_any_name(index), "refused")
                for index in live_submitters - counted
            ],
        }


def _get_role(roster: Roster, index: int) -> str:
    """Every holder is also an issuer and a gateway of light members."""
    if index in roster.organizers:
        return "organizer"
    if index in roster.shard_assignment.lane_mask_shard.share_indexes:
        return "lane-mask holder"
    return "holder" if roster.shard_assignment.list_held_shard_indexes(index) else "other"


def _read_host_cpu_seconds() -> float:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq
