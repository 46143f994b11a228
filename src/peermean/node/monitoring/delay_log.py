"""Stores which members made this node wait, for `peermean node report`.

A cheater that only wastes time breaks no rule, and an overloaded honest member looks the same. So a delay is
no observation, and only its repetition means something.
"""

import time
from collections import Counter, defaultdict

import msgspec

from peermean.node.runtime.engines import EngineGroup
from peermean.storage.store import Store

MAX_DELAY_COUNT = 1000
MAX_DELAY_AGE_SECONDS = 366 * 86_400
"""A monthly session gives a member few turns as a coordinator."""
_KEY = "node/delays"

_Delay = tuple[float, str, str]
"""The Unix time, the member's name and its role."""


class DelayLog:
    def __init__(self, engines: EngineGroup, store: Store) -> None:
        self._engines = engines
        self._store = store

    def collect_delays(self) -> None:
        """Move the engines' new delays to the store. They become durable with its next commit."""
        delays: list[_Delay] = []
        for version in self._engines.versions:
            queue = version.engine.services.delays
            delays += [(time.time(), version.roster.members[member].name, role) for member, role in queue]
            queue.clear()
        if delays:
            self._store.write(_KEY, msgspec.msgpack.encode((self._read_delays() + delays)[-MAX_DELAY_COUNT:]))

    def count_delays(self) -> dict[str, Counter[str]]:
        """Return, by member and role, the number of recent delays."""
        counts: dict[str, Counter[str]] = defaultdict(Counter)
        for occurred_at, name, role in self._read_delays():
            if occurred_at >= time.time() - MAX_DELAY_AGE_SECONDS:
                counts[name][role] += 1
        return dict(counts)

    def _read_delays(self) -> list[_Delay]:
        stored = self._store.read(_KEY)
        return msgspec.msgpack.decode(stored, type=list[_Delay]) if stored else []
