"""Searches generated markets for the largest shift that one or two members cause.

Every lane is another market: 5 to 200 carriers in up to three groups, with any spread, heavy tails or zeros.
A shift is the distance to the figure without the liars, from the same honest vectors.
"""

from dataclasses import dataclass, replace

import msgspec
import numpy as np

from peermean.crypto.field import sum_vectors
from peermean.statistics.protected.bands import compute_half_widths, compute_min_magnitudes
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.topic import Topic, open_groups
from tests.statistics.curve_markets import CurveLiar, CurveMarket
from tests.statistics.support import create_spec, create_submissions

MAX_COUNT = 200
CENTER = 190_000
RANGES = {"narrow": (500, 6000), "wide": (0, 100_000), "signed": (-6000, 20_000)}
# The figure of each kind of session, and the fields of its specification.
KINDS = {
    "mean": ("mean", {}),
    "unweighted price": ("price", {"objective": Objective("quadratic")}),
    "weighted price": ("price", {"objective": Objective("quadratic"), "max_volume": 5000}),
    "penalty price": ("price", {"objective": Objective("quadratic", 3), "max_volume": 5000}),
    **{
        f"{shape} curves": ("price", {"objective": Objective("curve", max_slope=500)})
        for shape in ("linear", "quadratic")
    },
}


@dataclass(frozen=True)
class Shifts:
    """Each array has a column per lane. `shifts` is per liar, and NaN on a lane without an honest figure."""

    shifts: np.ndarray
    cost_ranges: np.ndarray
    counts: np.ndarray
    band_excesses: np.ndarray
    """How far the lane's band reaches beyond the honest costs. Its sum hides a claim there. 0 on a grid."""

    half_widths: np.ndarray
    """The upper half-width of a band around the figure."""

    def compute_ratios(self, allowances=0, min_ranges=1e-3):
        """Return the shifts in units of the honest contributions' range divided by their count."""
        return (self.shifts * self.counts - allowances) / np.maximum(self.cost_ranges, min_ranges)

    def compute_adjusted_ratios(self, kind):
        """Return the ratios that docs/protected-sessions.md bounds for a session of `kind`."""
        if kind in ("mean", "unweighted price"):
            return self.compute_ratios(self.band_excesses)
        return self.compute_ratios(2 * self.band_excesses * (kind == "weighted price"), self.half_widths)


def generate_costs(generator, lane_count, bounds):
    """Return `present` and the costs in cents, with a row per member."""
    size = MAX_COUNT, lane_count

    def draw_log_uniform(lower, upper):
        return np.exp(generator.uniform(np.log(lower), np.log(upper), lane_count))

    def draw_members(lane_share, max_member_share):
        shares = (generator.random(lane_count) < lane_share) * generator.uniform(
            0, max_member_share, lane_count
        )
        return generator.random(size) < shares

    counts = np.minimum(draw_log_uniform(5, MAX_COUNT + 1), draw_log_uniform(8, 4 * MAX_COUNT)).astype(int)
    deviations = generator.standard_t(generator.choice([2, 4, 100], lane_count), size)
    costs = CENTER * np.exp(draw_log_uniform(0.01, 0.8) * np.clip(deviations, -20, 20))
    for lane_share in (0.6, 0.15):
        costs *= np.where(draw_members(lane_share, 0.7), draw_log_uniform(0.2, 8), 1)
    costs *= np.where(draw_members(0.15, 0.6), 0, 1) * np.where(draw_members(0.3 * (bounds[0] < 0), 1), -1, 1)
    return np.arange(MAX_COUNT)[:, np.newaxis] < counts, np.rint(np.clip(costs, *np.multiply(bounds, 100)))


def generate_cancelling_costs(generator, lane_count, bounds):
    """Like `generate_costs`, with 5 to 80 carriers in two groups that are half of a narrow grid apart."""
    size = MAX_COUNT, lane_count
    counts = np.exp(generator.uniform(np.log(5), np.log(80), lane_count)).astype(int)
    costs = generator.uniform(52_000, 135_000, lane_count)
    costs = costs * np.where(generator.random(size) < generator.uniform(0, 1, lane_count), 4.44, 1)
    costs *= generator.lognormal(0, generator.uniform(0.02, 0.2, lane_count), size)
    return np.arange(MAX_COUNT)[:, np.newaxis] < counts, np.rint(np.clip(costs, *np.multiply(bounds, 100)))


def generate_submissions(generator, kind, present, costs):
    weights = generator.lognormal(0, generator.uniform(0, 1.2, costs.shape[1]), costs.shape)
    if not kind.endswith("curves"):
        return create_submissions(costs, np.clip(20 * weights, 1, 5000).astype(np.int64), present)
    ratios = generator.choice([0.01, 0.3, 1, 1, 3, 10, 1e6], costs.shape[1])
    slopes = weights * np.minimum(ratios, 1), weights / np.maximum(ratios, 1)
    return CurveMarket(
        present, np.maximum(costs, 100).astype(np.int64), *slopes, kind.split()[0]
    ).create_submissions()


