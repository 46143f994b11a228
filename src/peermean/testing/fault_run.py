"""One seeded run: concurrent sessions under random faults and cheaters, checked against the promises.

Transient faults and incidents hit any number of members. The seed selects a workload, and one of `SCENARIOS`:

- `coalition`: cheaters and members that damage their disks or depart are together at most F per neighborhood.
- `cheaters`: a maximal such set cheats, in half of the runs with one strategy.
- `quarter`: a random quarter departs. Nobody restarts, because a disk check needs 6 of 8 neighbors.
  If the quarter departs before the first disk checks, these can stall the run for the same reason
  (journal/bugs/joint-start-absence.md). The quarter then returns, and `STALLED_START_COUNTER` counts the run.

Once the faults have stopped, every remaining honest member must get every outcome.
"""

import contextlib
import hashlib
import random
import struct
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION, OLDEST_PROTOCOL_VERSION
from peermean.membership.roster import Roster
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters import (
    ATTACK_COUNTER,
    COORDINATOR_STRATEGIES,
    ORGANIZER_STRATEGIES,
    STRATEGIES,
)
from peermean.testing.engine_adapter import (
    get_slot_leader,
    has_unverified_disk,
    lacks_witnesses,
    use_large_alliance_paths,
)
from peermean.testing.fault_injector import FaultInjector, list_record_kinds
from peermean.testing.fault_schedule import (
    DISK_FAULT_KINDS,
    Fault,
    add_departure,
    draw_log_uniform,
    plan_faults,
    plan_incident,
    plan_read_errors,
)
from peermean.testing.history import Violation
from peermean.testing.period_workload import PeriodWorkload
from peermean.testing.placement import place_cheaters
from peermean.testing.recorded_network import RecordedNetwork
from peermean.testing.request_workload import RequestWorkload
from peermean.testing.resources import Resources
from peermean.testing.simulator import create_members
from peermean.testing.workload import POLL_SECONDS, Workload

MEMBER_COUNTS = (9, 9, 9, 10, 10, 10, 11, 12, 12, 12, 14, 16, 16, 20)
WORKLOADS: tuple[type[Workload], ...] = (RequestWorkload, PeriodWorkload)
SCENARIOS = ("coalition", "cheaters", "coalition", "quarter", "coalition")
DEGREE = 8
ROSTER_COUNT = 4
MESSAGE_DELAYS_SECONDS = (0.001, 0.005, 0.005, 0.04)
CLOSE_RANGE_SECONDS = (2.0, 8.0)
MIN_OUTBOUND_ONLY_MEMBER_COUNT = 16
RESTARTING_FAULT_KINDS = ("crash", "crash in commit", "restart after commit")
DEPARTURE_PROBABILITY = 0.3
PROGRESS_TIMEOUT_SECONDS = 300.0
ABSENCE_SECONDS = 20.0
STALLED_START_COUNTER = "runs that stalled in a joint start"
_FRAME_HEADER = struct.Struct("<dHH")


@dataclass(frozen=True)
class RunOptions:
    member_count: int | None = None
    """By default, the seed selects one of `MEMBER_COUNTS`."""
    session_fields: dict[str, Any] = field(default_factory=dict)
    """Added to each session's document, for example further statistics. They select `PeriodWorkload`."""
    excess_disk_count: int = 0
    """This many further members lose their disk, regardless of F. Progress is then not required."""
    absent_share: float = 0.0
    """This share of the members also pauses before the first close, for `ABSENCE_SECONDS`."""
    organizer_count: int = 3
    """Of several, the last can cheat."""
    max_incident_count: int = 3
    large_alliance_share: float = 0.5
    """In this share of the runs, the size thresholds are so low that the code for large alliances runs."""
    read_fault_count: int = 0
    """The number of further faults, during each of which a share of some members' reads fails."""
    strategies: tuple[str, ...] = STRATEGIES
    """Those of the cheaters that are neither organizers nor placed as coordinators."""
    protocol_version: int | None = None
    """By default, every third seed of a `FaultRun` has the oldest, and so has every `RecoveryRun`."""
    activation_share: float = 0.0
    """This share of the `RecoveryRun`s has an activation of the newest protocol version among its steps."""


DEFAULT_OPTIONS = RunOptions()


@dataclass(frozen=True)
class RunReport:
    seed: int
    violations: list[Violation]
    counters: Counter[str]
    recovery_seconds: float
    """The virtual time from the end of the last fault until every honest member had every answer."""
    trace_digest: str


