"""The coalitions, markets and session terms of trials with cheaters."""

import itertools
import random
from collections.abc import Collection, Iterator, Sequence

import msgspec

from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import compute_rotation_seed
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.freight import MAX_VOLUME, generate_market
from peermean.testing.placement import place_cheaters
from peermean.testing.simulator import create_members

DEGREE = 8
LANE_COUNT = 6
SETTLING_SECONDS = 3.0
"""The pause after a session, in which its slot ends."""
MAX_PLACEMENT_ATTEMPTS = 10_000
LINKED_LANES = {"CHI-ATL": 1.0, "ATL-CHI": -1.0}
LINKED_OBJECTIVE = Objective("quadratic", constraints=(Constraint(LINKED_LANES, 0, 0),))
"""Requires one price for two lanes, so the members must agree on a solver's result."""
PRICE_FIELDS = {
    "objective": msgspec.to_builtins(LINKED_OBJECTIVE),
    "max_volume": MAX_VOLUME,
    "market_seed": 1,
}
"""Arguments of `FreightSession`. In that market, the ranges of the two lanes overlap."""


def generate_price_market_seeds(member_count: int) -> Iterator[int]:
    """Yield the seeds of the markets in which the ranges of the lanes of `LINKED_OBJECTIVE` overlap."""
    for seed in itertools.count(1):
        market = generate_market(member_count, LANE_COUNT, seed, dense=True)
        lanes = [market.lane_names.index(name) for name in LINKED_LANES]
        if market.minimum_costs[lanes].max() < market.maximum_costs[lanes].min():
            yield seed


def get_roster(member_count: int, roster_seed: int = 0) -> Roster:
    return create_members(member_count, DEGREE, roster_seed)[1]


def get_first_leader(roster: Roster, role: str, view: int = 0) -> int:
    """Return the leader of `view` in the first session that member 0 announces."""
    return get_leader(roster, compute_rotation_seed(roster, 0), role, view)


def place_coalition(
    roster: Roster, count: int | None, seed: int, required: Collection[int] = ()
) -> list[int]:
    """Like `place_cheaters`, but draw again until the placement contains `required`."""
    for attempt in range(MAX_PLACEMENT_ATTEMPTS):
        members = place_cheaters(roster.neighbors, count, f"{seed}/{attempt}".encode())
        if set(required).issubset(members):
            return members
    raise ValueError(f"no placement of {count} cheaters contains the members {sorted(required)}")


def place_excess(roster: Roster, count: int, has_cheating_center: bool, leader: int) -> list[int]:
    """Return `count` neighbors of one center, with `leader` among them unless it is member 0."""
    center = next(vertex for vertex in roster.neighbors[leader] if vertex != 0)
    neighbors = sorted(set(roster.neighbors[center]) - {0}, key=lambda member: member != leader)
    return neighbors[:count] + [center] * has_cheating_center


def assign_strategies(members: Sequence[int], strategies: Sequence[str], seed: int) -> dict[int, str]:
    """Distribute `strategies` over `members` in a random order, as evenly as possible."""
    shuffled = random.Random(seed).sample(strategies, len(strategies))
    return dict(zip(members, itertools.cycle(shuffled), strict=False))
