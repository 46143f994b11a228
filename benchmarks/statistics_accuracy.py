"""Compares the statistics by accuracy under liars, by size, and by CPU time.

Run from the repository root: python -m benchmarks.statistics_accuracy
The layouts are the production ones for 1,000 members and 2,000 freight lanes. Vectors are added directly.
"""

import time
from functools import partial

import msgspec
import numpy as np

from benchmarks.alternatives.clipped_mean import estimate_with_fixed_bands, estimate_with_two_sessions
from peermean.crypto.field import combine_vectors, sum_vectors
from peermean.crypto.range_proof import Prover, verify_proof
from peermean.statistics.layout import build_layout
from peermean.statistics.spec import Constraint, Objective, decode_spec
from peermean.statistics.submission import create_extreme_submission
from peermean.statistics.validation import validate_spec
from peermean.testing.freight import MAX_VOLUME, generate_market
from tests.statistics.support import compute_vector, get_column, open_groups

MEMBER_COUNT = 1000
LANE_COUNT = 2000
LIAR_COUNTS = (0, 1, 2, 10)
HONEST_COUNT = MEMBER_COUNT - max(LIAR_COUNTS)
ASYMMETRIC = Objective("quadratic", below_cost_penalty=3)
# The result field to report, and the fields of the session.
SESSIONS = {
    "mean": ("mean", {}),
    "mean, noise 0.05": ("mean", {"noise": 0.05}),
    "weighted_mean": ("weighted_mean", {"statistics": ("mean", "weighted_mean")}),
    "trimmed_mean": ("trimmed_mean", {"statistics": ("mean", "trimmed_mean")}),
    "trimmed_mean, 10 buckets": ("trimmed_mean", {"statistics": ("trimmed_mean",), "bucket_count": 10}),
    "trimmed_mean, trim 2": ("trimmed_mean", {"statistics": ("trimmed_mean",), "trim_count": 2}),
    "trimmed_mean, 31 buckets": ("trimmed_mean", {"statistics": ("trimmed_mean",), "bucket_count": 31}),
    "trimmed_mean, trim 10": ("trimmed_mean", {"statistics": ("trimmed_mean",), "trim_count": 10}),
    "median": ("median", {"statistics": ("median",)}),
    "quadratic price": ("price", {"objective": Objective("quadratic")}),
    "asymmetric price": ("price", {"objective": ASYMMETRIC}),
}


def measure_milliseconds(function, repeat_count=5):
    durations = []
    for _ in range(repeat_count):
        start = time.process_time()
        function()
        durations.append(time.process_time() - start)
    return 1000 * min(durations)


def solve_asymmetric(spec, costs, volumes):
    lower, upper = spec.minimums / spec.scale, spec.maximums / spec.scale
    for _ in range(40):
        margins = (lower + upper) / 2 - costs
        slopes = np.nansum(
            volumes * margins * np.where(margins < 0, ASYMMETRIC.below_cost_penalty, 1), axis=0
        )
        lower, upper = np.where(slopes < 0, [(lower + upper) / 2, upper], [lower, (lower + upper) / 2])
    return lower


def compute_reference(spec, field, costs, volumes):
    """Return the honest members' exact price or weighted mean; for the other statistics, their mean."""
    if spec.objective == ASYMMETRIC:
        return solve_asymmetric(spec, costs, volumes)
    if field in ("price", "weighted_mean"):
        return np.nansum(costs * volumes, axis=0) / volumes.sum(axis=0)
    return np.nanmean(costs, axis=0)


def format_errors(values, reference):
    errors = 100 * np.abs(values / reference - 1)
    return f"{np.median(errors):.2f} / {np.quantile(errors, 0.95):.1f}"


def describe_cost(layout, submission):
    def create_proof():
        prover = Prover(layout.circuit, layout.build_witness(submission, bytes(32)), bytes(32))
        return prover, prover.prove(bytes(32))

    prover, proof = create_proof()
    fingerprint = layout.circuit.create_challenge(bytes(32)).compute_fingerprint(prover.output)
    verify = partial(verify_proof, layout.circuit, prover.commitment, bytes(32), fingerprint, proof)
    durations = (partial(build_layout, layout.spec, MEMBER_COUNT, 5), create_proof, verify)
    timings = " / ".join(f"{measure_milliseconds(function):.1f}" for function in durations)
    return f"{layout.length} | {layout.group_count} | {len(proof) // 1000} | {timings}"


def add_submissions(spec, submissions):
    layout = build_layout(spec, MEMBER_COUNT, 5)
    vectors = (compute_vector(layout, item, seed, False) for seed, item in enumerate(submissions))
    return layout, sum_vectors(vectors)


