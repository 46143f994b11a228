"""Searches generated markets for the largest shift by one liar and by two.

Run from the repository root: python -m benchmarks.steering [--seeds N] [KIND ...]
A ratio is the shift per liar, in units of the honest contributions' range over their count. The target is 2.
The adjusted ratio allows for a band's reach beyond the honest costs, or for a price's least range.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.statistics.steering import KINDS, RANGES, search_shifts


def measure_case(seed_count, case):
    results = [item for seed in range(seed_count) for item in search_shifts(*case, seed)]
    ratios = np.concatenate([item.compute_ratios() for item in results])
    adjusted = np.concatenate([item.compute_adjusted_ratios(case[0]) for item in results])
    is_published = ~np.isnan(ratios)
    cells = [f"{share:.1%}" for share in (1 - is_published.mean(), np.mean(ratios[is_published] > 2))]
    return *case, *cells, f"{np.mean(adjusted[is_published] > 2):.1%}", f"{np.nanmax(adjusted):.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=KINDS, metavar="KIND")
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    print("Session | Range | Lanes | History | Withheld | Ratio over 2 | Adjusted | Largest adjusted ratio")
    cases = itertools.product(options.kinds, RANGES, (500, 501), (False, True))
    with ProcessPoolExecutor(options.processes) as executor:
        for row in executor.map(partial(measure_case, options.seeds), cases):
            print(*row, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