def generate_liars(generator, layout, costs, present, claim_count):
    """Yield claims at the ends of the range and of the band, at honest costs, and at random ones."""
    lane_count = costs.shape[1]
    claims = [*layout.spec.bounds, *layout.get_band_ends()]
    while len(claims) < claim_count:
        honest_costs = costs[generator.integers(present.sum(axis=0)), np.arange(lane_count)]
        claims.append(honest_costs * np.exp(generator.uniform(-2, 2, lane_count) * (len(claims) % 2)))
    for index, claim in enumerate(claims):
        levels = CurveLiar(claim, 1 if index % 4 in (1, 2) else -1).create_levels(layout)
        if index >= 4 and index % 3 < 2:
            levels = layout.create_levels(claim, weight_share=index % 3)
        yield layout.circuit.compute_output(layout.encode_levels(levels))


def create_budgets(costs, group_size, share):
    groups = np.arange(len(costs)).reshape(-1, group_size)
    return tuple(
        Constraint({f"L{lane}": 1 for lane in lanes}, max=share * costs[lanes].sum()) for lanes in groups
    )


def search_shifts(
    kind, range_name, lane_count, has_history, seed, claim_count=16, budget=None, generate=generate_costs
):
    """Return the largest `Shifts` by one liar and by two. The history is that of a market that has moved.

    `budget` is the size of the groups of lanes with a budget each, and its share of their median costs.
    """
    generator, (figure, fields) = np.random.default_rng(seed), KINDS[kind]
    present, costs = generate(generator, lane_count, RANGES[range_name])
    if budget:
        constraints = create_budgets(np.nanmedian(np.where(present, costs, np.nan), axis=0) / 100, *budget)
        fields = fields | {"objective": msgspec.structs.replace(fields["objective"], constraints=constraints)}
    spec = create_spec([RANGES[range_name]] * lane_count, mode="protected", **fields)
    submissions, topic = generate_submissions(generator, kind, present, costs), Topic(seed=seed)
    if has_history:
        factors = generator.lognormal(0, generator.choice([0.02, 0.3], lane_count))
        earlier_costs = (np.clip(item.costs * factors, *spec.bounds).astype(np.int64) for item in submissions)
        topic.run_session(
            spec, [replace(item, costs=row) for item, row in zip(submissions, earlier_costs, strict=True)]
        )
    layout = topic.create_plan(spec).layout
    arguments = [(item, *topic.derive_secrets(member)) for member, item in enumerate(submissions)]
    total = sum_vectors(layout.circuit.compute_output(layout.build_witness(*item)) for item in arguments)
    contributions = [layout.compute_contribution(*item) for item in arguments]
    is_counted = np.array([item.counts > 0 for item in contributions]) & present
    noisy_costs = np.ma.array([item.costs for item in contributions], mask=~is_counted)
    if layout.encodings[0].table is not None:
        minimizers = np.ma.array([item.minimizers for item in contributions], mask=~is_counted)
        noisy_costs = np.ma.vstack([noisy_costs, minimizers])

    def read_figures(*vectors):
        totals, _ = open_groups(layout, sum_vectors([total, *vectors]))
        prices = layout.propose_prices(totals.total, totals.opened_groups) if budget else b""
        lanes = layout.decode_statistics(totals.total, totals.opened_groups, prices)
        return np.where(lanes.is_published, lanes.columns[figure], np.nan) * spec.scale

    honest_figures = read_figures()
    liars = list(generate_liars(generator, layout, costs, present, claim_count))
    pairs = [*zip(liars, liars, strict=True), *zip(liars, liars[2:], strict=False)]
    lowest, highest = noisy_costs.min(axis=0).filled(0), noisy_costs.max(axis=0).filled(0)
    band_ends = layout.get_band_ends()
    band_excesses = (
        np.maximum(np.maximum(lowest - band_ends[0], band_ends[1] - highest), 0) * layout.bands.has_core
    )
    counts, results = is_counted.sum(axis=0), []
    half_widths = compute_half_widths(counts) * np.maximum(
        np.abs(honest_figures), compute_min_magnitudes(spec)
    )
    for liar_count, attacks in enumerate((zip(liars), pairs), 1):
        shifts = [np.nan_to_num(np.abs(read_figures(*vectors) - honest_figures)) for vectors in attacks]
        shifts = np.max(shifts, axis=0) + 0 * honest_figures
        results.append(Shifts(shifts / liar_count, highest - lowest, counts, band_excesses, half_widths))
    return results
