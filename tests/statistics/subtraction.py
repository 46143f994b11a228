"""An attacker who subtracts the sessions without one member from those with it.

It sees every opened sum, not only the published figures, and knows that nobody else's data changes. It fits
its estimator on half of the lanes, for which it is told the answer, and is scored on the other half.
"""

from dataclasses import astuple, dataclass, replace

import numpy as np

from peermean.statistics.pricing.piecewise import interpolate_values
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.protected.opening import merge_columns
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar
from tests.statistics.markets import compute_errors, generate_table
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.unbounded_topic import UnboundedTopic


@dataclass(frozen=True)
class AttackScore:
    """The cost errors are relative to guessing the mean. `lane_accuracy` is 0.5 by chance."""

    rms_error: float
    median_error: float
    lane_accuracy: float


def read_observations(session, references):
    """Return the count, the sum of the relative deviations from `references`, and every other sum."""
    layout, totals = session.plan.layout, session.totals
    if not isinstance(layout, ProtectedLayout):
        counts = session.get_column("count")
        return np.stack([counts, counts * (100 * session.get_column("mean") / references - 1)])

    def read_class(item):
        sums, lane_references = item.sums, references[item.lanes]
        knots = sums.lane_class.knots / lane_references
        rows = [item.counts, sums.counts * (sums.plain_means / lane_references - 1) * item.is_published]
        # The summed excess of the costs over each threshold shows on which side of it the member is.
        rows += [
            (np.diff(np.maximum(knots, x), axis=0) * sums.segments).sum(axis=0) for x in (0.7, 1, 1.3, 1.7)
        ]
        rows += [sums.total_weights * (sums.weighted_means - sums.means) / lane_references]
        return np.stack(rows + read_price_sums(item, lane_references))

    return merge_columns(layout.open_classes(totals.total, totals.opened_groups), read_class)


def read_price_sums(item, references):
    """Return the histogram of volumes, or a price table's survey and its slopes around `references`."""
    if (table := item.table) is None:
        kinds = ("volume knot", "distant volume knot") if len(item.encoding.volume_knots) > 1 else ()
        return [item.read_sums(kind).sum(axis=0) for kind in kinds]
    prices = np.outer([0.4, 0.7, 0.85, 0.95, 1, 1.05, 1.2, 1.4, 2.5], references)
    slopes = interpolate_values(table.parameters.points, table.slopes, prices)
    deviations = table.survey.minimizers.counts * (table.parameters.minimizer_knots / references - 1)
    return [*slopes, *(slopes * table.survey.counts / np.ptp(slopes, axis=0).clip(1)), deviations.sum(axis=0)]


def predict_held_out(features, targets):
    """Fit on the even lanes and predict the odd ones, and vice versa."""
    matrix, predictions = np.column_stack([np.ones(len(targets)), *features]), np.zeros(len(targets))
    for parity in (0, 1):
        coefficients = np.linalg.lstsq(matrix[parity::2], targets[parity::2], rcond=1e-9)[0]
        predictions[1 - parity :: 2] = matrix[1 - parity :: 2] @ coefficients
    return predictions


def attack_member(table, participation, kind="mean", mode="protected", skipped_count=0, seed=0):
    """Attack member 0, which serves half of the lanes and takes part where `participation` is true.

    The attacker does not use the first `skipped_count` periods.
    """
    present = table.present.copy()
    is_served = present[0] = np.random.default_rng(seed).random(present.shape[1]) < 0.5
    table = replace(table, present=present)
    spec, topic = table.create_spec(kind, mode), UnboundedTopic(seed=seed)
    victim, *others = table.create_submissions(spec)
    references = np.mean(table.costs[1:], axis=0, where=present[1:])
    sessions = [
        topic.run_session(spec, [victim if participates else None, *others]) for participates in participation
    ]
    observations = np.stack([read_observations(item, references) for item in sessions[skipped_count:]])
    participates = np.array(participation[skipped_count:], bool)
    return score_attack(observations, participates, is_served, table.costs[0] / references - 1)


def compute_mean_score(seeds, *arguments, **options):
    """Average `attack_member` over `seeds`. Each has its own market, whose outliers dominate `rms_error`."""
    scores = [
        attack_member(generate_table(lane_count=4000, seed=seed), *arguments, **options, seed=seed)
        for seed in seeds
    ]
    return AttackScore(*np.mean(list(map(astuple, scores)), axis=0))


def score_attack(observations, participates, is_served, deviations):
    """`deviations` are the member's true relative distances from the references of `observations`."""
    differences = observations[participates].mean(axis=0) - observations[~participates].mean(axis=0)
    # A count is never too large, so its maximum is the best estimate.
    count_steps = observations[participates, 0].max(axis=0) - observations[~participates, 0].max(axis=0)
    features = [*differences, *(count_steps >= step for step in (0, 1, 2))]
    is_guessed = predict_held_out([*features, np.abs(differences[1])], is_served.astype(float)) > 0.5
    features += [differences[1] * row for row in (*differences[2:3], np.abs(differences[1]), count_steps)]
    deviations = deviations[is_served]
    guesses = predict_held_out([row[is_served] for row in features], deviations)
    errors = np.clip(guesses, deviations.min(), deviations.max()) - deviations
    return AttackScore(
        rms_error=np.sqrt(np.mean(errors**2) / np.mean(deviations**2)),
        median_error=np.median(np.abs(errors)) / np.median(np.abs(deviations)),
        lane_accuracy=np.mean(is_guessed == is_served),
    )


def estimate_lone_costs(topic, spec, submission, session_count):
    """Four colluders subtract their own inputs from each sum, and steer the center onto their estimate."""
    estimates = [np.full(spec.lane_count, 190_000.0)]
    for _ in range(session_count):
        liar = Liar(1, references=np.nanmean(estimates, axis=0))
        session = topic.run_session(spec, [submission], [liar] * 4)
        layout, totals = session.plan.layout, session.totals
        classes = layout.open_classes(totals.total, totals.opened_groups)
        own_costs = layout.describe_levels(layout.create_levels(liar.references), None).costs
        sums = merge_columns(
            classes, lambda item: np.where(item.is_published, 5 * item.sums.plain_means, np.nan)
        )
        estimates.append(sums - 4 * own_costs)
    return np.nanmean(estimates[1:], axis=0)


def attack_lone_carriers(carrier_count, session_count, **topic_fields):
    """Return the colluders' errors in percent on 10 lanes of each carrier."""
    spec = create_spec([(400, 6000)] * 10, mode="protected")
    (submission,) = create_submissions([np.linspace(150_000, 230_000, 10)])
    topics = (Topic(seed=seed, **topic_fields) for seed in range(carrier_count))
    estimates = [estimate_lone_costs(topic, spec, submission, session_count) for topic in topics]
    return compute_errors(np.array(estimates), submission.costs)
