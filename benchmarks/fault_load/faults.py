"""The faults on node processes, as a schedule that every host derives from the settings."""

import math
import random
from typing import NamedTuple

from benchmarks.burst.pauses import plan_pauses
from benchmarks.fault_load.settings import Settings, can_add_faulty_member
from benchmarks.fault_load.workload import PROBE_DELAY_SECONDS
from peermean.cluster.plan import ClusterPlan

PAUSED_SHARE = 0.05
SHARES_PER_WAVE = {"kill": 0.02, "pause-short": 0.01, "old-disk": 0.01, "empty-disk": 0.01}
MIN_FAULTS_PER_WAVE = 2
SUSTAINED_PAUSE = "pause-quarter"
"""It lasts from before the close until the next wave, and replaces all other faults in that time."""
SUSTAINED_PAUSE_LEAD_SECONDS = 3.0
CUT_OFF = "cut-off-fifth"
"""Honest nodes lose their peers but not their owners. It starts before the close, amid the requests."""
MASS_FAULT_SHARES = {
    "none": 0.0,
    SUSTAINED_PAUSE: 0.25,
    "pause-half": 0.5,
    CUT_OFF: 0.2,
    "kill-fifth": 0.2,
    "kill-all": 1.0,
}
DURATION_RANGE_SECONDS = (0.5, 8.0)
BRIEF_PAUSE_SHARE = 0.01
BRIEF_PAUSE_SECONDS = 1.0
"""It starts at the close."""
RUNNING_COPY = "running-copy"
"""A second process runs on a copy of the node's directory."""
RUNNING_COPY_SHARE = 0.003
RUNNING_COPY_OFFSETS_SECONDS = (-5.0, 8.0)
"""Its start and end, from the close."""
MOVE = "move"
"""The node stops, and starts in a new state directory with only its `node backup`. That is no disk loss."""
MOVE_START_SHARES = (0.25, 0.75)
"""Moves start at even intervals within these shares of `open_seconds`."""
ORGANIZER_OUTAGE = "organizer-off"
ORGANIZER_OUTAGE_MARGIN_SECONDS = 5.0
"""The scheduling organizer stops this long before `closes_at`, and starts this long before the next wave."""


class Fault(NamedTuple):
    """The kind `backup` copies the disk that a later `old-disk` restores, and is valid until its end."""

    start_seconds: float
    end_seconds: float
    member: int
    kind: str


def get_faults_end_seconds(settings: Settings) -> float:
    return settings.waves * settings.wave_seconds


def plan_faults(settings: Settings, plan: ClusterPlan) -> list[Fault]:
    """Return continuous pauses, single faults around each close, and one mass fault after each close."""
    generator = random.Random(f"faults {settings.seed}")
    members = range(plan.node_count)
    damaged_members = select_damaged_members(plan, generator)
    faults = _plan_continuous_pauses(settings, plan)

    def draw_interval(close_seconds: float, lead_seconds: float, lag_seconds: float) -> tuple[float, float]:
        start_seconds = close_seconds + generator.uniform(-lead_seconds, lag_seconds)
        return start_seconds, start_seconds + generator.uniform(*DURATION_RANGE_SECONDS)

    for wave, mass_fault in enumerate(settings.mass_faults):
        close_seconds, open_seconds = settings.get_close_seconds(wave), settings.open_seconds
        for kind, share in SHARES_PER_WAVE.items():
            candidates = damaged_members if kind.endswith("disk") else members
            fault_count = min(max(round(share * len(members)), MIN_FAULTS_PER_WAVE), len(candidates))
            for index, member in enumerate(generator.sample(candidates, fault_count)):
                interval = draw_interval(close_seconds, open_seconds / 2, settings.fault_seconds)
                backup_seconds = interval[0] - min(settings.wave_seconds, interval[0]) * generator.random()
                if kind == "old-disk" and index % 2 == 0:  # Its inputs are revised before it is restored.
                    interval = draw_interval(close_seconds, open_seconds / 4, 0)
                    backup_seconds = close_seconds - open_seconds / 2
                faults.append(Fault(*interval, member, kind))
                if kind == "old-disk":
                    faults.append(Fault(backup_seconds, interval[1], member, "backup"))
        start_seconds = close_seconds + settings.mass_fault_delay_seconds * generator.uniform(0.25, 1)
        interval = start_seconds, start_seconds + settings.mass_fault_seconds
        affected_members = generator.sample(members, round(MASS_FAULT_SHARES[mass_fault] * len(members)))
        if mass_fault == CUT_OFF:
            interval = close_seconds - open_seconds * generator.uniform(0.5, 1), interval[1]
            affected_members = [member for member in affected_members if member not in plan.strategies]
        faults += [Fault(*interval, member, mass_fault) for member in affected_members]
        for member in generator.sample(
            members[plan.organizer_count :], math.ceil(BRIEF_PAUSE_SHARE * len(members))
        ):
            faults.append(Fault(close_seconds, close_seconds + BRIEF_PAUSE_SECONDS, member, "pause-brief"))
    for wave, mass_fault in enumerate(settings.mass_faults):
        interval = [settings.get_close_seconds(wave) + offset for offset in RUNNING_COPY_OFFSETS_SECONDS]
        copy_count = min(math.ceil(RUNNING_COPY_SHARE * len(members)), len(damaged_members))
        faults += [
            Fault(*interval, item, RUNNING_COPY) for item in generator.sample(damaged_members, copy_count)
        ]
        if mass_fault == SUSTAINED_PAUSE:
            faults = _sustain_pause(settings, plan, wave, faults)
    faults = [fault for fault in faults if fault.member != settings.scheduling_organizer]
    for wave in range(settings.waves):
        times = settings.get_close_seconds(wave) + PROBE_DELAY_SECONDS, (wave + 1) * settings.wave_seconds
        start_seconds, end_seconds = (seconds - ORGANIZER_OUTAGE_MARGIN_SECONDS for seconds in times)
        faults.append(Fault(start_seconds, end_seconds, settings.scheduling_organizer, ORGANIZER_OUTAGE))
    return sorted(faults + _plan_moves(settings, plan, damaged_members))


