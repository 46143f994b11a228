"""Compares the product's bands with both histograms on directly added vectors.

Run from the repository root: python -m benchmarks.alternatives.histogram_means [SECTION ...]
Figures are medians (95th percentiles) in percent, on generated lanes with 10 to 30 carriers.
"""

import sys
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from benchmarks.alternatives.histogram_means.layout import VARIANTS, HistogramLayout, HistogramPlan
from benchmarks.range_proof import measure_proof
from benchmarks.statistics_protection import PARTICIPATIONS, SCENARIOS, SEEDS, format_errors, print_rows
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar
from tests.statistics.markets import compute_errors, generate_table
from tests.statistics.subtraction import read_observations, score_attack

ENCODINGS = ("bands", *VARIANTS)
# The liars' multiples of the honest mean before the last period, and in it. Liars alternate within a tuple.
STRATEGIES = [((factor,), (factor,)) for factor in (0, 1.4, 1.7, 2.3, 100)]
STRATEGIES += [((100, 0), (100,)), ((0,), (100,)), ((1.5, 0.65), (100,))]


@dataclass
class ComparedTopic(Topic):
    encoding: str = "bands"

    def create_plan(self, spec):
        if self.encoding == "bands":
            return super().create_plan(spec)
        arguments = self.member_count, self.contributor_threshold, self.history, self.persistent_noise
        return HistogramPlan(VARIANTS[self.encoding], spec, *arguments)


def claim_costs(costs, layout):
    if isinstance(layout, HistogramLayout):
        return layout.encode_costs(costs)
    return Liar(1, references=costs)(layout)


def measure_accuracy(scenario, encoding):
    rows = []
    for seed in SEEDS:
        tables, topic = (
            SCENARIOS[scenario](generate_table(seed=seed)),
            ComparedTopic(seed=seed, encoding=encoding),
        )
        spec = tables[0].create_spec()
        *_, session = (topic.run_session(spec, table.create_submissions(spec)) for table in tables)
        columns = [session.get_column(name) for name in ("mean", "honest_lower", "honest_upper")]
        # The second observation is the sum of the contributions' relative distances from the references.
        expected = tables[-1].compute_statistic()
        counts, deviations, *_ = read_any_observations(session, 100 * expected)
        rows.append(
            [*columns, expected * (1 + deviations / np.maximum(counts, 1)) + 0 * columns[0], expected]
        )
    means, lower, upper, plain_means, expected = np.concatenate(rows, axis=1)
    errors = [format_errors(compute_errors(values, expected)) for values in (means, plain_means)]
    bound = f"{np.nanmedian(lower / means - 1):+.0%}, {np.nanmedian(upper / means - 1):+.0%}"
    return " | ".join([*errors, bound, str(np.sum((expected < lower) | (expected > upper)))])


def measure_median(encoding):
    table, errors = generate_table(seed=SEEDS[0]), []
    spec, expected = table.create_spec("median"), table.compute_statistic("median")
    topics = [ComparedTopic(seed=seed, encoding=encoding) for seed in SEEDS]
    for _ in range(2):
        medians = [
            topic.run_session(spec, table.create_submissions(spec)).get_column("median") for topic in topics
        ]
        errors.append(format_errors(compute_errors(np.array(medians), expected)))
    return " | ".join(errors)


def measure_liars(liar_count, encoding):
    table = generate_table(seed=SEEDS[0])
    spec, references = table.create_spec(), 100 * table.compute_statistic()

    def run_strategy(strategy, count):
        topic, means = ComparedTopic(seed=SEEDS[0], encoding=encoding), []
        for factors in [strategy[0]] * 11 + [strategy[1]]:
            liars = [partial(claim_costs, factor * references) for factor in np.resize(factors, count)]
            means.append(topic.run_session(spec, table.create_submissions(spec), liars).get_column("mean"))
        return means

    honest, runs = run_strategy(STRATEGIES[0], 0), [run_strategy(item, liar_count) for item in STRATEGIES]
    shifts = [
        max((compute_errors(run[index], honest[index]) for run in runs), key=np.median) for index in (0, -1)
    ]
    return " | ".join(map(format_errors, shifts))


