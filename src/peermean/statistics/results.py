"""The published figures of one lane, and the bounds that accompany every statistic.

Each statistic X comes with up to four bounds, all derived from an interval that contains the exact X of
the honest members when at most b of the lane's contributors lie:

    X_tolerance         b = 0: the largest numerical or discretization error
    X_influence         b = 1: the largest distance from X, which is what one member can have changed
    X_lower, X_upper    b = min(byzantine_bound, count - 1)

The bounds of `mean` have no prefix. Figures use only correctly rounded IEEE 754 operations in a fixed
order, so every machine computes the same bits.
"""

from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

Figure = float | UnsetType | None
WithheldReason = Literal[
    "too_few_contributors",
    "contributors_lost",
    "outside_band",
    "too_many_contributors",
    "exposing_coupling",
    "invalid_totals",
    "coarse_grid",
    "conflicting_curves",
    "outside_table",
    "solver_failed",
    "too_few_full_members",
    "unstable_price",
]
WITHHELD_DESCRIPTIONS: dict[WithheldReason, str] = {
    "too_few_contributors": "too few contributors",
    "contributors_lost": (
        "too few contributors: earlier ones omitted it at random, were absent, or were far outside the band"
    ),
    "outside_band": "most costs were far outside the band, or outside the range",
    "too_many_contributors": "far more contributors than its vector was sized for",
    "exposing_coupling": "its coupling would expose a few contributors",
    "invalid_totals": "no valid inputs give its totals",
    "coarse_grid": "its range is too wide for the first session of so large a catalog",
    "conflicting_curves": "two groups of curves are too far apart to give a price",
    "outside_table": "most curves have their minimum beyond the prices at which they were sent",
    "solver_failed": "the solver found no prices for the linked lanes within its time and memory",
    "too_few_full_members": "too few full members, and its light members could be colluding",
    "unstable_price": "one or two members could have steered its price, or dropped one of its constraints",
}


class LaneResult(msgspec.Struct, frozen=True, gc=False):
    """A figure is None on a withheld lane, and UNSET (absent from JSON) if the session does not have it."""

    lane: str
    count: int
    mean: Figure = UNSET
    influence: Figure = UNSET
    lower: Figure = UNSET
    upper: Figure = UNSET
    weighted_mean: Figure = UNSET
    weighted_mean_influence: Figure = UNSET
    weighted_mean_lower: Figure = UNSET
    weighted_mean_upper: Figure = UNSET
    trimmed_mean: Figure = UNSET
    trimmed_mean_tolerance: Figure = UNSET
    trimmed_mean_influence: Figure = UNSET
    trimmed_mean_lower: Figure = UNSET
    trimmed_mean_upper: Figure = UNSET
    median: Figure = UNSET
    median_tolerance: Figure = UNSET
    median_influence: Figure = UNSET
    median_lower: Figure = UNSET
    median_upper: Figure = UNSET
    first_quartile: Figure = UNSET
    first_quartile_tolerance: Figure = UNSET
    first_quartile_influence: Figure = UNSET
    first_quartile_lower: Figure = UNSET
    first_quartile_upper: Figure = UNSET
    third_quartile: Figure = UNSET
    third_quartile_tolerance: Figure = UNSET
    third_quartile_influence: Figure = UNSET
    third_quartile_lower: Figure = UNSET
    third_quartile_upper: Figure = UNSET
    price: Figure = UNSET
    price_tolerance: Figure = UNSET
    price_influence: Figure = UNSET
    price_lower: Figure = UNSET
    price_upper: Figure = UNSET
    margin: Figure = UNSET
    """Without liars, `mean ± margin` contains the plain mean of the true costs in about 95% of cases.

    Those are the members' own costs. It ignores sampling error, so it is no interval for the market rate.
    This and the later fields are UNSET in the results of outcome formats 1 and 2.
    """
    liar_bound: Figure = UNSET
    """The largest distance from `mean` to the mean of the honest contributions, with up to 2 liars.

    Here and below, the light members that may lie on the lane come on top of those 2.
    """
    outside_count: int | UnsetType | None = UNSET
    """The number of contributors whose costs were limited. An exact session does not have it."""
    withheld_reason: WithheldReason | UnsetType | None = UNSET
    """None on a published lane. `conflicting_curves`, `outside_table`, `unstable_price` and `solver_failed`
    withhold only the fields of `price`.
    """
    honest_lower: Figure = UNSET
    honest_upper: Figure = UNSET
    """With up to 2 liars on the lane, these two enclose the mean of the honest members' true costs.

    In outcome format 5, that lacks the members that omitted themselves.
    Only protected sessions have them, from that format on.
    """
    price_margin: Figure = UNSET
    """Like `margin`, for the optimum of the members' true costs. Outcome formats 1 to 4 do not have it."""
    price_window_min: Figure = UNSET
    price_window_max: Figure = UNSET
    price_slope_cap: Figure = UNSET
    """With the window, it defines the objective of a protected price from curves or with a penalty."""
    price_liar_bound: Figure = UNSET
    """The largest distance from `price` to the honest contributors' under that objective, with 2 liars."""
    starting_price: Figure = UNSET
    starting_weight: Figure = UNSET
    """A profit session has these two instead of `price`: the weighted mean of the members' preferred prices,
    and the sum of its capped weights. Its later passes start there.
    """


class Protections(msgspec.Struct, frozen=True):
    """Which protections applied to a session."""

    mode: str
    noise: float = 0.0
    has_bands: bool = False
    has_random_weights: bool = False
    has_volume_caps: bool = False
    pass_count: int = 1
    unapplied_constraints: tuple[str, ...] = ()
    """The constraints and couplings, such as `constraints[0]`, that a withheld lane prevents."""
    substitute_prices: dict[str, float] | UnsetType = UNSET
    """The price at which each withheld lane entered the other ones.

    From outcome format 6 on, it is the solver's if the lane's sums were opened. That has no bound.
    It is UNSET unless constraints link lanes, and in the results of outcome format 2.
    """
    binding_constraints: tuple[str, ...] | UnsetType = UNSET
    """The constraints that the prices meet at a limit. UNSET without constraints, and in formats 1 to 4."""


class SessionResult(msgspec.Struct, frozen=True):
    """The result of a session, identical on every honest node. `excluded` maps members to reasons."""

    id: str
    topic: str
    period: str
    counted: list[str]
    excluded: dict[str, str]
    lanes: list[LaneResult]
    protections: Protections | UnsetType = UNSET
    """This and the later fields are absent from the result of a version 1 outcome."""
    history_session: str | UnsetType | None = UNSET
    """The earlier session from which the bands derive."""
    counted_in_earlier_passes: list[list[str]] | UnsetType = UNSET
    """Only outcome format 2 had such passes. Every figure comes from the members in `counted`."""