def _plan_moves(settings: Settings, plan: ClusterPlan, damaged_members: list[int]) -> list[Fault]:
    """Move only members that never lose a disk, so that the check excuses no lost input or status.

    A wave moves no two neighbors, because a node discards its copies if over F are restored with it.
    """
    generator = random.Random(f"moves {settings.seed}")
    excluded_members = {*plan.strategies, *damaged_members, settings.scheduling_organizer}
    first_share, last_share = MOVE_START_SHARES
    moves = []
    for wave in range(settings.waves):
        candidates = set(range(plan.node_count)) - excluded_members
        for index in range(settings.moves):
            if not candidates:
                raise ValueError(f"moves is {settings.moves}, but wave {wave} has only {index} movable nodes")
            member = generator.choice(sorted(candidates))
            candidates -= {member, *plan.roster.neighbors[member]}
            share = first_share + (last_share - first_share) * index / settings.moves
            start_seconds = wave * settings.wave_seconds + share * settings.open_seconds
            moves.append(Fault(start_seconds, settings.get_close_seconds(wave), member, MOVE))
    return moves


def _sustain_pause(settings: Settings, plan: ClusterPlan, wave: int, faults: list[Fault]) -> list[Fault]:
    """Replace the faults after the close of `wave`. The organizers stay up, or nothing would be closed."""
    start_seconds = settings.get_close_seconds(wave) - SUSTAINED_PAUSE_LEAD_SECONDS
    end_seconds = (wave + 1) * settings.wave_seconds
    members = random.Random(f"sustained pause {settings.seed} {wave}").sample(
        range(plan.organizer_count, plan.node_count),
        round(MASS_FAULT_SHARES[SUSTAINED_PAUSE] * plan.node_count),
    )
    return [
        *(
            fault
            for fault in faults
            if fault.end_seconds <= start_seconds or fault.start_seconds >= end_seconds
        ),
        *(Fault(start_seconds, end_seconds, member, SUSTAINED_PAUSE) for member in members),
    ]


def select_damaged_members(plan: ClusterPlan, generator: random.Random) -> list[int]:
    """Return members that, together with the cheaters, are at most F in each neighborhood."""
    faulty = set(plan.strategies)
    for member in generator.sample(range(plan.node_count), plan.node_count):
        if can_add_faulty_member(plan, faulty, member):
            faulty.add(member)
    return sorted(faulty.difference(plan.strategies))


def _plan_continuous_pauses(settings: Settings, plan: ClusterPlan) -> list[Fault]:
    candidates = set(range(plan.node_count)) - {*range(plan.organizer_count), *plan.strategies}
    paused_count, end_seconds = round(PAUSED_SHARE * plan.node_count), get_faults_end_seconds(settings)
    pauses = plan_pauses(candidates, paused_count, 0.0, end_seconds, f"pauses {settings.seed}")
    return [Fault(pause.start, min(pause.end, end_seconds), pause.node, "pause") for pause in pauses]
