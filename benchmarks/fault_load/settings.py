"""The settings of a run, from which every host and the checker derive the same cluster and cheaters."""

import itertools
import math
from collections import Counter
from functools import cached_property

import msgspec

from peermean.cluster.plan import LOOPBACK_HOST, ClusterPlan, create_plan
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.testing.cheaters import ORGANIZER_STRATEGY
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.placement import place_cheaters

MAX_PLACEMENT_ATTEMPTS = 50


class Settings(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    nodes: int = 24
    degree: int = 8
    seed: int = 1
    protocol_version: int = NEWEST_PROTOCOL_VERSION
    hosts: tuple[str, ...] = (LOOPBACK_HOST,)
    first_port: int = 12000
    cheater_share: float = 0.02
    strategies: tuple[str, ...] = (
        *("drift", "max-input", "withhold", "equivocate"),
        *("out-of-range", "silent", "slow", "false-load"),
    )
    leader_strategies: tuple[str, ...] = ("equivocating-proposer",)
    organizer_strategy: str = ORGANIZER_STRATEGY
    organizers: int = 3
    cheating_waves: int = 2
    lanes: int = 2000
    probe_lanes: int = 100
    session_kinds: tuple[str, ...] = ()
    sessions: int = 40
    wave_seconds: float = 60.0
    open_seconds: float = 20.0
    fault_seconds: float = 10.0
    mass_fault_delay_seconds: float = 3.0
    mass_fault_seconds: float = 12.0
    mass_faults: tuple[str, ...] = ("none", "kill-fifth", "pause-half", "kill-all", "pause-quarter")
    grace_seconds: float = 30.0
    amendments: int = 0
    moves: int = 0

    @property
    def waves(self) -> int:
        return len(self.mass_faults)

    @property
    def scheduling_organizer(self) -> int:
        """The member that announces the sessions with `closes_at`, and is off at that time."""
        return self.organizers

    @property
    def cheating_organizer(self) -> int:
        return self.organizers + 1

    @cached_property
    def plan(self) -> ClusterPlan:
        cheater_count = math.ceil(self.cheater_share * self.nodes)
        strategies = itertools.islice(itertools.cycle(self.strategies), cheater_count)
        plan = create_plan(
            self.nodes,
            self.degree,
            dict(Counter([*strategies, *[self.organizer_strategy] * bool(self.cheating_waves)])),
            self.seed,
            self.hosts,
            first_port=self.first_port,
            organizer_count=self.cheating_organizer + bool(self.cheating_waves),
            protocol_version=self.protocol_version,
        )
        plan = msgspec.structs.replace(plan, shares_rosters=not self.amendments)
        _place_cheating_leaders(plan, self.leader_strategies)
        return plan

    def get_host_plan(self, host_index: int) -> ClusterPlan:
        """Hosts with different loopback addresses share a machine, so each binds its APIs to its own."""
        host = self.hosts[host_index]
        if not host.startswith("127."):
            return self.plan
        plan = msgspec.structs.replace(self.plan, api_host=host)
        plan.strategies.clear()  # Its fields determine neither the cheating leaders nor the moved cheaters.
        plan.strategies.update(self.plan.strategies)
        return plan

    def get_close_seconds(self, wave: int) -> float:
        """Like all times of a run, it counts from the first announcement."""
        return wave * self.wave_seconds + self.open_seconds


def can_add_faulty_member(plan: ClusterPlan, faulty_members: set[int], member: int) -> bool:
    """Return whether each neighborhood would still have at most `FAULT_BOUND` faulty members."""
    neighbors = plan.roster.neighbors
    return all(
        len(faulty_members.intersection(neighbors[other])) < FAULT_BOUND for other in neighbors[member]
    )


def _place_cheating_leaders(plan: ClusterPlan, strategies: tuple[str, ...]) -> None:
    """Add `strategies` to `plan.strategies`, and move the other cheaters if they exclude every leader.

    The graph and the leaders depend on the addresses, so a few values of `first_port` need that.
    """
    organizers, other_strategies = range(plan.organizer_count), list(plan.strategies.values())
    cheating_organizers = [member for member in plan.strategies if member in organizers]
    for attempt in range(MAX_PLACEMENT_ATTEMPTS):
        if _try_add_cheating_leaders(plan, strategies):
            return
        members = place_cheaters(
            plan.roster.neighbors, len(other_strategies), attempt, organizers, cheating_organizers
        )
        plan.strategies.clear()
        plan.strategies.update(zip(members, other_strategies, strict=True))
    raise ValueError(f"cannot place leader strategies {strategies} among {plan.node_count} nodes")


def _try_add_cheating_leaders(plan: ClusterPlan, strategies: tuple[str, ...]) -> bool:
    """Add first leaders of odd slots to `plan.strategies`. At random indexes, they would rarely lead."""
    slot_numbers = iter(range(1, 100 * len(strategies), 2))
    for strategy in strategies:
        for slot_number in slot_numbers:
            leader = get_slot_leader(plan.roster, slot_number, MANIFEST_ROLE)
            is_available = leader >= plan.organizer_count and leader not in plan.strategies
            if is_available and can_add_faulty_member(plan, set(plan.strategies), leader):
                plan.strategies[leader] = strategy
                break
        else:
            return False
    return True
