"""Strategies of a member that sends any input that it can prove, on every lane."""

from dataclasses import dataclass, field, replace
from functools import cache

import numpy as np

from peermean.testing.topic import Topic
from tests.statistics.markets import SESSIONS, compute_errors, generate_table
from tests.statistics.unbounded_topic import UnboundedTopic


def claim_maximum(layout):
    """The strategy `max-input`."""
    return layout.create_extreme_witness()


MAX_INPUT = (claim_maximum, claim_maximum)


@dataclass(frozen=True)
class Liar:
    """Claims `factor` times the honest means `references`, in cents, and `weight_share` of the cap."""

    factor: float
    weight_share: float = 1
    references: np.ndarray | float = field(default=190_000, repr=False, compare=False)

    def __call__(self, layout):
        return layout.encode_levels(layout.create_levels(self.factor * self.references, self.weight_share))


def list_strategies(has_weights=False):
    """Return pairs of the liar before the measured session and the liar in it."""
    strategies = [(Liar(factor), Liar(factor)) for factor in (-1, 0.4, 0.6, 1.4, 1.7, 2.3, 100)]
    strategies += [(Liar(-1), Liar(100)), (Liar(100), Liar(-1))]
    if has_weights:
        strategies += [(Liar(factor, 0), Liar(factor)) for factor in (-1, 100)] + [(Liar(4.5, 0),) * 2]
    return strategies


def run_periods(table, kind, strategy=None, liar_count=0, period_count=12, mode="protected", **fields):
    """Return the statistic in the first and the last period, each prepared and attacked by the liars."""
    spec, topic, results = table.create_spec(kind, mode), UnboundedTopic(**fields), []
    submissions = table.create_submissions(spec)
    preparation, attack = (
        replace(liar, references=100 * table.compute_statistic()) if isinstance(liar, Liar) else liar
        for liar in strategy or (None, None)
    )
    for period in range(period_count):
        if period in (0, period_count - 1):
            session = replace(topic).run_session(spec, submissions, [attack] * liar_count)
            results.append(session.get_column(SESSIONS[kind][0]))
        if period < period_count - 1:
            topic.run_session(spec, submissions, [preparation] * liar_count)
    return results


def run_seeds(seed_count, *arguments, **options):
    """Return the values of `run_periods` by period, seed and lane."""
    return np.stack([run_periods(*arguments, **options, seed=seed) for seed in range(seed_count)], axis=1)


@cache
def run_honest_seeds(seed_count, kind, **table_options):
    return run_seeds(seed_count, generate_table(**table_options), kind)


def compute_worst_shifts(kind, liar_count, seed_count=1, **table_options):
    """Return the pooled shifts in the first and in the twelfth period, each for the worst strategy."""
    table, honest_results = (
        generate_table(**table_options),
        run_honest_seeds(seed_count, kind, **table_options),
    )
    liars = claim_maximum, Liar(-1), Liar(1.7), Liar(4.5, weight_share=0)
    runs = [run_seeds(seed_count, table, kind, (liar, liar), liar_count) for liar in liars]
    return [
        max((compute_errors(results[index], honest) for results in runs), key=np.median)
        for index, honest in enumerate(honest_results)
    ]


def find_max_withheld_share(table, factor, liar_count, period_count=12):
    """Liars claim `factor` times the honest means. In one period they leave, or claim an end of the range."""
    spec, topic, shares = table.create_spec(), Topic(), []
    submissions, liar = (
        table.create_submissions(spec),
        Liar(factor, references=100 * table.compute_statistic()),
    )
    for _ in range(period_count):
        attacks = [(replace(topic), liars) for liars in ([], [Liar(-1)], [claim_maximum])]
        for attacked_topic, liars in [*attacks, (topic, [liar])]:
            means = attacked_topic.run_session(spec, submissions, liars * liar_count).get_column("mean")
            shares.append(np.isnan(means).mean())
    return max(shares)
