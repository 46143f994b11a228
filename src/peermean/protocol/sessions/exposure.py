"""The exposure budget: how often a member has contributed nearly equal costs in the last 365 days.

Many results over the same costs average out the fresh noise, and show who serves a lane. The ledger groups
the contributions to protected sessions into cost sets, whatever their topic (journal/exposure-budget.md).

- A contribution joins a matching set with about the same lanes, whose costs then follow it, so a slow drift
  earns no new budget. Otherwise it starts a set.
- A submission's exposure is the sum over all matching sets, each weighted by the share of the submission's
  lanes that it covers.
- Standing submissions may use only half of the budget, unless their owner allows more.
- Beyond MAX_COST_SET_COUNT sets, the least frequently used one is evicted, with dynamic aging.
- A contribution that was lost with the disk is known only by its topic, and is charged to that topic's next.
  It counts as a standing submission, which it may have been.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.errors import RepeatedDataError
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.statistics.cost_samples import CostTable, SampleIndex
from peermean.statistics.exposure_report import CostSetExposure, Exposure, ExposureReport
from peermean.statistics.names import normalize_name

WINDOW_DAYS = 365
SECONDS_PER_DAY = 86_400
MAX_COST_SET_COUNT = 8192
MAX_REPORTED_SET_COUNT = 100

_MIN_JOINING_SHARE = 0.8
_MAX_TOPIC_COUNT = 4
_SET_PREFIX = f"{LOCK_PREFIX}exposure/set/"
_LOST_PREFIX = f"{LOCK_PREFIX}exposure/lost/"
_REVISION_KEY = f"{LOCK_PREFIX}exposure/revision"


class StandingRequest(NamedTuple):
    summary: bytes
    """It covers every approved lane, so that no check depends on which of them the organizer has kept."""
    max_repeats: int | None


class Charge(msgspec.Struct, array_like=True, frozen=True):
    """Identifies a contribution for its refund."""

    row: int
    set_id: int
    day: int
    is_standing: bool


class _CostSet(msgspec.Struct, array_like=True):
    set_id: int
    sample: bytes
    lane_count: int
    priority: int
    """The priority of the set that it evicted, plus its number of contributions."""
    topics: list[str] = []
    daily_counts: dict[int, int] = {}
    standing_daily_counts: dict[int, int] = {}


class Assessment(NamedTuple):
    """A submission's exposure before it is charged. It is valid until the ledger changes."""

    topic: str
    table: CostTable
    used_count: int
    standing_count: int
    row: int | None
    """The set that the submission joins."""


_cost_set_decoder = msgspec.msgpack.Decoder(_CostSet)


class ExposureLedger:
    def __init__(self, host: Host, budget: int) -> None:
        self._host = host
        self._budget = budget
        self._revision = -1
        """All roster versions share the stored sets, so each reloads its index after another's change."""

    def assess_submission(self, topic: str, summary: bytes, replaced: Charge | None) -> Assessment:
        """`replaced` is the charge of the submission that this one corrects, which does not count."""
        self._load_index()
        table = CostTable(summary)
        used_count = standing_count = float(len(self._list_lost_days(topic)))
        joined_row = None
        for row, served_share in self._index.find_matches(table):
            cost_set = self._read_set(row, replaced)
            assert cost_set is not None
            covered_share = min(1.0, served_share * cost_set.lane_count / table.lane_count)
            if min(served_share, covered_share) >= _MIN_JOINING_SHARE:
                covered_share, joined_row = 1.0, row
            used_count += covered_share * sum(cost_set.daily_counts.values())
            standing_count += covered_share * sum(cost_set.standing_daily_counts.values())
        return Assessment(topic, table, round(used_count), round(standing_count), joined_row)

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

    def charge_submission(self, assessment: Assessment, is_standing: bool) -> Charge:
        topic, table, row, today = assessment.topic, assessment.table, assessment.row, self._get_day()
        cost_set = None if row is None else self._read_set(row)
        if row is None or cost_set is None:
            row, priority = self._select_evicted_row(today)
            cost_set = _CostSet(self._revision, table.create_sample(), table.lane_count, priority)
        cost_set.sample = table.update_sample(cost_set.sample)
        cost_set.priority += 1
        cost_set.topics = list(dict.fromkeys([topic, *cost_set.topics]))[:_MAX_TOPIC_COUNT]
        _add_count(cost_set.daily_counts, today, 1)
        _add_count(cost_set.standing_daily_counts, today, int(is_standing))
        if lost_days := self._list_lost_days(topic):
            for day in lost_days:
                _add_count(cost_set.daily_counts, day, 1)
                _add_count(cost_set.standing_daily_counts, day, 1)
            self._host.delete_prefix(_get_lost_key(topic))
        self._write_set(row, cost_set)
        return Charge(row, cost_set.set_id, today, is_standing)

    def refund_charge(self, charge: Charge | None) -> None:
        if charge is None:
            return
        self._load_index()
        if (cost_set := self._read_set(charge.row, charge)) is not None:
            self._write_set(charge.row, cost_set)

    def record_lost_contribution(self, topic: str, closes_at: float | None) -> None:
        if closes_at is None or closes_at > (self._get_day() - WINDOW_DAYS) * SECONDS_PER_DAY:
            lost_count = min(len(self._list_lost_days(topic)) + 1, self._budget)
            self._host.write(_get_lost_key(topic), encode((lost_count, self._get_day())))

    def build_report(self) -> ExposureReport:
        exposures = [
            CostSetExposure(
                **msgspec.structs.asdict(self.describe_exposure(sum(cost_set.daily_counts.values()))),
                topics=cost_set.topics,
                lane_count=cost_set.lane_count,
                renews_at=(min(cost_set.daily_counts) + WINDOW_DAYS) * SECONDS_PER_DAY,
            )
            for _, cost_set in self._read_sets()
            if cost_set.daily_counts
        ]
        exposures.sort(key=lambda exposure: -exposure.used_count)
        return ExposureReport(self._budget, exposures[:MAX_REPORTED_SET_COUNT])

    def _select_evicted_row(self, today: int) -> tuple[int, int]:
        """Return the row with the lowest priority, which is 0 without current contributions."""
        priorities = self._priorities * (self._last_days > today - WINDOW_DAYS)
        row = int(priorities.argmin())
        return row, priorities.item(row)

    def _load_index(self) -> None:
        revision = int(self._host.read(_REVISION_KEY) or 0)
        if revision != self._revision:
            self._revision = revision
            self._index = SampleIndex(MAX_COST_SET_COUNT)
            self._priorities = np.zeros(MAX_COST_SET_COUNT, np.int32)
            self._last_days = np.zeros(MAX_COST_SET_COUNT, np.int32)
            for row, cost_set in self._read_sets():
                self._index_set(row, cost_set)

    def _index_set(self, row: int, cost_set: _CostSet) -> None:
        self._index.set_sample(row, cost_set.sample)
        self._priorities[row] = cost_set.priority
        self._last_days[row] = max(cost_set.daily_counts, default=0)

    def _read_sets(self) -> list[tuple[int, _CostSet]]:
        rows = (int(key.removeprefix(_SET_PREFIX)) for key in self._host.list_keys(_SET_PREFIX))
        return [(row, cost_set) for row in rows if (cost_set := self._read_set(row))]

    def _read_set(self, row: int, refunded: Charge | None = None) -> _CostSet | None:
        """Return the set without `refunded` and without expired contributions."""
        stored = self._host.read(f"{_SET_PREFIX}{row}")
        if stored is None:
            return None
        cost_set = _cost_set_decoder.decode(stored)
        if refunded is not None and (refunded.row, refunded.set_id) == (row, cost_set.set_id):
            _add_count(cost_set.daily_counts, refunded.day, -1)
            _add_count(cost_set.standing_daily_counts, refunded.day, -refunded.is_standing)
        last_expired_day = self._get_day() - WINDOW_DAYS
        for counts in (cost_set.daily_counts, cost_set.standing_daily_counts):
            for day in [day for day in counts if day <= last_expired_day]:
                del counts[day]
        return cost_set

    def _write_set(self, row: int, cost_set: _CostSet) -> None:
        self._revision += 1
        self._host.write(_REVISION_KEY, b"%d" % self._revision)
        self._host.write(f"{_SET_PREFIX}{row}", encode(cost_set))
        self._index_set(row, cost_set)

    def _list_lost_days(self, topic: str) -> list[int]:
        """Date the unexpired lost contributions evenly over the window before their recovery."""
        if (stored := self._host.read(_get_lost_key(topic))) is None:
            return []
        lost_count, recovery_day = msgspec.msgpack.decode(stored, type=tuple[int, int])
        days = (recovery_day - index * WINDOW_DAYS // lost_count for index in range(lost_count))
        return [day for day in days if day > self._get_day() - WINDOW_DAYS]

    def _get_day(self) -> int:
        return int(self._host.get_unix_seconds() // SECONDS_PER_DAY)


def _add_count(daily_counts: dict[int, int], day: int, change: int) -> None:
    if (count := daily_counts.pop(day, 0) + change) > 0:
        daily_counts[day] = count


def _get_lost_key(topic: str) -> str:
    return _LOST_PREFIX + compute_digest("topic", normalize_name(topic))[:16].hex()
