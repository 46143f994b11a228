"""Compares a profit session with a central solver on 2,000 lanes, with liars and 5% absent per later pass.

    python -m benchmarks.linked_costs [--members 16] [--density 0.75] [--first-seed 101] [--seeds 8]

It adds the production vectors directly. A liar claims every lane with the largest weight and the most extreme
value in every pass. The last line is an attacker that knows all other members' answers exactly.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from peermean.statistics.spec import DEFAULT_PASS_COUNT, Objective
from peermean.testing.fleet_market import FleetMarket
from peermean.testing.profit_passes import run_passes

LANE_COUNT, ABSENT_SHARE = 2000, 0.05


def measure_identification(search, fleets, pass_count, generator):
    """Return the best balanced accuracy of a threshold on a member's mean answer plus the summed noise."""
    spec = search.create_pass_spec()
    deviation = spec.noise_amplitudes[0] * np.sqrt(search.member_count / 3 / pass_count)
    answers = np.concatenate(
        [
            search.compute_answer(fleet, bytes([index]), 0.04).costs[fleet.find_lane_indexes(search.spec)]
            for index, fleet in enumerate(fleets[:100])
        ]
    )
    noise = generator.normal(0, deviation, len(answers))
    limits = deviation * np.linspace(0.5, 4, 36)
    return max(np.mean(abs(answers + noise) > limit) + np.mean(abs(noise) <= limit) for limit in limits) / 2


def measure_seed(arguments, seed):
    market = FleetMarket(arguments.members, LANE_COUNT, arguments.density, seed)
    spec = market.create_spec("2027-01", Objective("profit", pass_count=arguments.passes))
    fleets, optimum = list(map(market.create_fleet, range(arguments.members))), market.solve_centrally()
    compute_loss = partial(market.compute_lost_share, optimum=optimum)
    search = run_passes(spec, fleets, seed, absent_share=ABSENT_SHARE)
    figures = {
        "lost profit, exact optimum without linked costs": compute_loss(market.compute_unlinked_prices()),
        "lost profit, first pass": compute_loss(search.iterates[0]),
        "lost profit, 4 passes": compute_loss(replace(search, iterates=search.iterates[:4]).compute_prices()),
        "lost profit, all passes": compute_loss(search.compute_prices()),
        "median price error": np.nanmedian(abs(search.compute_prices() / optimum - 1)),
        "median last step": np.nanmedian(abs(search.iterates[-1] / search.iterates[-2] - 1)),
    }
    ones = np.ones(LANE_COUNT)
    strategies = {
        "up": ones,
        "down": -ones,
        "away": np.sign(np.nan_to_num(search.compute_prices()) - optimum),
    }
    for liar_count in (1, 2):
        for name, directions in strategies.items():
            attacked = run_passes(spec, fleets, seed, [directions] * liar_count, ABSENT_SHARE)
            figures[f"lost profit, {liar_count} lying {name}"] = compute_loss(attacked.compute_prices())
    for count in (1, 5):
        accuracy = measure_identification(search, fleets, count, np.random.default_rng(seed))
        figures[f"lanes identified from {count} isolated answers"] = accuracy
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=16)
    parser.add_argument("--density", type=float, default=0.75)
    parser.add_argument("--passes", type=int, default=DEFAULT_PASS_COUNT)
    parser.add_argument("--first-seed", type=int, default=101)
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.processes) as executor:
        rows = list(executor.map(partial(measure_seed, arguments), seeds))
    for name in rows[0]:
        values = 100 * np.array([row[name] for row in rows])
        print(f"{name:50} {values.mean():6.2f}% ({values.min():.2f} to {values.max():.2f})")


if __name__ == "__main__":
    main()
