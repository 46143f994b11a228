"""The exposure budget: how often a member has contributed nearly equal costs in the last 365 days.

Many results over the same costs average out the fresh noise, and show who serves a lane. The ledger groups
the contributions to protected sessions into cost sets, whatever their topic (journal/exposure-budget.md).

- A contribution joins a matching set with about the same lanes, whose costs then follow it, so a slow drift
  earns no new budget. Otherwise it starts a set.
- A set with different contributions keeps the exact lanes and costs of each in an anchor. So a contribution
  counts for every submission that repeats it, wherever its set has moved.
- A lane's exposure is the number of its contributions in all sets that it repeats, or in all such anchors if
  that is higher. A submission's exposure is that of its most exposed lane.
- Standing submissions may use only half of the budget, unless their owner allows more.
- Beyond MAX_RECORD_COUNT lanes in all, anchors and then the least recently used sets keep only a sample.
  Beyond MAX_COST_SET_COUNT of both, the least frequently used one is evicted, with dynamic aging.
- A contribution that was lost with the disk is known only by its topic. Until it expires, it counts for all
  costs that go or have gone to that topic, and as a standing submission, which it may have been.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.errors import RepeatedDataError
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.statistics.names import normalize_name
from peermean.statistics.repeats.cost_sets import (
    MAX_USE_COUNT,
    RECORD_TYPE,
    SAMPLE_SIZE,
    Comparison,
    CostSetIndex,
    Records,
    create_records,
    merge_records,
)
from peermean.statistics.repeats.exposure_report import CostSetExposure, Exposure, ExposureReport

WINDOW_DAYS = 365
SECONDS_PER_DAY = 86_400
MAX_COST_SET_COUNT = 8192
MAX_RECORD_COUNT = 2**19
MAX_EXCESS_USE_COUNT = 1000
"""A set forgets its oldest contributions beyond the budget plus this."""
MAX_REPORTED_SET_COUNT = 100

_MIN_JOINING_SHARE = 0.8
_MAX_REPORTED_TOPIC_COUNT = 4
_SET_PREFIX = f"{LOCK_PREFIX}exposure/set/"
_LOST_PREFIX = f"{LOCK_PREFIX}exposure/lost/"
_REVISION_KEY = f"{LOCK_PREFIX}exposure/revision"


class StandingRequest(NamedTuple):
    summary: bytes
    """It covers every approved lane, so that no check depends on which of them the organizer has kept."""
    max_repeats: int | None
    is_pass_answer: bool = False
    """Whether the input answers a later pass. `summary` is then that of the first pass."""


class _Use(msgspec.Struct, array_like=True, frozen=True, gc=False):
    day: int
    is_standing: bool
    topic: str
    anchor_id: int = 0


class Charge(msgspec.Struct, array_like=True, frozen=True):
    """Identifies a contribution for its refund."""

    row: int
    set_id: int
    use: _Use


class _CostSet(msgspec.Struct, array_like=True):
    set_id: int
    priority: int
    """The priority of the set that it evicted, plus its number of contributions."""
    encoded_records: bytes = b""
    lane_count: int = 0
    """Of the latest contribution. A set with fewer records is a sample."""
    charged_revision: int = 0
    uses: list[_Use] = []
    """An anchor has only the latest, with which it expires."""
    parent: tuple[int, int] | None = None
    """For an anchor, the row and ID of its set."""
    is_anchored: bool = False
    """Whether the contributions have anchors. Otherwise the records stand for all of them."""
    expired_uses: list[_Use] = []
    """They count again if the clock was wrong."""
    anchor_id: int = 0
    """For an anchor, the `anchor_id` of its contributions. It is unique within a set."""

    @property
    def records(self) -> Records:
        return np.frombuffer(self.encoded_records, RECORD_TYPE)


class Assessment(NamedTuple):
    """A submission's exposure before it is charged. It is valid until the ledger changes."""

    topic: str
    records: Records
    used_count: int
    standing_count: int
    row: int | None
    """The set that the submission joins."""
    anchor_row: int | None
    """The anchor of that set that equals the submission."""


_cost_set_decoder = msgspec.msgpack.Decoder(_CostSet)


