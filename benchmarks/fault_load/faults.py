"""The faults on node processes, as a schedule that every host derives from the settings."""

import math
import random
from typing import NamedTuple

from benchmarks.burst.pauses import plan_pauses
from benchmarks.fault_load.workload import Settings
from peermean.cluster.plan import ClusterPlan
from peermean.membership.roster import FAULT_BOUND

PAUSED_SHARE = 0.05
SHARES_PER_WAVE = {"kill": 0.02, "old-disk": 0.01, "empty-disk": 0.01}
MIN_FAULTS_PER_WAVE = 2
SUSTAINED_PAUSE = "pause-quarter"
"""It lasts from before the close until the next wave, and replaces all other faults in that time."""
SUSTAINED_PAUSE_LEAD_SECONDS = 3.0
MASS_FAULT_SHARES = {
    "none": 0.0,
    "pause-tenth": 0.1,
    SUSTAINED_PAUSE: 0.25,
    "pause-half": 0.5,
    "kill-fifth": 0.2,
    "kill-all": 1.0,
}
DURATION_RANGE_SECONDS = (0.5, 8.0)
BRIEF_PAUSE_SHARE = 0.01
BRIEF_PAUSE_SECONDS = 1.0
"""It starts at the close, and is shorter than the sessions' grace period."""


class Fault(NamedTuple):
    """The kind `backup` copies the disk that a later `old-disk` restores, and is valid until its end."""

    start_seconds: float
    end_seconds: float
    member: int
    kind: str


def get_faults_end_seconds(settings: Settings) -> float:
    return settings.get_close_seconds(settings.waves - 1) + settings.fault_seconds + DURATION_RANGE_SECONDS[1]


def plan_faults(settings: Settings, plan: ClusterPlan) -> list[Fault]:
    """Return continuous pauses, single faults around each close, and one mass fault after each close."""
    generator = random.Random(f"faults {settings.seed}")
    members = range(plan.node_count)
    damaged_members = select_damaged_members(plan, generator)
    faults = _plan_continuous_pauses(settings, plan)

    def draw_interval(close_seconds: float, lead_seconds: float, lag_seconds: float) -> tuple[float, float]:
        start_seconds = close_seconds + generator.uniform(-lead_seconds, lag_seconds)
        return start_seconds, start_seconds + generator.uniform(*DURATION_RANGE_SECONDS)

    for wave in range(settings.waves):
        close_seconds = settings.get_close_seconds(wave)
        for kind, share in SHARES_PER_WAVE.items():
            candidates = members if kind == "kill" else damaged_members
            fault_count = min(max(round(share * len(members)), MIN_FAULTS_PER_WAVE), len(candidates))
            for member in generator.sample(candidates, fault_count):
                start_seconds, end_seconds = draw_interval(
                    close_seconds, settings.open_seconds / 2, settings.fault_seconds
                )
                faults.append(Fault(start_seconds, end_seconds, member, kind))
                if kind == "old-disk":
                    age_seconds = min(settings.wave_seconds, start_seconds) * generator.random() ** 2
                    faults.append(Fault(start_seconds - age_seconds, end_seconds, member, "backup"))
        kind = settings.mass_faults[wave % len(settings.mass_faults)]
        interval = draw_interval(close_seconds, 0, min(settings.mass_fault_seconds, settings.fault_seconds))
        affected_members = generator.sample(members, round(MASS_FAULT_SHARES[kind] * len(members)))
        faults += [Fault(*interval, member, kind) for member in affected_members]
        for member in generator.sample(
            members[plan.organizer_count :], math.ceil(BRIEF_PAUSE_SHARE * len(members))
        ):
            faults.append(Fault(close_seconds, close_seconds + BRIEF_PAUSE_SECONDS, member, "pause-brief"))
    for wave in range(settings.waves):
        if settings.mass_faults[wave % len(settings.mass_faults)] == SUSTAINED_PAUSE:
            faults = _sustain_pause(settings, plan, wave, faults)
    return sorted(faults)


def _sustain_pause(settings: Settings, plan: ClusterPlan, wave: int, faults: list[Fault]) -> list[Fault]:
    """Replace the faults after the close of `wave`. The organizers stay up, or nothing would be closed."""
    start_seconds = settings.get_close_seconds(wave) - SUSTAINED_PAUSE_LEAD_SECONDS
    end_seconds = min((wave + 1) * settings.wave_seconds, get_faults_end_seconds(settings))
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
    neighbors, faulty = plan.roster.neighbors, set(plan.strategies)
    for member in generator.sample(range(plan.node_count), plan.node_count):
        if all(len(faulty.intersection(neighbors[other])) < FAULT_BOUND for other in neighbors[member]):
            faulty.add(member)
    return sorted(faulty.difference(plan.strategies))


def _plan_continuous_pauses(settings: Settings, plan: ClusterPlan) -> list[Fault]:
    candidates = set(range(plan.node_count)) - {*range(plan.organizer_count), *plan.strategies}
    paused_count, end_seconds = round(PAUSED_SHARE * plan.node_count), get_faults_end_seconds(settings)
    pauses = plan_pauses(candidates, paused_count, 0.0, end_seconds, f"pauses {settings.seed}")
    return [Fault(pause.start, min(pause.end, end_seconds), pause.node, "pause") for pause in pauses]
