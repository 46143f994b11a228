"""One measured run on one host: submit, close on schedule while nodes pause, wait, and check every result."""

import argparse
import asyncio
import contextlib
import hashlib
import math
import time
from collections import Counter
from typing import Any

import msgspec
import psutil

from benchmarks.burst.api import NodeRequests
from benchmarks.burst.checks import ResultChecker, compute_outcome_digest
from benchmarks.burst.faults import choose_failed_nodes, plan_faults
from benchmarks.burst.pauses import Pause, apply_pauses, find_paused_nodes
from benchmarks.burst.timeline import merge_traces
from benchmarks.burst.tracing import TraceSettings, collect_traces
from benchmarks.burst.workload import BenchmarkSession
from benchmarks.rendezvous import Rendezvous
from peermean.cluster.plan import ClusterPlan
from peermean.statistics.results import SessionResult

SUBMISSION_LEAD_SECONDS = 15.0
ANNOUNCEMENT_LEAD_SECONDS = SUBMISSION_LEAD_SECONDS + 2
"""A submission that precedes its announcement gets a 404 and is repeated, which would load the nodes."""
MAX_CONCURRENT_SUBMISSIONS = 400
CONCURRENT_DOWNLOADS = 8
RENDERED_RESULTS_PER_NODE = 40
"""In a longer run, each host's nodes take turns in rendering the results. Every outcome is still compared."""
MIN_RESOLUTION_SECONDS = 0.05
MAX_INTERVAL_COUNT = 200


