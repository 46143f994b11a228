"""Compares this node's wall clock with its neighbors'. Only alerts and warnings depend on the result."""

import asyncio
import contextlib
import statistics
import time

from peermean.api.monitoring import MAX_CLOCK_OFFSET_SECONDS, describe_clock_offset
from peermean.decoding import ProtocolViolationError
from peermean.membership.protocol_reports import ProtocolReport
from peermean.membership.roster import FAULT_BOUND
from peermean.network.probe import ProbeResponse, decode_probe_response
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.peer_requests import StatusRequest

POLL_INTERVAL_SECONDS = 60.0
RETRY_INTERVAL_SECONDS = 2.0
REQUEST_TIMEOUT_SECONDS = 5.0
MIN_READING_COUNT = 2 * FAULT_BOUND + 1
"""The median of this many readings lies between two honest ones."""


class ClockMonitor:
    def __init__(self, engines: EngineGroup) -> None:
        self.protocol_reports: dict[str, ProtocolReport] = {}
        """By member, that of its latest answer."""
        self._engines = engines
        self._epoch_seconds: float | None = None
        """The neighbors' Unix time at monotonic time 0, so that a step of the own clock shows at once."""
        engines.peer_requests.handlers[StatusRequest] = lambda *_: engines.transport.encode_probe_response()

    def get_offset_seconds(self) -> float | None:
        """Return how far the own clock is ahead, or None if too few neighbors have ever answered."""
        return None if self._epoch_seconds is None else time.time() - self.get_alliance_time()

    def get_alliance_time(self) -> float:
        """Return the neighbors' Unix time, or the own one while that is unknown."""
        return time.time() if self._epoch_seconds is None else self._epoch_seconds + time.monotonic()

    def describe_wrong_clock(self) -> str | None:
        offset_seconds = self.get_offset_seconds()
        if offset_seconds is None or abs(offset_seconds) <= MAX_CLOCK_OFFSET_SECONDS:
            return None
        return (
            f"this node's clock is {describe_clock_offset(offset_seconds)} compared with its neighbors', "
            "so it applies closes_at at the wrong time; synchronize it"
        )

    async def run(self) -> None:
        """Poll the neighbors until cancelled."""
        retry_seconds = RETRY_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(retry_seconds)
            has_estimate = await self._poll_neighbors()
            retry_seconds = min(2 * retry_seconds, POLL_INTERVAL_SECONDS)
            if has_estimate:
                retry_seconds = POLL_INTERVAL_SECONDS

    async def request_status(self, name: str) -> ProbeResponse | None:
        """Return the unverified answer of member `name` over the node's own link, if it gives one."""
        reply = await self._engines.peer_requests.send_request(name, StatusRequest(), REQUEST_TIMEOUT_SECONDS)
        with contextlib.suppress(ProtocolViolationError):
            if reply:
                response = decode_probe_response(reply)
                self.protocol_reports[name] = response.protocols
                return response
        return None

    def list_neighbor_names(self) -> list[str]:
        if (current := self._engines.current) is None:
            return []
        return [current.roster.members[index].name for index in current.engine.services.neighbors]

    async def _poll_neighbors(self) -> bool:
        names = self.list_neighbor_names()
        epochs = [item for item in await asyncio.gather(*map(self._read_epoch, names)) if item is not None]
        if len(epochs) >= MIN_READING_COUNT:
            self._epoch_seconds = statistics.median(epochs)
        return len(epochs) >= MIN_READING_COUNT

    async def _read_epoch(self, name: str) -> float | None:
        """A reading that this node's own stall has delayed beyond the timeout is discarded."""
        sent_seconds = time.monotonic()
        response = await self.request_status(name)
        received_seconds = time.monotonic()
        if response is None or received_seconds - sent_seconds > REQUEST_TIMEOUT_SECONDS:
            return None
        return response.unix_seconds - (sent_seconds + received_seconds) / 2
