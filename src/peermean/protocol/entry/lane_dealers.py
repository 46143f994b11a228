"""Which holders deal a session's lane masks, and when a further one replaces a dealer.

A shard needs three lane masks from one group. The *first dealers* are three members of the session's group,
and consecutive sessions have different groups, so a burst uses many uplinks. The other holders follow in a
fixed order. Three running dealers include an honest one, whose mask shows how long a dealing takes. So no
timeout assumes a speed of the uplinks. journal/lane-mask-dealers.md has the measurements.
"""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import chain

from peermean.membership.roster import Roster
from peermean.protocol.core.timeouts import REPORT_ROUND_TRIPS, STALL_ROUND_TRIPS
from peermean.protocol.entry.expected_summands import LANE_MASK_COUNT
from peermean.protocol.liveness.failure_detector import FailureDetector

MIN_SPREAD_LENGTH = 2**10
"""In elements. Shorter sessions all have the first group, because one dealing for all of them is cheaper."""
TURN_ROUND_TRIPS = STALL_ROUND_TRIPS
"""The least time between the starts of two further dealers."""
DEALING_TIME_FACTOR = 2
"""A running dealer may take this many times as long as the first one that finished."""

DealerOrder = tuple[int, ...]


def list_dealer_orders(roster: Roster) -> list[list[DealerOrder]]:
    """Return each shard's orders of its distinct holders. Each order begins with another group.

    Further groups would give a member several dealings, and so add work without using another uplink.
    """
    shards = roster.shard_assignment.shards
    useful_count = max(roster.member_count // (LANE_MASK_COUNT * len(shards)), 1)
    dealing_counts = Counter[int]()
    orders: list[list[DealerOrder]] = [[] for _ in shards]
    for group_index in range(min(useful_count, roster.protocol.max_lane_dealer_group_count)):
        for shard, shard_orders in zip(shards, orders, strict=True):
            group, *others = shard.groups[group_index:] + shard.groups[:group_index]
            members = sorted(group, key=dealing_counts.__getitem__)
            dealing_counts.update(members[:LANE_MASK_COUNT])
            shard_orders.append(tuple(dict.fromkeys(chain(members, *others))))
    return orders


@dataclass
class DealerSchedule:
    """One session's dealers in one shard. All times count this holder's idle round trips.

    While its own uplink is busy, those of the earlier dealers probably are too.
    """

    predecessors: Sequence[int]
    """The holders before this one."""
    opened_at: float
    first_mask_round_trips: float | None = None
    """From its dealer's turn to the first lane mask."""
    own_round_trips: float = 0.0
    """The duration of this holder's latest dealing since the opening, in which no idle time has passed."""

    @property
    def dealing_round_trips(self) -> float:
        """Before the first lane mask, it only bounds the wait for three dealers that have all stalled."""
        first = REPORT_ROUND_TRIPS if self.first_mask_round_trips is None else self.first_mask_round_trips
        return max(first, self.own_round_trips)

    def record_mask(self, dealer: int, now: float) -> None:
        """The dealer's wait for its turn is no part of its dealing."""
        if self.first_mask_round_trips is None:
            position = self.predecessors.index(dealer) if dealer in self.predecessors else None
            wait = _compute_turn_round_trips(len(self.predecessors[:position]))
            self.first_mask_round_trips = max(now - self.opened_at - wait, 0.0)

    def is_due(
        self, now: float, finished: Collection[int], fraudulent: Collection[int], detector: FailureDetector
    ) -> bool:
        """Return whether this holder should deal. `finished` has the dealers whose masks it knows.

        After its turn, it allows for a dealing of each running predecessor from the third on.
        """
        dealers = [dealer for dealer in self.predecessors if dealer not in fraudulent]
        overdue = now - self.opened_at - _compute_turn_round_trips(len(dealers))
        if overdue < 0:  # Asking whether a dealer is down probes it.
            return False
        running = (
            dealer for dealer in dealers if dealer in finished or not detector.watch_peer(dealer).is_down
        )
        return len(dealers) < LANE_MASK_COUNT or all(
            overdue >= count * DEALING_TIME_FACTOR * self.dealing_round_trips
            for count, _ in enumerate(running, 2 - LANE_MASK_COUNT)
        )


def _compute_turn_round_trips(predecessor_count: int) -> float:
    """Return the earliest start of a dealer, from the opening."""
    return max(predecessor_count - LANE_MASK_COUNT + 1, 0) * TURN_ROUND_TRIPS