def read_any_observations(session, references):
    """Like `read_observations`, also for a histogram."""
    layout, totals = session.plan.layout, session.totals
    if not isinstance(layout, HistogramLayout):
        return read_observations(session, references)
    observations = np.zeros((7, len(references)))
    for item, estimate in layout.estimate_classes(totals.total, totals.opened_groups):
        ratios = estimate.prices / references[item.lanes]
        # Members outside the center knot never omit themselves, so their number has less noise.
        is_outer = np.arange(len(ratios))[:, np.newaxis] != item.knots.center_indexes
        values = [1, ratios - 1, *(np.maximum(ratios - x, 0) for x in (0.7, 1, 1.3, 1.7)), is_outer]
        observations[:, item.lanes] = [(estimate.opened_counts * value).sum(axis=0) for value in values]
    return observations * totals.opened_groups


def measure_subtraction(name, changes_ranges, encoding):
    """An organizer that `changes_ranges` in every period gets a grid in each."""
    (participation, skipped_count), scores = PARTICIPATIONS[name], []
    for seed in SEEDS:
        table, topic = generate_table(lane_count=8000), ComparedTopic(seed=seed, encoding=encoding)
        present, observations = table.present.copy(), []
        is_served = present[0] = np.random.default_rng(seed).random(present.shape[1]) < 0.5
        references = np.mean(table.costs[1:], axis=0, where=present[1:])
        for participates in participation:
            table = replace(table, present=present, ranges=table.ranges + np.array([0, changes_ranges]))
            spec = table.create_spec()
            victim, *others = table.create_submissions(spec)
            session = topic.run_session(spec, [victim if participates else None, *others])
            observations.append(read_any_observations(session, references))
        arguments = np.array(observations[skipped_count:]), np.array(participation[skipped_count:], bool)
        score = score_attack(*arguments, is_served, table.costs[0] / references - 1)
        scores.append((score.rms_error, score.lane_accuracy))
    return "{:.2f} | {:.0%}".format(*np.mean(scores, axis=0))


def measure_costs(member_count, encoding):
    table = generate_table(0, member_count, member_count=member_count)
    spec, topic, cells = table.create_spec(), ComparedTopic(member_count, encoding=encoding), []
    submissions = table.create_submissions(spec)
    for _ in range(2):
        layout = topic.run_session(spec, submissions).plan.layout
        witness = layout.build_witness(submissions[0], bytes(32), bytes(32))
        prove_ms, verify_ms = np.median([measure_proof(layout.circuit, witness) for _ in range(21)], axis=0)
        proof_kilobytes = layout.circuit.parameters.proof_size // 1000
        cells.append(f"{layout.length}; {proof_kilobytes}; {prove_ms:.2f}; {verify_ms:.2f}")
    return " | ".join(cells)


SECTIONS = {
    "accuracy": (
        "Scenario | Encoding | Error | Of the plain mean | Bound for two liars | Its misses",
        measure_accuracy,
        [(name,) for name in SCENARIOS],
    ),
    "median": ("Encoding | Error of the median, first period | Second", measure_median, [()]),
    "liars": ("Liars | Encoding | Worst shift, first period | 12th", measure_liars, [(1,), (2,), (5,)]),
    "subtraction": (
        "Member | New ranges | Encoding | Cost error, RMS | Lanes identified",
        measure_subtraction,
        [*((name, False) for name in PARTICIPATIONS), (next(iter(PARTICIPATIONS)), True)],
    ),
    "costs": (
        "Members | Encoding | First period: elements; KB of proof; CPU ms to prove; to verify | Later",
        measure_costs,
        [(1000,), (10_000,)],
    ),
}

if __name__ == "__main__":
    for section in sys.argv[1:] or SECTIONS:
        header, measure, cases = SECTIONS[section]
        print_rows(header, measure, [(*case, encoding) for case in cases for encoding in ENCODINGS])
