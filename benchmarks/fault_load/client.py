"""The owners of all nodes. Each polls its own node, submits to open sessions, and records every answer."""

import asyncio
import json
import random
import time
from collections import Counter
from dataclasses import dataclass
from typing import Any

import aiohttp

from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.testing.cluster_plan import ClusterPlan
from peermean.testing.freight import Market, generate_market
from peermean.testing.history import History

ORGANIZER = 0
POLL_SECONDS = 1.0
REQUEST_TIMEOUT_SECONDS = 10.0
CORRECTION_PROBABILITY_PER_SESSION = 0.5
"""In such a session, one member submits other data first."""


class NoAnswerError(Exception):
    """The node is unreachable, or its answer did not arrive in time."""


@dataclass
class LoadSession:
    market: Market
    spec: SessionSpec
    correcting_member: int | None
    close_at_seconds: float = float("inf")


class LoadClient:
    """The requests to one node are sequential, so the history has its answers in their true order."""

    def __init__(self, plan: ClusterPlan, history: History, http: aiohttp.ClientSession) -> None:
        self.counters: Counter[str] = Counter()
        self.unreachable_members: set[int] = set()
        self._plan = plan
        self._history = history
        self._http = http
        self._random = random.Random(plan.seed)
        self._sessions: dict[str, LoadSession] = {}
        """By period."""
        self._fetched_results: list[set[str]] = [set() for _ in range(plan.node_count)]

    async def wait_until_ready(self, member: int) -> None:
        while True:
            try:
                if json.loads((await self._request(member, "GET", "/health"))[1])["status"] == "ready":
                    return
            except NoAnswerError:
                pass
            await asyncio.sleep(POLL_SECONDS)

    async def announce_session(self, lane_count: int, open_seconds: float) -> None:
        """Announce a session with fresh data, and retry until the organizer accepts it."""
        plan, period = self._plan, str(len(self._sessions))
        market = generate_market(plan.node_count + 1, lane_count, self._random.getrandbits(32))
        document = json.dumps(market.get_spec_document("faults", period)).encode()
        has_correction = self._random.random() < CORRECTION_PROBABILITY_PER_SESSION
        correcting_member = self._random.randrange(plan.node_count) if has_correction else None
        session = self._sessions[period] = LoadSession(market, decode_spec(document), correcting_member)
        while True:
            try:
                status, body = await self._request(ORGANIZER, "POST", "/v1/sessions", document)
                if status == 200:
                    self._history.record_session(json.loads(body)["id"], session.spec)
                    session.close_at_seconds = time.monotonic() + open_seconds
                    return
            except NoAnswerError:
                pass
            await asyncio.sleep(POLL_SECONDS)

    async def poll_continuously(self, member: int) -> None:
        await asyncio.sleep(POLL_SECONDS * self._random.random())
        while True:
            await self.poll_node(member)
            await asyncio.sleep(POLL_SECONDS)

    def forget_results(self) -> None:
        """Fetch every result from every node again."""
        for session_ids in self._fetched_results:
            session_ids.clear()

    async def poll_node(self, member: int) -> None:
        try:
            status, body = await self._request(member, "GET", "/v1/sessions")
            if status == 200:
                await self._handle_sessions(member, json.loads(body)["sessions"])
                self.unreachable_members.discard(member)
                return
        except NoAnswerError:
            self._fetched_results[member].clear()  # A restart must not change a result.
        self.unreachable_members.add(member)

    async def _handle_sessions(self, member: int, states: list[dict[str, Any]]) -> None:
        history = self._history
        for session_id in history.sessions.keys() - {state["id"] for state in states}:
            history.record_status(member, session_id, None, None)
        for state in states:
            history.record_session(state["id"], self._sessions[state["period"]].spec)
            history.record_status(member, state["id"], state["status"], state["reason"])
            self.counters["delayed answers"] += state["status"] == "delayed"
        for state in states:
            if state["status"] == "open":
                await self._handle_open_session(member, state)
        for state in states:
            if state["status"] == "done" and state["id"] not in self._fetched_results[member]:
                await self._fetch_result(member, state["id"])

    async def _handle_open_session(self, member: int, state: dict[str, Any]) -> None:
        session_id, session = state["id"], self._sessions[state["period"]]
        attempts = self._history.sessions[session_id].attempts[member]
        if member == session.correcting_member and not attempts:
            await self._submit_input(member, session_id, session.market, self._plan.node_count)
        if not any(attempt.response == "accepted" for attempt in attempts) or not state["has_input"]:
            await self._submit_input(member, session_id, session.market, member)
        if member == ORGANIZER and time.monotonic() > session.close_at_seconds:
            await self._request(member, "POST", f"/v1/sessions/{session_id}/close")

    async def _submit_input(self, member: int, session_id: str, market: Market, data_index: int) -> None:
        attempt = self._history.record_submission(member, session_id, market.get_submission(data_index))
        path = f"/v1/sessions/{session_id}/input"
        status, _ = await self._request(member, "PUT", path, market.get_csv(data_index))
        if status < 500:
            attempt.response = "accepted" if status == 200 else "rejected"

    async def _fetch_result(self, member: int, session_id: str) -> None:
        status, body = await self._request(member, "GET", f"/v1/sessions/{session_id}/result")
        if status == 200:
            self._history.record_result(member, session_id, body)
            self._fetched_results[member].add(session_id)
            self.counters["results read"] += 1
        elif status < 500:
            self._history.record_status(member, session_id, None, None)

    async def _request(
        self, member: int, method: str, path: str, body: bytes | None = None
    ) -> tuple[int, bytes]:
        headers = {"Authorization": f"Bearer {self._plan.get_token(member)}"}
        url, timeout = self._plan.get_api_url(member) + path, aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS)
        try:
            async with self._http.request(
                method, url, data=body, headers=headers, timeout=timeout
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            self.counters["no answer"] += 1
            raise NoAnswerError(f"{method} {url}") from error
        self.counters[f"HTTP {response.status}"] += 1
        return response.status, content
