"""Measures who is counted and how soon answers follow a mass fault, from the faults as they happened."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from benchmarks.fault_load import record
from benchmarks.fault_load.faults import MASS_FAULT_SHARES, Fault
from benchmarks.fault_load.replay import Interval, Replay

RESTART_SECONDS = 3.0
"""A member counts as healthy only if its last fault ended this long before the close."""
_MASS_KINDS = (*MASS_FAULT_SHARES, "partition", "power-loss")


class Partition(NamedTuple):
    start_seconds: float
    end_seconds: float
    hosts: tuple[int, ...]


class Availability:
    """Methods take `intervals`: per session, the times of its close and of its first answer."""

    def __init__(self, replay: Replay, partitions: Collection[Partition]) -> None:
        self._replay = replay
        self.faults = [fault for events in replay.records.values() for fault in self._read_faults(events)]
        for start_seconds, end_seconds, hosts in partitions:
            members = itertools.chain.from_iterable(map(replay.plan.get_indexes, hosts))
            self.faults += [Fault(start_seconds, end_seconds, member, "partition") for member in members]
        self._member_faults: defaultdict[int, list[Fault]] = defaultdict(list)
        for fault in self.faults:
            self._member_faults[fault.member].append(fault)
        self._answer_seconds: defaultdict[str, dict[int, float]] = defaultdict(dict)
        start_unix_seconds = replay.events[0].start_unix_seconds
        for event in replay.events:
            if (
                isinstance(event, record.Status)
                and event.finished_at
                and event.member not in replay.plan.strategies
            ):
                self._answer_seconds[event.session_id].setdefault(
                    event.member, event.finished_at - start_unix_seconds
                )

    def count_inputs(self, intervals: Mapping[str, Interval]) -> dict[str, Any]:
        """Count the acknowledged inputs as [counted, total], by the member's faults during the session.

        The group `mass fault` has the members whose only faults hit many at once.
        """
        history, plan = self._replay.history, self._replay.plan
        groups: defaultdict[str, list[int]] = defaultdict(lambda: [0, 0])
        reasons: Counter[str] = Counter()
        for session_id, (close_seconds, answer_seconds) in intervals.items():
            session = history.sessions[session_id]
            excluded = self._replay.results[session_id]["excluded"]
            for member in history.list_submitters(session):
                faults = self.list_faults(member, close_seconds - RESTART_SECONDS, answer_seconds)
                group, reason = _classify_faults(faults), excluded.get(plan.get_name(member))
                for name in ("all", group):
                    groups[name][0] += reason is None
                    groups[name][1] += 1
                if reason is not None and group != "other fault":
                    reasons[f"{group}: {re.sub(r'member-[0-9]+', 'N', reason)}"] += 1
        return {"inputs": dict(sorted(groups.items())), "exclusion_reasons": reasons}

    def measure_recoveries(self, intervals: Mapping[str, Interval]) -> dict[str, Any]:
        """Time each member's last answer from the first close, and from the end of each mass fault.

        Members with a fault between that time and their last answer are left out.
        """
        last_answers: defaultdict[int, float] = defaultdict(float)
        for session_id in intervals:
            for member, seconds in self._answer_seconds[session_id].items():
                last_answers[member] = max(last_answers[member], seconds)
        first_close = min((start for start, _ in intervals.values()), default=math.inf)
        last_first_answer = max((end for _, end in intervals.values()), default=0.0)
        origins = {"close": first_close} | {
            f"{kind} from {start_seconds} to {end_seconds}": end_seconds
            for kind, start_seconds, end_seconds in self._list_mass_faults()
            if first_close < end_seconds and start_seconds < last_first_answer
        }
        recoveries = {}
        for name, origin_seconds in origins.items():
            delays = [
                seconds - origin_seconds
                for member, seconds in last_answers.items()
                if not self.list_faults(member, origin_seconds, seconds)
            ]
            quantiles = np.quantile(delays or [math.nan], [0.5, 0.99, 1]).round(1).tolist()
            recoveries[name] = {"members": len(delays), "median_p99_max_seconds": quantiles}
        return recoveries

    def _list_mass_faults(self) -> Iterator[tuple[str, float, float]]:
        """Merge the members' overlapping faults of one kind. It ends when 9 of 10 members are back."""
        for kind in _MASS_KINDS:
            groups: list[list[Fault]] = []
            for fault in sorted(fault for fault in self.faults if fault.kind == kind):
                if not groups or fault.start_seconds > max(item.end_seconds for item in groups[-1]):
                    groups.append([])
                groups[-1].append(fault)
            # An earlier fault can postpone a member's part of a scheduled mass fault.
            minimum_count = MASS_FAULT_SHARES.get(kind, 0) * self._replay.plan.node_count / 2
            for group in (group for group in groups if len(group) >= minimum_count):
                ends = sorted(fault.end_seconds for fault in group)
                yield kind, group[0].start_seconds, ends[len(ends) * 9 // 10]

    def list_faults(self, member: int, start_seconds: float, end_seconds: float) -> list[Fault]:
        return [
            fault
            for fault in self._member_faults[member]
            if fault.start_seconds < end_seconds and start_seconds < fault.end_seconds
        ]

    def _read_faults(self, events: list[record.Event]) -> Iterator[Fault]:
        """A record that continues without an `End` shows a power loss of its host."""
        starts: defaultdict[int, list[tuple[float, str]]] = defaultdict(list)
        for previous, event in itertools.pairwise(events):
            if isinstance(event, record.FaultStart):
                starts[event.member].append((event.seconds, event.kind))
            elif isinstance(event, record.FaultEnd):
                for seconds, kind in starts.pop(event.member, ()):
                    yield Fault(seconds, event.seconds, event.member, kind)
            elif isinstance(event, record.Start) and not isinstance(previous, record.End):
                for member in self._replay.plan.get_indexes(event.host_index):
                    starts[member].append((previous.seconds, "power-loss"))


def _classify_faults(faults: list[Fault]) -> str:
    kinds = {fault.kind for fault in faults}
    if not kinds:
        return "healthy"
    if kinds == {"pause-brief"}:
        return "brief pause"
    return "mass fault" if kinds <= {*_MASS_KINDS, "pause-brief"} else "other fault"
