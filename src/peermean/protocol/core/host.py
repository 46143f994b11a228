"""What the protocol needs from its environment. A node and the simulator each implement it."""

from collections.abc import Callable
from typing import Protocol

from peermean.protocol.core.job_guard import JobGuard

LOCK_PREFIX = "lock/"
"""Keys with this prefix are shared by all roster versions of a member. Other keys belong to one version."""


class DeferrableFrame(bytes):
    """A frame that nobody normally waits for. A host may hold it briefly, to share the next write."""

    __slots__ = ()

    def __bytes__(self) -> bytes:
        return self


class BackgroundFrame(bytes):
    """Later frames to its peer may overtake it, unless they are of this type too. It overtakes none."""

    __slots__ = ()


class Host(Protocol):
    """Network, disk, time and randomness of one member under one roster. No method blocks on a peer."""

    @property
    def job_guard(self) -> JobGuard:
        """It runs every call of the engine. The engine nests jobs in it, to name their scopes."""

    def send_frame(self, peer: int, frame: bytes, /) -> None:
        """Queue `frame` for the member with index `peer`, and connect to it if necessary.

        Frames arrive in order, except that a `BackgroundFrame` may come later. If any may have been lost, the
        host later calls `Engine.handle_link_loss`.
        """

    def write(self, key: str, value: bytes) -> None:
        """Queue a write. Writes of one engine call commit atomically, and all writes commit in order."""

    def delete_prefix(self, prefix: str) -> None:
        """Queue the deletion of every key that starts with `prefix`, ordered with the writes."""

    def read(self, key: str) -> bytes | None:
        """Return the latest value of `key`, including queued writes and deletions."""

    def list_keys(self, prefix: str) -> list[str]:
        """Return the sorted keys that start with `prefix`, including queued writes and deletions."""

    def list_recent_keys(self, prefix: str) -> list[str]:
        """Like `list_keys`, without the keys that the host has archived."""

    def list_lost_keys(self, prefix: str) -> list[str]:
        """Return the sorted keys that start with `prefix` and whose value was damaged at the engine's start.

        Such a key is absent for `read` and `list_keys`. It is listed here until it is written or deleted.
        """

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Call `callback`, never synchronously, once every write queued so far is on stable storage."""

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        """Call `callback` once, after at least `delay_seconds`."""

    def call_when_solved(
        self, solve: Callable[[], bytes], callback: Callable[[bytes], None]
    ) -> Callable[[], object]:
        """Run the picklable `solve` beside the engine, within limits on time and memory.

        Call `callback`, never synchronously, with its result, or with `b""` if it fails. Return a function
        that cancels both.
        """

    def get_monotonic_seconds(self) -> float:
        """Return a monotonic time, for timeouts."""

    def get_unix_seconds(self) -> float:
        """Return the wall-clock time. Only `closes_at`, admission and displayed states depend on it."""

    def generate_random_bytes(self, size: int) -> bytes:
        """Return `size` cryptographically secure random bytes."""
