"""Random faults for a simulation. Only damaged disks and departures have a lasting effect.

Independent faults start at random times. The faults of an *incident* start together, when a member first
writes a chosen kind of record. Incidents reach the states between two steps of the protocol, which last for
about a message delay, and combine faults that would hardly ever overlap by chance.
"""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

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
FRAME_SELECTORS = ("types", "instances", "sessions")
INCIDENT_DURATION_RANGE_SECONDS = (0.1, 10.0)
INCIDENT_FAULT_PROBABILITY = 0.7
"""For each frame selector, and for restarts."""


@dataclass(frozen=True)
class Fault:
    kind: str
    members: tuple[int, ...]
    start_seconds: float
    duration_seconds: float
    snapshot_seconds: float = 0.0
    """For an old disk: when its content was copied."""
    target: str = ""
    """For a drop or delay, one of `FRAME_SELECTORS`. For a restart after a commit, a record kind."""

    @property
    def end_seconds(self) -> float:
        return self.start_seconds + self.duration_seconds


@dataclass(frozen=True)
class Incident:
    record_kind: str
    occurrence: int
    """The incident starts when some member has written this many records of `record_kind`."""
    faults: tuple[Fault, ...]
    """Their times count from that write."""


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
        members = _draw_members(generator, member_count)
        add_fault(generator.choice(TRANSIENT_FAULT_KINDS), members)
    for member in damaged_members:
        for _ in range(generator.choice((1, 1, 2))):
            add_fault(generator.choice(DISK_FAULT_KINDS), (member,))
    return sorted(faults, key=lambda fault: fault.start_seconds)


def plan_read_errors(generator: random.Random, member_count: int, start_seconds: float) -> Fault:
    duration_seconds = draw_log_uniform(generator, *DURATION_RANGE_SECONDS)
    return Fault("read errors", _draw_members(generator, member_count), start_seconds, duration_seconds)


def plan_incident(
    generator: random.Random, member_count: int, damaged_members: Sequence[int], record_kinds: Sequence[str]
) -> Incident:
    """`record_kinds` has each kind as often as a member writes it in a run without faults."""
    record_kind = _draw_record_kind(generator, record_kinds)
    is_global = generator.random() < 0.5
    duration_seconds = generator.uniform(*INCIDENT_DURATION_RANGE_SECONDS)
    faults: list[Fault] = []

    def add_targeted_fault(kind: str, target: str) -> None:
        members = tuple(range(member_count)) if is_global else _draw_members(generator, member_count)
        duration_share = generator.choice((1.0, 1.0, generator.random()))
        faults.append(Fault(kind, members, 0.0, duration_share * duration_seconds, target=target))

    def add_delayed_fault(kind: str, members: tuple[int, ...]) -> None:
        start_seconds = generator.choice((0.0, draw_log_uniform(generator, 0.002, duration_seconds)))
        faults.append(
            Fault(kind, members, start_seconds, draw_log_uniform(generator, *DURATION_RANGE_SECONDS))
        )

    for selector in FRAME_SELECTORS:
        if generator.random() < INCIDENT_FAULT_PROBABILITY:
            add_targeted_fault(generator.choices(("drop", "delay"), (5, 1))[0], selector)
    if generator.random() < INCIDENT_FAULT_PROBABILITY:
        target = record_kind if generator.random() < 0.75 else generator.choice(record_kinds)
        add_targeted_fault("restart after commit", target)
    if generator.random() < 0.3:
        add_delayed_fault(generator.choice(TRANSIENT_FAULT_KINDS), _draw_members(generator, member_count))
    for member in damaged_members:
        if generator.random() < 0.5:
            add_delayed_fault(generator.choice(DISK_FAULT_KINDS), (member,))
    occurrence = generator.choice((1, generator.randint(1, record_kinds.count(record_kind))))
    return Incident(record_kind, occurrence, tuple(faults))


def add_departure(generator: random.Random, incident: Incident, members: Sequence[int]) -> Incident:
    """Let `members` crash permanently during `incident`, so that members that are behind must catch up."""
    end_seconds = max((fault.end_seconds for fault in incident.faults), default=0.0)
    departure = Fault("departure", tuple(members), end_seconds * generator.random() ** 3, 0.0)
    return replace(incident, faults=(*incident.faults, departure))


def _draw_record_kind(generator: random.Random, record_kinds: Sequence[str]) -> str:
    """Half of the draws are uniform over key prefixes, or the prefix with most kinds would dominate."""
    prefixes = sorted({kind.partition("/")[0] for kind in record_kinds})
    prefix = generator.choice(("", generator.choice(prefixes)))
    return generator.choice(sorted({kind for kind in record_kinds if kind.startswith(prefix)}))


def _draw_members(generator: random.Random, member_count: int) -> tuple[int, ...]:
    sizes = (1, 1, 2, 3, member_count // 2, generator.randint(1, member_count), member_count)
    return tuple(sorted(generator.sample(range(member_count), generator.choice(sizes))))
