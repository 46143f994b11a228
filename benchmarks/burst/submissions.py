"""The members' requests on one host: first submissions, the deadline rush, and what each was answered."""

import argparse
import asyncio
import random
import re
import time
from collections import Counter, defaultdict
from collections.abc import Collection
from contextlib import nullcontext
from typing import NamedTuple

from benchmarks.burst.api import RETRY_SECONDS, NodeRequests
from benchmarks.burst.pauses import Pause, find_paused_nodes
from benchmarks.burst.workload import BenchmarkSession, revise_market

RUSH_MEMBER_COUNT = 5
RUSH_MEMBER_SHARE = 0.8
"""That share of the rush comes from `RUSH_MEMBER_COUNT` members."""
FIRST_SUBMISSION_SHARE = 0.25
"""Of the rush. The other requests are corrections."""
POLL_SECONDS = 0.1
_SESSION_ID_PATTERN = re.compile("[0-9a-f]{64}")


class RushRequest(NamedTuple):
    seconds_before_close: float
    member: int
    session_number: int
    is_first: bool
    """Whether the member has not submitted to that session before the rush."""


class Acknowledgement(NamedTuple):
    member: int
    is_rush: bool
    sent_at: float
    received_at: float


class Rejection(NamedTuple):
    member: int
    status: int
    message: str
    is_at_close: bool
    """Whether the answer came after the session's close, which a request of the rush may miss."""
    sent_at: float
    received_at: float


def plan_rush(options: argparse.Namespace, members: list[int], seed: str) -> list[RushRequest]:
    """Return the requests of all hosts in the `options.lead` seconds before each session's close."""
    generator = random.Random(seed)
    busy_members = generator.sample(members, min(RUSH_MEMBER_COUNT, len(members)))
    request_count = round(options.rush_rate * options.nodes * options.lead)
    return [
        RushRequest(
            generator.uniform(0, options.lead),
            generator.choice(busy_members if generator.random() < RUSH_MEMBER_SHARE else members),
            generator.randrange(options.session_count),
            generator.random() < FIRST_SUBMISSION_SHARE,
        )
        for _ in range(request_count)
    ]


def plan_light_rush(options: argparse.Namespace, members: list[int], seed: str) -> list[RushRequest]:
    """Return as many requests as `plan_rush`, each of another one of the light `members`."""
    requests = plan_rush(options, members, seed) if members else []
    senders = random.Random(seed).sample(members, min(len(requests), len(members)))
    return [request._replace(member=member) for request, member in zip(requests, senders, strict=False)]


class Submissions:
    def __init__(self, requests: NodeRequests, max_concurrent_count: int) -> None:
        """`max_concurrent_count` bounds this host's first submissions, without those of paused nodes."""
        self.acknowledgements: list[Acknowledgement] = []
        self.rejections: list[Rejection] = []
        """A request is repeated after each 503."""
        self._requests = requests
        self._first_bodies: dict[tuple[int, int], bytes] = {}
        self._max_concurrent_count = max_concurrent_count
        self._locks: defaultdict[tuple[int, str], asyncio.Lock] = defaultdict(asyncio.Lock)

    def render_first_files(self, sessions: list[BenchmarkSession], members: list[int]) -> None:
        """Call it before the run, so that the measured time has none of this work."""
        self._first_bodies = {
            (member, id(session)): session.market.get_csv(member)
            for session in sessions
            for member in members
        }

    async def submit_file(self, session: BenchmarkSession, member: int, is_rush: bool = False) -> None:
        """Send the member's next revision, after its previous one has been answered."""
        async with self._locks[member, session.session_id]:
            revision = session.request_counts[member]
            session.request_counts[member] += 1
            body = self._first_bodies.pop((member, id(session)), None)
            body, sent_at = body or revise_market(session.market, revision).get_csv(member), time.time()
            while (status := await self._put_input(session, member, body)) == 503:
                session.revisions[member].add(revision)  # A pending request may count.
                await asyncio.sleep(RETRY_SECONDS)
            if status == 200:
                session.submitters.add(member)
                session.revisions[member] = {revision}
                self.acknowledgements.append(Acknowledgement(member, is_rush, sent_at, time.time()))

    async def submit_together(
        self,
        files: dict[int, list[BenchmarkSession]],
        pauses: list[Pause],
        cheaters: Collection[int],
        tasks: asyncio.TaskGroup,
    ) -> None:
        """Give each member all its `files` at once. Wait for neither paused members nor `cheaters`."""
        slots = asyncio.Semaphore(max(self._max_concurrent_count // max([1, *map(len, files.values())]), 1))

        async def submit_files(member: int) -> None:
            async with slots:
                started_at = time.time()
                requests = [tasks.create_task(self.submit_file(session, member)) for session in files[member]]
                while member not in cheaters and not all(request.done() for request in requests):
                    if member in find_paused_nodes(pauses, started_at, time.time()):
                        return
                    await asyncio.wait(requests, timeout=POLL_SECONDS)

        await asyncio.gather(*map(submit_files, files))

    async def submit_in_turn(
        self, files: dict[int, list[BenchmarkSession]], worker_count: int, tasks: asyncio.TaskGroup
    ) -> None:
        """Let `worker_count` light members at a time send their `files` in turn. Wait for no cheater."""
        slots, cheaters = asyncio.Semaphore(worker_count), self._requests.light.strategies

        async def submit_files(member: int) -> None:
            async with nullcontext() if member in cheaters else slots:
                if self._requests.light.has_batches:
                    await asyncio.gather(*(self.submit_file(session, member) for session in files[member]))
                    return
                for session in files[member]:
                    await self.submit_file(session, member)

        requests = {member: tasks.create_task(submit_files(member)) for member in files}
        await asyncio.gather(*(request for member, request in requests.items() if member not in cheaters))

    def list_latencies(self, members: Collection[int], pauses: list[Pause], is_rush: bool) -> list[float]:
        """Return the seconds to each acknowledgement of `members`, unless its node was paused meanwhile."""
        return [
            item.received_at - item.sent_at
            for item in self.acknowledgements
            if item.is_rush == is_rush
            and item.member in members
            and item.member not in find_paused_nodes(pauses, item.sent_at, item.received_at)
        ]

    def find_last_acknowledgements(self) -> dict[int, float]:
        """Return the Unix time of each member's last one, without the rush."""
        return {item.member: item.received_at for item in self.acknowledgements if not item.is_rush}

    def count_rejections(self, honest_members: Collection[int], pauses: list[Pause]) -> Counter[str]:
        """Count by status and by the node's condition. Only those of running nodes have their message."""
        counts: Counter[str] = Counter()
        for item in self.rejections:
            if item.member not in honest_members:
                counts[f"{item.status} cheater"] += 1
            elif item.member in find_paused_nodes(pauses, item.sent_at, item.received_at):
                counts[f"{item.status} paused"] += 1
            elif item.is_at_close:
                counts[f"{item.status} at the close"] += 1
            else:
                counts[f"{item.status} running: {_SESSION_ID_PATTERN.sub('ID', item.message)}"] += 1
        return counts

    async def _put_input(self, session: BenchmarkSession, member: int, body: bytes) -> int:
        """Return the HTTP status, and record a rejection."""
        sent_at = time.time()
        status, message = await self._requests.submit_file(member, session.session_id, body)
        if status != 200:
            received_at = time.time()
            is_at_close = 0 < session.closed_at < received_at
            self.rejections.append(Rejection(member, status, message, is_at_close, sent_at, received_at))
        return status
