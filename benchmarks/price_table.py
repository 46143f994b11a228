"""Measures protected prices on generated markets: their error, margin and tolerance, and what liars gain.

The production vectors are added directly. Figures are medians (95th percentiles) in percent, over the lanes
of all seeds. The constants of the price table were chosen on the seeds below 200.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.statistics.price_markets import (
    MARKETS,
    STRATEGIES,
    create_market,
    create_periods,
    pool_scores,
    run_topic,
    score_session,
)


def measure_seed(options, name, seed):
    """Return the scores of the first period and of the last, with each attack's shifts among them."""
    market = create_market(name, seed, options.lanes)
    market, optimum = market.add_budget(options.budget) if options.budget else (market, market.find_optimum())
    run = partial(run_topic, market, create_periods(market, seed), seed)
    sessions = run()
    scores = [score_session(session, optimum) for session in sessions]
    for liar_count in options.liars:
        for strategy in STRATEGIES:
            for score, honest, attacked in zip(scores, sessions, run(strategy, liar_count), strict=True):
                ratios = attacked.get_column("price") / honest.get_column("price")
                score[liar_count, strategy] = 100 * np.abs(ratios - 1)
                score[liar_count, strategy, "is_withheld"] = np.isnan(attacked.get_column("price"))
    return scores


def format_quantiles(values):
    values = values[~np.isnan(values)]
    return f"{np.median(values):.2f} ({np.quantile(values, 0.95):.1f})" if len(values) else "-"


def format_row(name, period, scores, liar_counts):
    is_published = ~np.isnan(scores["error"])
    cells = [name, period, f"{100 - 100 * is_published.mean():.1f}"]
    cells += [format_quantiles(scores[key]) for key in ("error", "margin")]
    cells += [f"{100 * scores['is_covered'].mean():.1f}", format_quantiles(scores["tolerance"])]
    cells.append(f"{100 * np.mean(scores['tolerance'] < 0.5):.0f}")
    for liar_count in liar_counts:
        attacks = [scores[liar_count, strategy] for strategy in STRATEGIES]
        worst = max(attacks, key=lambda shifts: np.nanmedian(np.append(shifts, 0)))
        shares = [100 * scores[liar_count, strategy, "is_withheld"].mean() for strategy in STRATEGIES]
        cells.append(f"{format_quantiles(worst)}, {min(shares):.0f} to {max(shares):.0f} withheld")
    return " | ".join(cells)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--markets", nargs="+", default=MARKETS, metavar="NAME")
    parser.add_argument("--first-seed", type=int, default=301)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--lanes", type=int, default=520)
    parser.add_argument("--liars", type=int, nargs="*", default=(), help="Each count takes 8 more runs")
    parser.add_argument("--budget", type=float, help="Limit the prices' sum to this share of the free one")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    headings = [
        "Market",
        "Period",
        "Withheld",
        "Error",
        "Margin",
        "Covered or withheld",
        "Tolerance",
        "Under 0.5",
    ]
    print(" | ".join(headings + [f"{count} liars" for count in options.liars]))
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.processes) as executor:
        runs = {name: executor.map(partial(measure_seed, options, name), seeds) for name in options.markets}
        for name, results in runs.items():
            for period, scores in zip(("first", "later"), zip(*results, strict=True), strict=True):
                print(format_row(name, period, pool_scores(scores), options.liars), flush=True)


if __name__ == "__main__":
    main()
