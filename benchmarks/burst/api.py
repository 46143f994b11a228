"""The requests that the benchmark sends to the nodes of its own host, many at a time."""

import asyncio
import json
from collections import Counter
from collections.abc import Mapping
from typing import Any

import aiohttp
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.burst.light import LightMembers
from peermean.cluster.nodes import ClusterNode
from peermean.protocol.register.versions import MAX_SESSIONS_PER_VERSION

RETRY_SECONDS = 0.2
MAX_CONNECTIONS_PER_NODE = 80
MAX_SUBMISSIONS_PER_NODE = MAX_SESSIONS_PER_VERSION
"""With a rate, further ones wait without a socket, which leaves connections for announcements and closes.

A node batches only the requests that it has received, so a lower limit would cap its throughput.
"""


def read_cpu_seconds(nodes: Mapping[int, ClusterNode]) -> Counter[int]:
    """Return the user and system time of each node, which also works while it is paused."""
    return Counter({index: sum(psutil.Process(node.pid).cpu_times()[:2]) for index, node in nodes.items()})


class NodeRequests:
    def __init__(
        self, nodes: Mapping[int, ClusterNode], light: LightMembers, http: aiohttp.ClientSession
    ) -> None:
        self.nodes = nodes
        self.light = light
        self._http = http
        self.submission_slots = {index: asyncio.Semaphore(MAX_SUBMISSIONS_PER_NODE) for index in nodes}

    async def request(
        self,
        index: int,
        method: str,
        path: str,
        body: bytes | None = None,
        retried_statuses: tuple[int, ...] = (404, 503),
    ) -> tuple[int, bytes]:
        """By default, retry while the node does not know the session or is not ready."""
        node = self.nodes[index]
        headers = {"Authorization": f"Bearer {node.token}"}
        while True:
            try:
                async with self._http.request(
                    method, node.api_url + path, data=body, headers=headers
                ) as response:
                    if response.status not in retried_statuses:
                        return response.status, await response.read()
            except aiohttp.ClientConnectionError:
                if node.get_running_pid() is None:
                    raise
            await asyncio.sleep(RETRY_SECONDS)

    async def request_json(self, index: int, method: str, path: str, body: bytes | None = None) -> Any:
        return json.loads(await self.request_bytes(index, method, path, body))

    async def request_bytes(self, index: int, method: str, path: str, body: bytes | None = None) -> bytes:
        status, content = await self.request(index, method, path, body)
        if status != 200:
            raise RuntimeError(f"{method} {path} on node {index} returned {status}: {content!r}")
        return content

    async def submit_file(self, index: int, session_id: str, body: bytes) -> tuple[int, str]:
        """Return the status and any error's text, once the node or the light member knows the session."""
        if index in self.nodes:
            status, content = await self.request(
                index, "PUT", f"/v1/sessions/{session_id}/input", body, (404,)
            )
            return status, "" if status == 200 else json.loads(content)["error"]
        while (reply := await self.light.submit_file(index, session_id, body))[0] == 404:
            await asyncio.sleep(RETRY_SECONDS)
        return reply

    async def wait_until_final(self, index: int, session_id: str) -> dict[str, Any]:
        while True:
            status = await self.request_json(index, "GET", f"/v1/sessions/{session_id}?wait=30")
            if status["status"] in ("done", "refused"):
                return status

    async def read_counters(self) -> dict[int, Counter[str]]:
        """Return the metrics of each node."""
        counters: dict[int, Counter[str]] = {index: Counter() for index in self.nodes}
        responses = await asyncio.gather(*(self.request(index, "GET", "/metrics") for index in self.nodes))
        for totals, (_, content) in zip(counters.values(), responses, strict=True):
            for family in text_string_to_metric_families(content.decode()):
                for sample in family.samples:
                    totals[sample.labels.get("event", sample.name)] += sample.value
        return counters

    def sample_memory_bytes(self) -> float:
        """Return the mean proportional set size of a few nodes, because reading it is costly."""
        sample_size = min(len(self.nodes) // 16 + 1, 8)
        sample = list(self.nodes.values())[:: max(len(self.nodes) // sample_size, 1)]
        return sum(psutil.Process(node.pid).memory_full_info().pss for node in sample) / len(sample)