class Run:
    def __init__(
        self,
        options: argparse.Namespace,
        plan: ClusterPlan,
        strategies: dict[int, str],
        requests: NodeRequests,
        rendezvous: Rendezvous,
        sessions: list[BenchmarkSession],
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
        self._rejections: Counter[int] = Counter()
        self._download_slots = asyncio.Semaphore(CONCURRENT_DOWNLOADS)
        self._announcement_locks = [asyncio.Lock() for _ in range(plan.organizer_count)]

    async def measure(self, checker: ResultChecker) -> dict[str, Any]:
        """Return this host's raw figures."""
        options, requests, session_count = self._options, self._requests, len(self._sessions)
        duration_seconds = session_count / options.rate if options.rate else options.spread
        resolution_seconds = max(duration_seconds / MAX_INTERVAL_COUNT, MIN_RESOLUTION_SECONDS)
        await self._rendezvous.gather()
        await collect_traces(
            self._honest_nodes, TraceSettings(resolution_seconds, options.round_trip_ms / 2000)
        )
        counters_before = await requests.read_counters()
        cpu_before = requests.read_cpu_seconds()
        await self._schedule_sessions(duration_seconds / session_count)
        figures: dict[str, Any] = await self._run_sessions()
        try:
            await asyncio.gather(*map(self._wait_for_node, self._honest_nodes))
        except TimeoutError as error:
            raise RuntimeError(f"unfinished sessions: {await self._describe_unfinished()}") from error
        cpu_seconds = requests.read_cpu_seconds() - cpu_before
        counters = await requests.read_counters()
        counters = {index: totals - counters_before[index] for index, totals in counters.items()}
        await self._rendezvous.gather()
        traces = await collect_traces(self._honest_nodes, TraceSettings())
        figures |= merge_traces(traces, self._pauses, self._sessions[0].closed_at, resolution_seconds)
        figures["nodes"] = [
            {
                "index": index,
                "megabytes_sent": counters[index]["peermean_peer_bytes_sent_total"] / 1e6,
                "megabytes_received": counters[index]["peermean_peer_bytes_received_total"] / 1e6,
                "links": len(trace.peers),
                "cpu_seconds": cpu_seconds[index],
            }
            for index, trace in traces.items()
        ]
        return figures | {
            "cpu_seconds": cpu_seconds.total(),
            "counters": sum(counters.values(), Counter()),
            "memory_samples": self._memory_samples,
            "rejections": self._rejections,
            "sessions": await asyncio.gather(
                *(self._summarize(number, checker) for number in range(session_count))
            ),
        }

    async def _schedule_sessions(self, interval_seconds: float) -> None:
        """Fix the times of the closes and faults. Without a rate, first announce and submit everything."""
        options, plan = self._options, self._plan
        failed_nodes = await choose_failed_nodes(options, plan, self._requests, min(self._honest_nodes))
        await self._rendezvous.gather()
        if not options.rate:
            for session in self._sessions:
                await self._announce(session)
            await self._submit_together()
        lead_seconds = ANNOUNCEMENT_LEAD_SECONDS if options.rate else options.lead
        await self._rendezvous.gather()
        start = (await self._rendezvous.gather(time.time()))[0]
        for number, session in enumerate(self._sessions):
            session.closed_at = start + lead_seconds + number * interval_seconds
        candidates = [
            index for index in range(plan.organizer_count, plan.node_count) if index not in self._strategies
        ]
        first_pause_at = start + min(lead_seconds / 2, 1)
        self._pauses = plan_faults(options, candidates, failed_nodes, self._sessions, first_pause_at)

    async def _announce(self, session: BenchmarkSession) -> None:
        if session.organizer in self._requests.nodes:
            # The ID depends on the order of an organizer's announcements.
            async with self._announcement_locks[session.organizer]:
                created = await self._requests.request_json(
                    session.organizer, "POST", "/v1/sessions", session.document
                )
            if created["id"] != session.session_id:
                raise RuntimeError(f"session {session.session_id} was announced as {created['id']}")

    async def _submit_together(self) -> None:
        """Each node gets all its files at once. The limit on the nodes bounds the open sockets."""
        node_slots = asyncio.Semaphore(max(MAX_CONCURRENT_SUBMISSIONS // len(self._sessions), 1))

        async def submit_files(index: int) -> None:
            async with node_slots:
                await asyncio.gather(*(self._submit_file(session, index) for session in self._sessions))

        await asyncio.gather(*map(submit_files, self._list_submitters()))

    async def _submit(self, session: BenchmarkSession) -> None:
        async def submit_file(index: int) -> None:
            async with self._requests.submission_slots[index]:
                await self._submit_file(session, index)

        await asyncio.gather(*map(submit_file, self._list_submitters()))

    async def _submit_file(self, session: BenchmarkSession, index: int) -> None:
        path = f"/v1/sessions/{session.session_id}/input"
        status, _ = await self._requests.request(index, "PUT", path, session.market.get_csv(index))
        if status == 200:
            session.submitters.add(index)
        else:
            self._rejections[status] += 1

    def _list_submitters(self) -> list[int]:
        return [index for index in self._requests.nodes if self._strategies.get(index) != "silent"]

    async def _drive_session(self, session: BenchmarkSession, tasks: asyncio.TaskGroup) -> None:
        if self._options.rate:
            await asyncio.sleep(session.closed_at - ANNOUNCEMENT_LEAD_SECONDS - time.time())
            await self._announce(session)
            await asyncio.sleep(session.closed_at - SUBMISSION_LEAD_SECONDS - time.time())
            tasks.create_task(self._submit(session))
        await asyncio.sleep(session.closed_at - time.time())
        if session.organizer in self._requests.nodes:
            await self._requests.request_json(
                session.organizer, "POST", f"/v1/sessions/{session.session_id}/close"
            )

    async def _run_sessions(self) -> dict[str, float]:
        """Apply the faults until every node that has not been paused has every result."""
        faults = asyncio.create_task(apply_pauses(self._pauses, self._requests.nodes))
        sampler = asyncio.create_task(self._sample_memory())
        async with asyncio.TaskGroup() as tasks:
            for session in self._sessions:
                tasks.create_task(self._drive_session(session, tasks))
            await asyncio.sleep(self._sessions[0].closed_at - 0.1 - time.time())
            cpu_before, host_cpu_before = self._requests.read_cpu_seconds(), _read_host_cpu_seconds()
            await asyncio.sleep(self._sessions[-1].closed_at - time.time())
            await self._wait_for_live_nodes()
            await self._rendezvous.gather()
            figures = {
                "cpu_seconds_after_close": (self._requests.read_cpu_seconds() - cpu_before).total(),
                "host_cpu_seconds_after_close": _read_host_cpu_seconds() - host_cpu_before,
            }
            sampler.cancel()
            faults.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await faults
        stopped_at = time.time()
        self._pauses = [pause for pause in self._pauses if pause.start < stopped_at]
        return figures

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
            counted.update(map(self._plan.roster.get_index, result.counted))
            exclusions = result.excluded
            if number % len(self._plan.hosts) == self._options.host_index:
                outcome = min(outcomes)
                failures += await checker.list_failures(session.market, result, outcome, self._strategies)
                pass_count = result.protections.pass_count
        submitters = session.submitters.intersection(statuses)
        live_submitters = submitters.intersection(live_nodes)
        return {
            "latencies": [statuses[index]["finished_at"] - session.closed_at for index in live_nodes],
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
                exclusions.get(self._plan.get_name(index), "refused") for index in live_submitters - counted
            ],
        }


def _read_host_cpu_seconds() -> float:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq
