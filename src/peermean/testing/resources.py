"""Optional limits on the processors and uplinks of simulated members. By default, both are unlimited."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

Callback = Callable[[], None]
CallLater = Callable[[float, Callback], None]
RunStep = Callable[[], float | None]
"""Handles a member's next event or job and returns its processor seconds, or None if there is none."""

TIME_SLICE_SECONDS = 0.004
UPLINK_QUANTUM_BYTES = 8192


@dataclass(frozen=True)
class CostModel:
    """The processor time of one event or job. Frames and bytes cost both their sender and their receiver."""

    measured_factor: float = 1.0
    """Multiplies the time that the step takes in this process. Unless it is 0, traces are not reproducible.

    Members of one process share the caches of verified signatures, so that time is a lower bound.
    """
    step_seconds: float = 0.0
    frame_seconds: float = 10e-6
    byte_seconds: float = 1e-9
    get_handler_seconds: Callable[[bytes], float] = lambda frame: 0.0
    """What a received frame costs in addition."""


@dataclass(frozen=True)
class Resources:
    costs: CostModel | None = None
    """With None, events and jobs take no time."""
    members_per_machine: int = 1
    cores_per_machine: int = 1
    uplink_bits_per_second: float | None = None
    outbound_only_share: float = 0.0
    """This share of the members, those with the highest indexes, accepts no connections."""


UNLIMITED_RESOURCES = Resources()


class Machine:
    """Runs single-threaded members on `core_count` cores, round-robin in time slices."""

    def __init__(self, call_later: CallLater, core_count: int, cost_factor: float = 1.0) -> None:
        self.cost_factor = cost_factor
        """Multiplies the processor time of each step of its members."""
        self._call_later = call_later
        self._idle_core_count = core_count
        self._run_queue: deque[RunStep] = deque()
        self._runnable: set[RunStep] = set()
        """The members in the run queue or on a core."""

    def wake_member(self, run_step: RunStep) -> None:
        if run_step not in self._runnable:
            self._runnable.add(run_step)
            self._run_queue.append(run_step)
            if self._idle_core_count:
                self._idle_core_count -= 1
                self._call_later(0, self._start_slice)

    def _start_slice(self) -> None:
        if self._run_queue:
            self._continue_slice(self._run_queue.popleft(), TIME_SLICE_SECONDS)
        else:
            self._idle_core_count += 1

    def _continue_slice(self, run_step: RunStep, remaining_seconds: float) -> None:
        if remaining_seconds <= 0:
            self._run_queue.append(run_step)
        elif (cost_seconds := run_step()) is None:
            self._runnable.remove(run_step)
        else:
            self._call_later(
                cost_seconds, partial(self._continue_slice, run_step, remaining_seconds - cost_seconds)
            )
            return
        self._call_later(0, self._start_slice)


class Uplink:
    """Shares a member's bandwidth between its connections, round-robin in quanta."""

    def __init__(
        self, call_later: CallLater, bits_per_second: float, on_sent: Callable[[int, bytes], None]
    ) -> None:
        self._call_later = call_later
        self._seconds_per_byte = 8 / bits_per_second
        self._on_sent = on_sent
        self._queues: dict[int, deque[tuple[int, bytes]]] = {}
        """Per destination, in the order of their turns: each frame with the number of its unsent bytes."""
        self._is_sending = False

    def send_frame(self, destination: int, frame: bytes) -> None:
        self._queues.setdefault(destination, deque()).append((len(frame), frame))
        if not self._is_sending:
            self._start_quantum()

    def discard_frames(self, destination: int) -> None:
        self._queues.pop(destination, None)

    def _start_quantum(self) -> None:
        self._is_sending = bool(self._queues)
        if self._queues:
            destination, queue = next(iter(self._queues.items()))
            duration_seconds = min(queue[0][0], UPLINK_QUANTUM_BYTES) * self._seconds_per_byte
            self._call_later(duration_seconds, partial(self._finish_quantum, destination, queue))

    def _finish_quantum(self, destination: int, queue: deque[tuple[int, bytes]]) -> None:
        if self._queues.get(destination) is queue:
            del self._queues[destination]
            unsent_bytes, frame = queue.popleft()
            if unsent_bytes > UPLINK_QUANTUM_BYTES:
                queue.appendleft((unsent_bytes - UPLINK_QUANTUM_BYTES, frame))
            else:
                self._on_sent(destination, frame)
            if queue:
                self._queues[destination] = queue
        self._start_quantum()