class FaultRun:
    def __init__(self, seed: int, options: RunOptions = DEFAULT_OPTIONS) -> None:
        generator = self._generator = random.Random(f"fault run {seed}")
        self.seed, self._options = seed, options
        self.scenario = SCENARIOS[seed % len(SCENARIOS)]
        workload_class = PeriodWorkload if options.session_fields else WORKLOADS[seed % len(WORKLOADS)]
        member_count, roster_seed = (
            options.member_count or generator.choice(MEMBER_COUNTS),
            generator.randrange(ROSTER_COUNT),
        )
        may_be_outbound_only = member_count >= MIN_OUTBOUND_ONLY_MEMBER_COUNT and self.scenario != "quarter"
        outbound_only_share = generator.choice((0.0, 0.25)) if may_be_outbound_only else 0.0
        _, roster = create_members(
            member_count,
            DEGREE,
            roster_seed,
            options.organizer_count,
            round(outbound_only_share * member_count),
        )
        self.strategies: dict[int, str] = {}
        self._damaged_members: list[int] = []
        if self.scenario != "quarter":
            self._place_coalition(
                roster,
                [item for item in options.strategies if item not in workload_class.excluded_strategies],
            )
        self.network = RecordedNetwork(
            member_count,
            seed,
            strategies=self.strategies,
            organizer_count=options.organizer_count,
            roster_seed=roster_seed,
            max_delay_seconds=generator.choice(MESSAGE_DELAYS_SECONDS),
            resources=Resources(outbound_only_share=outbound_only_share),
            protocol_version=options.protocol_version
            or (NEWEST_PROTOCOL_VERSION if seed % 3 else OLDEST_PROTOCOL_VERSION),
        )
        self.simulation, self.history = self.network.simulation, self.network.history
        self.history.checks_observations = not options.excess_disk_count
        self.injector = FaultInjector(self.simulation, self.history)
        self._trace = hashlib.sha256()
        self.simulation.frame_listeners.append(self._hash_frame)
        self._unverified_engines: set[Engine] = set()
        if options.excess_disk_count:
            self.simulation.engine_listeners.append(self._record_unverified_disk)
        common_seconds = draw_log_uniform(generator, *CLOSE_RANGE_SECONDS)
        self._close_times = [
            generator.choice((common_seconds, draw_log_uniform(generator, *CLOSE_RANGE_SECONDS)))
            for _ in range(generator.choice((1, 2, 2, 3, 4)))
        ]
        self.workload = workload_class(self.network, generator, options.session_fields)
        self.injector.fault_listeners.append(self.workload.handle_fault)

    def run(self) -> RunReport:
        record_kinds = list_record_kinds()
        has_large_alliance_paths = self._generator.random() < self._options.large_alliance_share
        with use_large_alliance_paths() if has_large_alliance_paths else contextlib.nullcontext():
            self.workload.prepare_network(PROGRESS_TIMEOUT_SECONDS)
            self._schedule_faults(record_kinds)
            self.workload.start_sessions(self._close_times)
            self._wait_for_recovery()
            if has_stalled_start := self._has_stalled_start():
                self.injector.restart_departed_members()
                self._wait_for_recovery()
        violations = self.network.find_violations(self._list_remaining_members())
        if self._is_announcement_pending():
            violations.append(Violation("progress", "", "an organizer did not accept an announcement"))
        counters = self._count_events()
        counters[STALLED_START_COUNTER] = int(has_stalled_start)
        if self._options.excess_disk_count:
            counters["runs without progress"] = int(not self._is_finished())
            violations = [violation for violation in violations if violation.check != "progress"]
        recovery_seconds = self.simulation.now_seconds - self.injector.end_seconds
        return RunReport(self.seed, violations, counters, recovery_seconds, self._trace.hexdigest())

    def _place_coalition(self, roster: Roster, strategies: list[str]) -> None:
        """Prefer an organizer and an early slot's coordinator, which a random placement would rarely have."""
        generator = self._generator
        if len(roster.organizers) > 1 and generator.random() < 0.4:
            self.strategies[max(roster.organizers)] = generator.choice(ORGANIZER_STRATEGIES)
        leader = get_slot_leader(roster, generator.randrange(4), MANIFEST_ROLE)
        if leader not in roster.organizers and generator.random() < 0.3:
            self.strategies[leader] = generator.choice(COORDINATOR_STRATEGIES)
        is_cheating_only = self.scenario == "cheaters"
        if is_cheating_only and generator.random() < 0.5:
            strategies = [generator.choice(strategies)]
        excluded = roster.organizers if is_cheating_only else ()
        members = place_cheaters(roster.neighbors, None, self.seed, excluded, required=[*self.strategies])
        for member in sorted(set(members) - self.strategies.keys()):
            draw = generator.random()
            if (is_cheating_only or draw < 0.35) and member not in roster.organizers:
                self.strategies[member] = generator.choice(strategies)
            elif draw < 0.9:
                self._damaged_members.append(member)

    def _schedule_faults(self, record_kinds: tuple[str, ...]) -> None:
        generator, roster, options = self._generator, self.network.roster, self._options
        # Honest organizers stay, because their sessions could otherwise remain open.
        departing_members = sorted({*self.strategies, *set(self._damaged_members) - roster.organizers})
        damaged = self._damaged_members + generator.sample(
            self.history.honest_members, options.excess_disk_count
        )
        faults = plan_faults(generator, roster.member_count, damaged, self._draw_fault_start)
        incidents = [
            plan_incident(generator, roster.member_count, damaged, record_kinds)
            for _ in range(generator.randint(0, options.max_incident_count))
        ]
        if incidents:  # Many independent faults would end most sessions before any incident.
            faults = [fault for fault in faults if generator.random() < 0.5]
        faults = self._adapt_faults(faults)
        incidents = [replace(item, faults=tuple(self._adapt_faults(item.faults))) for item in incidents]
        if self.scenario == "quarter":
            candidates = sorted(set(self.network.members) - roster.organizers)
            quarter = tuple(generator.sample(candidates, roster.member_count // 4))
            faults.append(Fault("departure", quarter, self._draw_fault_start(), 0.0))
        else:
            if incidents and departing_members and generator.random() < DEPARTURE_PROBABILITY:
                incidents[0] = add_departure(generator, incidents[0], departing_members)
            for _ in range(options.read_fault_count):
                faults.append(plan_read_errors(generator, roster.member_count, self._draw_fault_start()))
        if absent_count := round(options.absent_share * roster.member_count):
            absent_members = tuple(generator.sample(range(1, roster.member_count), absent_count))
            start_seconds = generator.uniform(0.0, min(self._close_times))
            faults.append(Fault("pause", absent_members, start_seconds, ABSENCE_SECONDS))
        for fault in faults:
            self.injector.schedule_fault(fault)
        start_seconds = generator.choice((0.2, min(self._close_times)))
        self.simulation.call_later(start_seconds, partial(self.injector.pending_incidents.extend, incidents))

    def _adapt_faults(self, faults: Iterable[Fault]) -> list[Fault]:
        """Remove the restarts that the scenario excludes, and turn some lost disks into damaged ones."""
        return [
            replace(fault, kind="damaged values")
            if fault.kind in DISK_FAULT_KINDS and self._generator.random() < 0.3
            else fault
            for fault in faults
            if self.scenario != "quarter" or fault.kind not in RESTARTING_FAULT_KINDS
        ]

    def _draw_fault_start(self) -> float:
        """A fault starts during the submissions, between the last requests and the result, or later."""
        generator = self._generator
        close_seconds, draw = generator.choice(self._close_times), generator.random()
        if draw < 0.35:
            return generator.uniform(0.0, close_seconds)
        if draw < 0.85:
            return close_seconds + self.simulation.max_delay_seconds * generator.uniform(-10, 30)
        return close_seconds + draw_log_uniform(generator, 0.05, 4.0)

    def _wait_for_recovery(self) -> None:
        """Run until the faults have ended, and then until the sessions are final or the timeout expires."""
        simulation, injector = self.simulation, self.injector
        injector.end_seconds = max(injector.end_seconds, simulation.now_seconds + max(self._close_times))
        while (quiet_seconds := simulation.now_seconds - injector.end_seconds) < PROGRESS_TIMEOUT_SECONDS:
            self.workload.poll_members()
            if quiet_seconds >= POLL_SECONDS and self._is_finished():
                return
            simulation.run_for(POLL_SECONDS)

    def _has_stalled_start(self) -> bool:
        if self.scenario != "quarter" or self._is_finished():
            return False
        engines = (self.simulation.nodes[member].engine for member in self._list_remaining_members())
        return any(lacks_witnesses(engine, self.injector.departed_members) for engine in engines)

    def _record_unverified_disk(self, engine: Engine) -> None:
        """With more than F lost witnesses, a member cannot check its disk, and treats it as an old one."""
        if has_unverified_disk(engine) and engine not in self._unverified_engines:
            self._unverified_engines.add(engine)
            self.history.record_disk_loss(engine.services.own_index)

    def _list_remaining_members(self) -> list[int]:
        return [item for item in self.history.honest_members if item not in self.injector.departed_members]

    def _is_announcement_pending(self) -> bool:
        return not self.injector.departed_members.issuperset(+self.workload.pending_announcements)

    def _is_finished(self) -> bool:
        history, members = self.history, self._list_remaining_members()
        return not self._is_announcement_pending() and not any(
            history.list_pending_members(session_id, members) for session_id in history.sessions
        )

    def _hash_frame(self, source: int, destination: int, frame: bytes) -> None:
        self._trace.update(_FRAME_HEADER.pack(self.simulation.now_seconds, source, destination) + frame)

    def _count_events(self) -> Counter[str]:
        history, counters = self.history, self.workload.count_events()
        counters.update([f"members: {len(self.network.members):02}", f"scenario: {self.scenario}"])
        counters.update(f"fault: {fault.kind}" for _, fault in self.injector.started_faults)
        counters.update(f"cheater: {strategy}" for strategy in self.strategies.values())
        for session in history.sessions.values():
            counters.update(f"session: {status}" for status, _ in session.answers)
            for result in session.list_results():
                counters.update(f"excluded: {reason}" for reason in result["excluded"].values())
        counters["attacks since the last restart"] = self.network.count_events(ATTACK_COUNTER)
        counters["aborted runs"] = sum(node.abort_count for node in self.simulation.nodes)
        counters["recorded votes"] = self.network.frame_recorder.vote_count
        counters["recorded decisions"] = history.count_decisions()
        return counters
