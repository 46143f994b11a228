"""Rounds and bytes for each resolution of the codes: python -m benchmarks.alternatives.iterative_mixing"""

import argparse

import numpy as np

from benchmarks.alternatives.iterative_mixing import schedule as planning
from benchmarks.alternatives.iterative_mixing.simulation import mix_values
from peermean.crypto.field import MODULUS, sum_vectors
from peermean.membership.graph import generate_graph

CODE_DEVIATIONS = (2, 3, 4, 5, 6, 8, 12)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--absent-share", type=float, default=0.0)
    parser.add_argument("--length", type=int, default=4000)
    parser.add_argument("--deviations", type=float, nargs="+", default=CODE_DEVIATIONS)
    arguments = parser.parse_args()
    neighbor_array = np.array(generate_graph(arguments.members, 8, 0), np.int32)
    generator = np.random.default_rng(0)
    dealer_mask = generator.random(arguments.members) >= arguments.absent_share
    values = generator.integers(0, MODULUS, (arguments.members, arguments.length), np.uint32)
    expected = sum_vectors(values[dealer_mask])
    for deviation in arguments.deviations:
        planning.CODE_DEVIATION = deviation
        planning.derive_schedule.cache_clear()
        run = mix_values(
            neighbor_array, dealer_mask, planning.plan_schedule(neighbor_array, dealer_mask), values
        )
        exact_count = sum(np.array_equal(total, expected) for total in run.sums)
        print(
            f"deviation {deviation}: {len(run.codes)} rounds, {run.sent_bytes / len(run.sums) / 1000:.0f} KB "
            f"per dealer, {exact_count} of {len(run.sums)} sums exact"
        )


if __name__ == "__main__":
    main()