def compare_statistics(base_spec, submissions, costs, volumes, is_typical):
    print("Error in % (median / 95th percentile) with", LIAR_COUNTS, "liars | median tolerance in % | stages")
    print("  | elements | groups | proof KB | ms to build, prove, verify")
    for name, (field, fields) in SESSIONS.items():
        spec = msgspec.structs.replace(base_spec, **fields)
        layout, honest_total = add_submissions(spec, submissions)
        liar_vector = compute_vector(layout, create_extreme_submission(spec))
        reference = compute_reference(spec, field, costs, volumes)[is_typical]
        results = [
            open_groups(layout, combine_vectors([1, count], [honest_total, liar_vector]))
            for count in LIAR_COUNTS
        ]
        lanes = [result.decode_lanes() for result in results]
        cells = [format_errors(get_column(item, field)[is_typical], reference) for item in lanes]
        tolerances = np.array([getattr(lane, f"{field}_tolerance", 0) for lane in lanes[0]], float)[
            is_typical
        ]
        cells += [f"{np.median(100 * tolerances / reference):.1f}", results[0].stage_count]
        print(name, *cells, describe_cost(layout, submissions[0]), sep=" | ")


def compare_alternatives(spec, costs, is_typical):
    minimums, maximums = (bounds[is_typical] / spec.scale for bounds in (spec.minimums, spec.maximums))
    costs = costs[:, is_typical]

    def trim_exactly(count, costs, *_):
        return np.array([np.sort(column[~np.isnan(column)])[count:-count].mean() for column in costs.T])

    for name, estimate in {
        "exact trimming of 2": partial(trim_exactly, 2),
        "exact trimming of 3": partial(trim_exactly, 3),
        "clipped, 4 bands": estimate_with_fixed_bands,
        "clipped, 8 bands": partial(estimate_with_fixed_bands, band_count=8),
        "clipped, two sessions": estimate_with_two_sessions,
    }.items():
        estimates = (
            estimate(np.vstack([costs, *[maximums] * count]), minimums, maximums) for count in LIAR_COUNTS
        )
        print(name, *(format_errors(values, np.nanmean(costs, axis=0)) for values in estimates), sep=" | ")


def measure_solver(base_spec, submissions):
    """Link every lane to its backhaul, and all of them through one budget."""
    names = base_spec.lane_names
    rows = [Constraint({names[index]: 1, names[index + 1]: -1}, max=0) for index in range(0, LANE_COUNT, 2)]
    is_feasible = base_spec.minimums[::2] < base_spec.maximums[1::2]
    rows = [row for row, keep in zip(rows, is_feasible, strict=True) if keep]
    rows.append(
        Constraint(dict.fromkeys(names, 1), max=float(base_spec.maximums.sum()) / base_spec.scale / 4)
    )
    for penalty in (1, 3):
        spec = msgspec.structs.replace(
            base_spec, objective=Objective("quadratic", penalty, constraints=tuple(rows))
        )
        result = open_groups(*add_submissions(spec, submissions))
        arguments = result.total, result.opened_groups
        proposal = result.layout.propose_prices(*arguments)
        durations = (
            partial(validate_spec, spec, MEMBER_COUNT),
            partial(result.layout.propose_prices, *arguments),
            partial(result.layout.check_prices, *arguments, proposal),
        )
        lanes = result.decode_lanes()
        tolerance = np.nanmedian(get_column(lanes, "price_tolerance") / get_column(lanes, "price"))
        print(
            f"penalty {penalty}, {len(rows)} rows: ms to validate, solve, check:",
            *(f"{measure_milliseconds(function, 2):.0f}" for function in durations),
            f"| median relative tolerance {tolerance:.1e}",
        )


def main():
    market = generate_market(MEMBER_COUNT, LANE_COUNT, seed=1)
    spec = decode_spec(msgspec.json.encode(market.get_spec_document("benchmark", "1", max_volume=MAX_VOLUME)))
    submissions = [market.get_submission(index) for index in range(HONEST_COUNT)]
    costs = np.array([np.where(item.present, item.costs / spec.scale, np.nan) for item in submissions])
    volumes = np.array([item.volumes for item in submissions])
    counts = np.count_nonzero(volumes, axis=0)
    is_typical = (counts >= 10) & (counts <= 30)
    print(is_typical.sum(), "lanes have 10 to 30 honest carriers. Liars claim the maximum cost and volume.")
    compare_statistics(spec, submissions, costs, volumes, is_typical)
    compare_alternatives(spec, costs, is_typical)
    measure_solver(spec, submissions)


if __name__ == "__main__":
    main()