class ExposureLedger:
    def __init__(self, host: Host, budget: int) -> None:
        self._host = host
        self._budget = budget
        self._revision = -1
        """All roster versions share the stored sets, so each reloads its index after another's change."""
        self._index_day = 0
        """The day on which the index was last used. It omits sets that had expired by then."""

    def assess_submission(self, topic: str, summary: bytes, replaced: Charge | None) -> Assessment:
        """`replaced` is the charge of the submission that this one corrects, which does not count."""
        return self._assess_records(topic, create_records(summary), replaced)

    def _assess_records(self, topic: str, records: Records, replaced: Charge | None) -> Assessment:
        self._load_index()
        comparison = self._index.compare_submission(records)
        rows, positions = np.unique(comparison.rows, return_inverse=True)
        set_counts, anchor_counts = np.zeros((2, 2, len(rows)))
        sampled_counts = np.zeros((2, 1))
        joined_row, anchor_rows, topic_rows = None, dict[int | None, int](), defaultdict(list)

        @cache
        def read_parent(row: int) -> tuple[_CostSet, dict[int, list[_Use]], list[str]]:
            cost_set, uses_by_anchor = self._read_set(row, replaced), defaultdict(list)
            for use in cost_set.uses:
                uses_by_anchor[use.anchor_id].append(use)
            return cost_set, uses_by_anchor, self._list_lost_keys(cost_set)

        for position, row in enumerate(rows.tolist()):
            matched = self._read_set(row)
            set_row, set_id = matched.parent or (row, matched.set_id)
            cost_set, uses_by_anchor, lost_keys = read_parent(set_row)
            if cost_set.set_id != set_id:
                continue
            for lost_key in lost_keys if matched.uses else ():
                topic_rows[lost_key].append(row)
            lanes_per_record = max(1, matched.lane_count / self._index.sizes.item(row))
            shared_count = comparison.shared_counts.get(row, 0) * lanes_per_record
            has_same_lanes = shared_count >= _MIN_JOINING_SHARE * max(matched.lane_count, len(records))
            if not matched.parent:
                set_counts[:, position] = _count_uses(cost_set.uses)
                joined_row = row if has_same_lanes else joined_row
            elif matched.anchor_id and _equals_records(matched, records):  # Anchor 0 has fixed lane counts.
                anchor_rows[set_row] = row
            if matched.parent or not matched.is_anchored:
                counts = _count_uses(uses_by_anchor[matched.anchor_id])
                if has_same_lanes and lanes_per_record > 1:  # Samples differ, so they add up on no lane.
                    sampled_counts[:, 0] += counts
                else:
                    anchor_counts[:, position] = counts
        lost_counts = np.full(max(1, len(records)), len(self._list_lost_days(_get_lost_key(topic))))
        for lost_key in topic_rows.keys() - {_get_lost_key(topic)}:
            lane_indexes = comparison.lane_indexes[np.isin(comparison.rows, topic_rows[lost_key])]
            lost_counts[lane_indexes] += len(self._list_lost_days(lost_key))
        max_counts = np.where(comparison.use_counts < MAX_USE_COUNT, comparison.use_counts, np.inf)
        set_sums, anchor_sums = (
            _sum_by_lane(comparison, np.minimum(item[:, positions], max_counts), positions, len(lost_counts))
            for item in (set_counts, anchor_counts)
        )
        lane_counts = np.maximum(set_sums, anchor_sums + sampled_counts)
        used_count, standing_count = map(int, (lane_counts + lost_counts).max(axis=1))
        return Assessment(topic, records, used_count, standing_count, joined_row, anchor_rows.get(joined_row))

    def check_budget(self, assessment: Assessment, standing: StandingRequest | None) -> None:
        if assessment.used_count >= self._budget:
            raise RepeatedDataError(
                f"nearly the same costs have gone to {assessment.used_count} sessions in the last "
                f"{WINDOW_DAYS} days, and the policy's exposure_budget is {self._budget}. More results can "
                "reveal your lanes and costs; pass allow_repeat to submit anyway"
            )
        if standing and assessment.standing_count >= (standing.max_repeats or self._budget // 2):
            raise RepeatedDataError(
                f"standing submissions have sent nearly the same costs to {assessment.standing_count} "
                f"sessions in the last {WINDOW_DAYS} days; if you expect more, raise the rule's max_repeats"
            )

    def describe_exposure(self, used_count: int) -> Exposure:
        return Exposure(self._budget, used_count, max(0, self._budget - used_count))

    def charge_submission(self, assessment: Assessment, is_standing: bool) -> Charge | None:
        """A submission without lanes is free, so that it cannot evict a set."""
        records, row = assessment.records, assessment.row
        if not len(records):
            return None
        use = _Use(self._get_day(), is_standing, assessment.topic)
        if row is None:
            row, priority = self._select_evicted_row()
            cost_set = _CostSet(self._revision, priority, records.tobytes())
        else:
            cost_set = self._read_set(row)
            if cost_set.is_anchored or (cost_set.uses and not _equals_records(cost_set, records)):
                use = self._anchor_use(row, cost_set, assessment, use)
            is_sampled = len(cost_set.records) < cost_set.lane_count
            cost_set.encoded_records = merge_records(records, cost_set.records, is_sampled)
        cost_set.lane_count = len(records)
        cost_set.priority += 1
        cost_set.charged_revision = self._revision
        cost_set.uses = [*cost_set.uses, use][-self._budget - MAX_EXCESS_USE_COUNT :]
        self._write_set(row, cost_set)
        self._sample_oldest_sets()
        return Charge(row, cost_set.set_id, use)

    def refund_charge(self, charge: Charge | None) -> None:
        if charge is not None:
            self._load_index()
            self._write_set(charge.row, self._read_set(charge.row, charge))

    def record_lost_contribution(self, topic: str, closes_at: float | None) -> None:
        if self._is_in_window(closes_at):
            lost_count = min(len(self._list_lost_days(key := _get_lost_key(topic))) + 1, self._budget)
            self._host.write(key, encode((lost_count, self._get_day())))

    def refund_lost_contribution(self, topic: str, closes_at: float | None) -> None:
        """Undo `record_lost_contribution`. A count that has reached its cap may stand for more, and stays."""
        lost_count = len(self._list_lost_days(key := _get_lost_key(topic)))
        if self._is_in_window(closes_at) and 0 < lost_count < self._budget:
            self._host.write(key, encode((lost_count - 1, self._get_day())))

    def build_report(self) -> ExposureReport:
        cost_sets = [cost_set for _, cost_set in self._read_sets() if cost_set.uses and not cost_set.parent]
        cost_sets.sort(key=lambda cost_set: -len(self._list_use_days(cost_set)))
        exposures = map(self._describe_set, cost_sets[:MAX_REPORTED_SET_COUNT])
        return ExposureReport(self._budget, sorted(exposures, key=lambda exposure: -exposure.used_count))

    def _select_evicted_row(self, kept_row: int | None = None) -> tuple[int, int]:
        """Return the row for a new set or anchor, and the priority of what it evicts."""
        priorities = self._priorities * (self._last_days > self._get_day() - WINDOW_DAYS)
        if kept_row is not None:
            priorities[kept_row] = priorities.max() + 1
        # An unused row goes before an expired set, whose expiry may be the clock's error.
        row = int(np.where(priorities, priorities + self._last_days.max(), self._last_days).argmin())
        return row, priorities.item(row)

    def _anchor_use(self, row: int, cost_set: _CostSet, assessment: Assessment, use: _Use) -> _Use:
        """Return `use` with the ID of an anchor that equals the submission."""
        if not cost_set.is_anchored:
            self._add_anchor(row, cost_set, use)
            cost_set.is_anchored = True
        if assessment.anchor_row is None:
            records = assessment.records.copy()
            records["use_count"] = MAX_USE_COUNT
            anchor = _CostSet(
                cost_set.set_id, 0, records.tobytes(), len(records), uses=[use], anchor_id=self._revision
            )
            self._add_anchor(row, anchor, use)
        else:
            anchor = self._read_set(assessment.anchor_row)
            anchor.uses, anchor.expired_uses, anchor.priority = [use], [], anchor.priority + 1
            self._write_set(assessment.anchor_row, anchor)
        return msgspec.structs.replace(use, anchor_id=anchor.anchor_id)

    def _add_anchor(self, set_row: int, source: _CostSet, use: _Use) -> None:
        """Store the records of `source` as an anchor that expires with `use`."""
        row, priority = self._select_evicted_row(set_row)
        anchor = _CostSet(
            self._revision, priority + len(source.uses), source.encoded_records, source.lane_count
        )
        anchor.uses, anchor.parent, anchor.anchor_id = [use], (set_row, source.set_id), source.anchor_id
        self._write_set(row, anchor)

    def _list_use_days(self, cost_set: _CostSet) -> list[int]:
        days = [use.day for use in cost_set.uses]
        for lost_key in self._list_lost_keys(cost_set):
            days += self._list_lost_days(lost_key)
        return days

    def _describe_set(self, cost_set: _CostSet) -> CostSetExposure:
        """The count includes the other sets that a submission of the same costs would repeat."""
        days = self._list_use_days(cost_set)
        topics = list(dict.fromkeys(use.topic for use in reversed(cost_set.uses)))
        latest_records = cost_set.records[: cost_set.lane_count].copy()
        used_count = max(len(days), self._assess_records(topics[0], latest_records, None).used_count)
        return CostSetExposure(
            **msgspec.structs.asdict(self.describe_exposure(used_count)),
            topics=topics[:_MAX_REPORTED_TOPIC_COUNT],
            lane_count=cost_set.lane_count,
            renews_at=(min(days) + WINDOW_DAYS) * SECONDS_PER_DAY,
        )

    def _sample_oldest_sets(self) -> None:
        while self._index.sizes.sum() > MAX_RECORD_COUNT:
            rows = np.flatnonzero(self._index.sizes > SAMPLE_SIZE)
            cost_set = self._read_set(row := int(rows[self._charged_revisions[rows].argmin()]))
            cost_set.encoded_records = cost_set.records[:SAMPLE_SIZE].tobytes()
            self._write_set(row, cost_set)

    def _load_index(self) -> None:
        revision = int(self._host.read(_REVISION_KEY) or 0)
        if revision != self._revision or self._get_day() < self._index_day:
            self._revision = -1  # A failed read must not leave a partial index.
            self._index = CostSetIndex(MAX_COST_SET_COUNT)
            self._priorities, self._last_days, self._charged_revisions = np.zeros(
                (3, MAX_COST_SET_COUNT), int
            )
            for row, cost_set in self._read_sets():
                self._index_set(row, cost_set)
            self._revision = revision
        self._index_day = self._get_day()

    def _index_set(self, row: int, cost_set: _CostSet) -> None:
        use_count = 0 if cost_set.parent else len(cost_set.uses)
        self._index.set_records(row, cost_set.encoded_records if cost_set.uses else b"", use_count)
        self._priorities[row], self._charged_revisions[row] = cost_set.priority, cost_set.charged_revision
        uses = cost_set.uses or cost_set.expired_uses
        self._last_days[row] = uses[-1].day if uses else 0

    def _read_sets(self) -> Iterator[tuple[int, _CostSet]]:
        rows = sorted(int(key.removeprefix(_SET_PREFIX)) for key in self._host.list_keys(_SET_PREFIX))
        return ((row, self._read_set(row)) for row in rows)

    def _read_set(self, row: int, refunded: Charge | None = None) -> _CostSet:
        """Return the set without `refunded` and without expired contributions. A damaged one is empty."""
        stored = self._host.read(f"{_SET_PREFIX}{row}")
        cost_set = _cost_set_decoder.decode(stored) if stored else _CostSet(set_id=-1, priority=0)
        uses = cost_set.expired_uses + cost_set.uses
        if refunded and (refunded.row, refunded.set_id) == (row, cost_set.set_id):
            with suppress(ValueError):
                uses.remove(refunded.use)
        last_expired_day = self._get_day() - WINDOW_DAYS
        cost_set.uses = [use for use in uses if use.day > last_expired_day]
        cost_set.expired_uses = [use for use in uses if use.day <= last_expired_day][-2 * self._budget :]
        return cost_set

    def _write_set(self, row: int, cost_set: _CostSet) -> None:
        self._revision += 1
        self._host.write(_REVISION_KEY, b"%d" % self._revision)
        self._host.write(f"{_SET_PREFIX}{row}", encode(cost_set))
        self._index_set(row, cost_set)

    def _list_lost_keys(self, cost_set: _CostSet) -> list[str]:
        """Return the keys of the set's topics that have lost contributions."""
        return list(filter(self._host.read, set(map(_get_lost_key, {use.topic for use in cost_set.uses}))))

    def _list_lost_days(self, lost_key: str) -> list[int]:
        """Date the unexpired lost contributions evenly over the window before their recovery."""
        if (stored := self._host.read(lost_key)) is None:
            return []
        lost_count, recovery_day = msgspec.msgpack.decode(stored, type=tuple[int, int])
        days = (recovery_day - index * WINDOW_DAYS // lost_count for index in range(lost_count))
        last_expired_day = self._get_day() - WINDOW_DAYS
        return [day for day in days if day > last_expired_day]

    def _is_in_window(self, closes_at: float | None) -> bool:
        return closes_at is None or closes_at > (self._get_day() - WINDOW_DAYS) * SECONDS_PER_DAY

    def _get_day(self) -> int:
        return int(self._host.get_unix_seconds() // SECONDS_PER_DAY)


def _count_uses(uses: list[_Use]) -> tuple[int, int]:
    """Return the numbers of all `uses` and of the standing ones."""
    return len(uses), sum(use.is_standing for use in uses)


def _sum_by_lane(
    comparison: Comparison, counts: np.ndarray, groups: np.ndarray, lane_count: int
) -> np.ndarray:
    """Add up each row of `counts` by lane, once per group. Both have a column per item of `comparison`."""
    order = counts[0].argsort(kind="stable")  # The lowest count of a group is limited to the lane's own.
    items = order[np.unique((groups * lane_count + comparison.lane_indexes)[order], return_index=True)[1]]
    return np.array([np.bincount(comparison.lane_indexes[items], row[items], lane_count) for row in counts])


def _equals_records(cost_set: _CostSet, records: Records) -> bool:
    """Whether the latest contribution of `cost_set`, or its sample, has the lanes and costs of `records`."""
    latest = cost_set.records[: cost_set.lane_count]
    return cost_set.lane_count == len(records) and all(
        np.array_equal(latest[name], records[name][: len(latest)]) for name in ("lane_key", "cost")
    )


def _get_lost_key(topic: str) -> str:
    return _LOST_PREFIX + compute_digest("topic", normalize_name(topic))[:16].hex()
