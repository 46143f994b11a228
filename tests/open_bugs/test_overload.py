"""Supported loads exclude no live member, and a node's memory has a bound."""

import weakref
from functools import partial

from peermean.protocol.sessions.history import HistoryRank
from tests.open_bugs.support import create_simulation, parametrize_trigger

MAX_DEFERRED_HISTORIES = 256


@parametrize_trigger("session_count", 10, 1800, "each deferred history stays in memory until the node idles")
def test_number_of_deferred_histories_is_bounded(session_count):
    """A busy node runs no job of the lowest priority. It finishes 1,800 sessions in 10 minutes."""
    histories = create_simulation().nodes[0].engine.lifecycle.histories
    retained_callbacks = weakref.WeakSet()  # On a node, each holds an outcome and a layout.
    for sequence in range(session_count):
        summarize = partial(bytes, 1)
        retained_callbacks.add(summarize)
        histories.defer_history(
            f"topic-{sequence}", HistoryRank(1, sequence, sequence.to_bytes(32)), summarize
        )
    assert len(retained_callbacks) <= MAX_DEFERRED_HISTORIES
