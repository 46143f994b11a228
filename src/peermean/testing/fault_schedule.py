"""Random faults for a simulation. Every fault ends, and only damaged disks have a lasting effect."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from peermean.testing.history import History
from peermean.testing.simulator import Callback, Simulation

DISK_FAULT_KINDS = ("empty disk", "old disk")
TRANSIENT_FAULT_KINDS = (
    "crash",
    "crash in commit",
    "pause",
    "partition",
    "one-way partition",
    "link resets",
    "clock skew",
    "slow disk",
    "slow processor",
)
DURATION_RANGE_SECONDS = (0.005, 8.0)
LONG_DURATION_RANGE_SECONDS = (8.0, 60.0)
LONG_FAULT_PROBABILITY = 0.03
MAX_COMMITS_UNTIL_CRASH = 16
"""More than a member makes in one session, so that every commit is reached."""
MAX_CLOCK_SKEW_SECONDS = 900.0
RESTART_CHECK_SECONDS = 0.05


@dataclass(frozen=True)
class Fault:
    kind: str
    members: tuple[int, ...]
    start_seconds: float
    duration_seconds: float
    snapshot_seconds: float = 0.0
    """For an old disk: when its content was copied."""

    @property
    def end_seconds(self) -> float:
        return self.start_seconds + self.duration_seconds


def draw_log_uniform(generator: random.Random, lower: float, upper: float) -> float:
    return float(lower * (upper / lower) ** generator.random())


def plan_faults(
    generator: random.Random,
    member_count: int,
    damaged_members: Sequence[int],
    draw_start_seconds: Callable[[], float],
) -> list[Fault]:
    """Return transient faults on any number of members, and disk faults on `damaged_members`."""
    faults: list[Fault] = []

    def add_fault(kind: str, members: tuple[int, ...]) -> None:
        snapshot_seconds, start_seconds = draw_start_seconds(), draw_start_seconds()
        if faults and generator.random() < 0.3:  # It interrupts the recovery from another fault.
            start_seconds = generator.choice(faults).end_seconds + draw_log_uniform(generator, 0.002, 1.0)
        is_long = generator.random() < LONG_FAULT_PROBABILITY
        duration_range = LONG_DURATION_RANGE_SECONDS if is_long else DURATION_RANGE_SECONDS
        duration_seconds = draw_log_uniform(generator, *duration_range)
        if snapshot_seconds > start_seconds:
            snapshot_seconds, start_seconds = start_seconds, snapshot_seconds
        faults.append(Fault(kind, members, start_seconds, duration_seconds, snapshot_seconds))

    for _ in range(generator.randint(1, 8)):
        sizes = (1, 1, 2, 3, member_count // 2, generator.randint(1, member_count), member_count)
        members = tuple(sorted(generator.sample(range(member_count), generator.choice(sizes))))
        add_fault(generator.choice(TRANSIENT_FAULT_KINDS), members)
    for member in damaged_members:
        for _ in range(generator.choice((1, 1, 2))):
            add_fault(generator.choice(DISK_FAULT_KINDS), (member,))
    return sorted(faults, key=lambda fault: fault.start_seconds)


class FaultInjector:
    """Each `_apply` method starts a fault, and returns the function that ends it."""

    def __init__(self, simulation: Simulation, history: History) -> None:
        self._simulation = simulation
        self._history = history
        self._snapshots: dict[tuple[Fault, int], dict[str, bytes]] = {}
        self._appliers: dict[str, Callable[[Fault], Callback]] = {
            "crash": self._apply_crash,
            "crash in commit": self._apply_crash_in_commit,
            "pause": self._apply_pause,
            "partition": self._apply_partition,
            "one-way partition": self._apply_partition,
            "link resets": self._apply_link_resets,
            "clock skew": partial(self._apply_setting, "clock_skew_seconds", -MAX_CLOCK_SKEW_SECONDS),
            "slow disk": partial(self._apply_setting, "max_commit_seconds", 0.5),
            "slow processor": partial(self._apply_setting, "max_job_seconds", 0.01),
            "empty disk": self._apply_disk_loss,
            "old disk": self._apply_disk_loss,
        }

    def schedule_fault(self, fault: Fault) -> None:
        simulation = self._simulation

        def start_fault() -> None:
            simulation.call_later(fault.duration_seconds, self._appliers[fault.kind](fault))

        if fault.kind == "old disk":
            delay_seconds = fault.snapshot_seconds - simulation.now_seconds
            simulation.call_later(delay_seconds, partial(self._copy_disks, fault))
        simulation.call_later(fault.start_seconds - simulation.now_seconds, start_fault)

    def _copy_disks(self, fault: Fault) -> None:
        for member in fault.members:
            self._snapshots[fault, member] = dict(self._simulation.nodes[member].disk)

    def _restart_crashed(self, fault: Fault) -> None:
        for member in fault.members:
            if self._simulation.nodes[member].host is None:
                self._simulation.restart(member)

    def _apply_crash(self, fault: Fault) -> Callback:
        for member in fault.members:
            self._simulation.crash(member)
        return partial(self._restart_crashed, fault)

    def _apply_disk_loss(self, fault: Fault) -> Callback:
        for member in fault.members:
            self._simulation.nodes[member].disk = self._snapshots.get((fault, member), {})
            self._history.record_disk_loss(member)
        return self._apply_crash(fault)

    def _apply_crash_in_commit(self, fault: Fault) -> Callback:
        simulation = self._simulation
        nodes = [simulation.nodes[member] for member in fault.members]
        for node in nodes:
            node.commits_until_crash = simulation.random.randint(1, MAX_COMMITS_UNTIL_CRASH)
        for number in range(1, int(fault.duration_seconds / RESTART_CHECK_SECONDS)):
            simulation.call_later(number * RESTART_CHECK_SECONDS, partial(self._restart_crashed, fault))

        def end_fault() -> None:
            for node in nodes:
                node.commits_until_crash = None
            self._restart_crashed(fault)

        return end_fault

    def _apply_pause(self, fault: Fault) -> Callback:
        for member in fault.members:
            self._simulation.pause(member)

        def end_fault() -> None:
            for member in fault.members:
                self._simulation.resume(member)

        return end_fault

    def _apply_partition(self, fault: Fault) -> Callback:
        simulation = self._simulation
        others = [member for member in range(len(simulation.nodes)) if member not in fault.members]
        sources, destinations = simulation.random.sample([list(fault.members), others], 2)
        simulation.partition(sources, destinations, one_way=fault.kind == "one-way partition")
        return simulation.heal

    def _apply_link_resets(self, fault: Fault) -> Callback:
        simulation, generator = self._simulation, self._simulation.random
        for member in fault.members:
            for peer in range(len(simulation.nodes)):
                if peer != member:
                    delay_seconds = fault.duration_seconds * generator.random() ** 3
                    simulation.call_later(delay_seconds, partial(simulation.reset_link, member, peer))
        return lambda: None

    def _apply_setting(self, name: str, limit: float, fault: Fault) -> Callback:
        """Add up to `limit` to the setting `name` of each node. A negative `limit` allows either sign."""
        simulation = self._simulation
        changes = {member: simulation.random.uniform(min(limit, 0), abs(limit)) for member in fault.members}

        def add_changes(sign: int) -> None:
            for member, change in changes.items():
                node = simulation.nodes[member]
                setattr(node, name, round(getattr(node, name) + sign * round(change, 6), 6))

        add_changes(1)
        return partial(add_changes, -1)
