"""One measured run on one host: submit, close on schedule while nodes pause, wait, and check every result."""

import argparse
import asyncio
import contextlib
import hashlib
import json
import time
from collections import Counter
from typing import Any

import psutil

from benchmarks.burst.api import NodeRequests
from benchmarks.burst.pauses import Pause, apply_pauses, find_paused_nodes, plan_pauses
from benchmarks.burst.workload import BenchmarkSession, check_result
from benchmarks.rendezvous import Rendezvous
from peermean.cluster.plan import ClusterPlan
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.instance.composition import InstanceKey
from peermean.protocol.sessions.outcome import decode_outcome

SUBMISSION_LEAD_SECONDS = 15.0
FAILURE_SECONDS = 60.0
CONCURRENT_SUMMARIES = 4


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
        self._honest_nodes = [index for index in requests.nodes if index not in plan.strategies]
        self._next_key = InstanceKey(0, 0)
        self._pauses: list[Pause] = []
        self._statuses: dict[tuple[int, int], dict[str, Any]] = {}
        self._memory_samples: list[float] = []

    async def measure(self) -> dict[str, Any]:
        """Return this host's raw figures. With a rate, sessions close one after another, else all at once."""
        requests, rate = self._requests, self._options.rate
        if self._options.fail == "coordinator":
            self._next_key = await self._predict_next_key()
        counters_before = await requests.read_counters()
        cpu_before = requests.read_cpu_seconds()
        await self._rendezvous.gather()
        if not rate:
            for session in self._sessions:
                await self._announce(session)
            for session in self._sessions:
                await self._submit(session)
        lead_seconds = SUBMISSION_LEAD_SECONDS if rate else self._options.lead
        interval_seconds = 1 / rate if rate else self._options.spread / len(self._sessions)
        await self._rendezvous.gather()
        start = (await self._rendezvous.gather(time.time()))[0]
        for number, session in enumerate(self._sessions):
            session.closed_at = start + lead_seconds + number * interval_seconds
        cpu_figures = await self._run_sessions(start + min(lead_seconds / 2, 1))
        try:
            await asyncio.gather(*map(self._wait_for_node, self._honest_nodes))
        except TimeoutError as error:
            raise RuntimeError(f"unfinished sessions: {await self._describe_unfinished()}") from error
        cpu_figures["cpu_seconds"] = requests.read_cpu_seconds() - cpu_before
        counters = await requests.read_counters()
        counters.subtract(counters_before)
        await self._rendezvous.gather()
        figures = {"counters": counters, "memory_samples": self._memory_samples, **cpu_figures}
        numbers, summaries = range(len(self._sessions)), []
        for first in numbers[::CONCURRENT_SUMMARIES]:
            summaries += await asyncio.gather(*map(self._summarize, numbers[first:][:CONCURRENT_SUMMARIES]))
        return figures | {"sessions": summaries}

    async def _predict_next_key(self) -> InstanceKey:
        """Return the instance that the next close starts, from the outcome of the latest session."""
        index = self._honest_nodes[0]
        listed = (await self._requests.request_json(index, "GET", "/v1/sessions"))["sessions"]
        if not listed:
            return InstanceKey(0, 0)
        _, outcome = await self._requests.request(index, "GET", f"/v1/sessions/{listed[-1]['id']}/outcome")
        key = InstanceKey.from_consensus_id(decode_outcome(outcome).certificate.consensus_id)
        return InstanceKey(key.batch_number + 1, 0)

    async def _announce(self, session: BenchmarkSession) -> None:
        if session.organizer in self._requests.nodes:
            created = await self._requests.request_json(
                session.organizer, "POST", "/v1/sessions", session.document
            )
            if created["id"] != session.session_id:
                raise RuntimeError(f"session {session.session_id} was announced as {created['id']}")

    async def _submit(self, session: BenchmarkSession) -> None:
        async def submit_file(index: int) -> None:
            path = f"/v1/sessions/{session.session_id}/input"
            status, _ = await self._requests.request(index, "PUT", path, session.market.get_csv(index))
            if status == 200:
                session.submitters.add(index)

        submitters = [index for index in self._requests.nodes if self._strategies.get(index) != "silent"]
        await asyncio.gather(*map(submit_file, submitters))

    async def _drive_session(self, session: BenchmarkSession, tasks: asyncio.TaskGroup) -> None:
        if self._options.rate:
            await asyncio.sleep(session.closed_at - SUBMISSION_LEAD_SECONDS - time.time())
            await self._announce(session)
            tasks.create_task(self._submit(session))
        await asyncio.sleep(session.closed_at - time.time())
        if session.organizer in self._requests.nodes:
            await self._requests.request_json(
                session.organizer, "POST", f"/v1/sessions/{session.session_id}/close"
            )

    def _plan_faults(self, start: float) -> list[Pause]:
        options, plan = self._options, self._plan
        candidates = [
            index for index in range(plan.organizer_count, plan.node_count) if index not in plan.strategies
        ]
        duration_seconds = self._sessions[-1].closed_at - start + options.timeout
        paused_count = round(options.paused_share * plan.node_count)
        pauses = plan_pauses(candidates, paused_count, start, duration_seconds, self._sessions[0].session_id)
        failed_nodes = []
        if options.fail == "host":
            failed_nodes = list(plan.get_indexes(len(plan.hosts) - 1))
        elif options.fail == "coordinator":
            failed_nodes = [
                get_leader(plan.roster, self._next_key.compute_rotation_seed(plan.roster), "manifest", 0)
            ]
        failed_at = self._sessions[0].closed_at + options.fail_after
        return pauses + [Pause(failed_at, failed_at + FAILURE_SECONDS, index) for index in failed_nodes]

    async def _run_sessions(self, start: float) -> dict[str, float]:
        """Apply the faults until every node that has not been paused has every result."""
        self._pauses = self._plan_faults(start)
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
                "cpu_seconds_after_close": self._requests.read_cpu_seconds() - cpu_before,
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

    async def _summarize(self, number: int) -> dict[str, Any]:
        session = self._sessions[number]
        statuses = {index: self._statuses[index, number] for index in self._honest_nodes}
        live_nodes = [
            index
            for index, status in statuses.items()
            if index not in find_paused_nodes(self._pauses, session.closed_at, status["finished_at"])
        ]
        path = f"/v1/sessions/{session.session_id}/result"
        done_nodes = [index for index, status in statuses.items() if status["status"] == "done"]
        responses = await asyncio.gather(
            *(self._requests.request(index, "GET", path) for index in done_nodes)
        )
        bodies = {body for _, body in responses}
        counted: set[int] = set()
        exclusions: dict[str, str] = {}
        pass_count = 0
        for body in bodies:
            result = json.loads(body)
            counted.update(map(self._plan.roster.get_index, result["counted"]))
            exclusions = result["excluded"]
            if number % len(self._plan.hosts) == self._options.host_index:
                _, outcome = await self._requests.request(
                    done_nodes[0], "GET", path.replace("result", "outcome")
                )
                liars = {index for index, strategy in self._strategies.items() if strategy == "max-input"}
                check_result(self._plan, session, result, outcome, liars)
                pass_count = result["protections"]["pass_count"]
        live_submitters = session.submitters.intersection(live_nodes)
        return {
            "latencies": [statuses[index]["finished_at"] - session.closed_at for index in live_nodes],
            "result_digests": [hashlib.sha256(body).hexdigest() for body in bodies],
            "refusals": Counter(
                status["reason"] for status in statuses.values() if status["status"] != "done"
            ),
            "pass_count": pass_count,
            "live_count": len(live_submitters),
            "counted_live_count": len(live_submitters & counted),
            "live_exclusions": [
                exclusions.get(self._plan.get_name(index), "refused") for index in live_submitters - counted
            ],
        }


def _read_host_cpu_seconds() -> float:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq
