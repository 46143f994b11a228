"""One node of the published protocol, on peermean's transport.

The sessions of a batch advance in lockstep and share one frame per neighbor and round. Links preserve order,
so frames need no header. The protocol has no recovery: a lost link ends the run.
"""

import asyncio
import time
from collections import deque
from dataclasses import dataclass

import numpy as np

from benchmarks.textbook.protocol import MaskGenerator, update_state
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.network.limits import TransportLimits
from peermean.network.transport import Transport

STARTUP_TIMEOUT_SECONDS = 300.0  # Hosts need not start at the same moment.


@dataclass(frozen=True)
class Measurement:
    """One node's totals over all sessions, without start-up and handshakes."""

    cpu_seconds: float
    elapsed_seconds: float
    bytes_sent: int
    first_result: np.ndarray


class TextbookNode:
    def __init__(self, roster: Roster, identity: Identity, listen_address: str) -> None:
        self._roster = roster
        self._index = roster.get_index(identity.name)
        neighbors = [roster.members[index] for index in roster.neighbors[self._index]]
        self._inboxes: dict[str, deque[bytes]] = {member.name: deque() for member in neighbors}
        self._is_round_complete = asyncio.Event()
        self._lost_peer: str | None = None
        limits = TransportLimits(queue_timeout_seconds=STARTUP_TIMEOUT_SECONDS)
        self._transport = Transport(
            identity, listen_address, self._receive_frame, self._handle_link_loss, limits
        )
        self._transport.set_members([roster.members[self._index], *neighbors], self._inboxes)

    async def run_sessions(
        self, inputs: np.ndarray, batch_size: int, round_count: int, is_filtered: bool
    ) -> Measurement:
        """Run one session for each row of `inputs`, `batch_size` at a time."""
        await self._transport.start()
        # After as many empty rounds as the graph's diameter, every node on every host has started.
        for _ in range(2 * int(self._roster.get_distances(0).max())):
            await self._exchange_frames(b"")
        cpu_start, wall_start, bytes_start = time.process_time(), time.monotonic(), self._transport.bytes_sent
        results = [
            await self._run_batch(inputs[start : start + batch_size].flatten(), round_count, is_filtered)
            for start in range(0, len(inputs), batch_size)
        ]
        measurement = Measurement(
            cpu_seconds=time.process_time() - cpu_start,
            elapsed_seconds=time.monotonic() - wall_start,
            bytes_sent=self._transport.bytes_sent - bytes_start,
            first_result=results[0][: inputs.shape[1]],
        )
        await self._wait_for_neighbors()
        await self._transport.close()
        return measurement

    async def _run_batch(self, state: np.ndarray, round_count: int, is_filtered: bool) -> np.ndarray:
        masks = MaskGenerator(len(state), seed=None)
        for _ in range(round_count):
            masks.perturb_state(state)
            frames = await self._exchange_frames(state.tobytes())
            state = update_state(state, tuple(map(np.frombuffer, frames)), is_filtered)
        return state

    async def _exchange_frames(self, frame: bytes) -> list[bytes]:
        for name in self._inboxes:
            self._transport.send_frames(name, [frame])
        while not all(self._inboxes.values()):
            if self._lost_peer is not None:
                raise ConnectionError(f"the link to {self._lost_peer} was lost")
            self._is_round_complete.clear()
            await self._is_round_complete.wait()
        return [inbox.popleft() for inbox in self._inboxes.values()]

    async def _wait_for_neighbors(self) -> None:
        """Keep each link open until its peer has finished, which it signals by a frame or by closing."""
        for name in self._inboxes:
            self._transport.send_frames(name, [b""])
        while not all(
            inbox or not self._transport.is_connected(name) for name, inbox in self._inboxes.items()
        ):
            await asyncio.sleep(0.05)

    def _receive_frame(self, name: str, frame: bytes) -> None:
        self._inboxes[name].append(frame)
        if all(self._inboxes.values()):
            self._is_round_complete.set()

    def _handle_link_loss(self, name: str) -> None:
        self._lost_peer = name
        self._is_round_complete.set()
