"""Supported loads exclude no live member, and a node's memory has a bound."""

import weakref
from functools import partial

from peermean.protocol.sessions.history import HistoryRank
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import create_simulation, parametrize_trigger, wait_for_exclusions

MAX_DEFERRED_HISTORIES = 256


@parametrize_trigger("gap_seconds", 30, 2, "the timeouts of a batch ignore the previous batch's upload")
def test_burst_on_supported_uplinks_excludes_nobody(gap_seconds):
    """Twenty price sessions close together, and one more `gap_seconds` later."""
    simulation = create_simulation(9, resources=Resources(uplink_bits_per_second=22e6))
    fields = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
    close_times = [UNIX_EPOCH_SECONDS + 60] * 20 + [UNIX_EPOCH_SECONDS + 60 + gap_seconds]
    sessions = [
        FreightSession(simulation, number, lane_count=2000, closes_at=closes_at, **fields)
        for number, closes_at in enumerate(close_times)
    ]
    assert [member for session in sessions for member in wait_for_exclusions(session)] == []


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
