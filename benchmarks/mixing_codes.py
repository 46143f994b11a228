"""Rounds and bytes of mixing for each resolution of the codes. Run: python benchmarks/mixing_codes.py"""

import argparse
from types import SimpleNamespace

import numpy as np

from peermean.crypto.field import MODULUS
from peermean.membership.graph import generate_graph
from peermean.protocol.manifest import mixing_schedule as planning
from peermean.protocol.phases.mixing.codec import encode_codes
from peermean.protocol.phases.mixing.recurrence import Recurrence

CODE_DEVIATIONS = (2, 3, 4, 5, 6, 8, 12)


def measure_run(neighbor_array, dealer_mask, length):
    """Return the scheduled rounds, the first exact round, bytes sent per dealer, and peak code per band."""
    schedule = planning.plan_schedule(
        SimpleNamespace(neighbor_array=neighbor_array, neighbors=neighbor_array), dealer_mask
    )
    dealers = np.flatnonzero(dealer_mask).tolist()
    neighbors = {i: [j for j in neighbor_array[i].tolist() if dealer_mask[j]] for i in dealers}
    values = np.random.default_rng(0).integers(0, MODULUS, (len(dealer_mask), length), np.uint32)
    expected = values[dealer_mask].sum(axis=0, dtype=np.uint64) % MODULUS
    recurrences = {i: Recurrence(schedule, values[i]) for i in dealers}
    byte_count, peak_share, first_exact_round = 0, 0.0, None
    for round_index, band in enumerate(schedule.bands):
        codes = {i: recurrence.codes for i, recurrence in recurrences.items()}
        for i, recurrence in recurrences.items():
            if round_index > 0:
                byte_count += len(neighbors[i]) * len(encode_codes(codes[i]))
                peak_share = max(peak_share, np.abs(codes[i]).max() / band)
            recurrence.advance_round([codes[j] for j in neighbors[i]])
        is_exact = all(
            np.array_equal(item.compute_sum(len(dealers)), expected) for item in recurrences.values()
        )
        first_exact_round = (first_exact_round or round_index + 1) if is_exact else None
    return schedule.round_count, first_exact_round, byte_count / len(dealers), peak_share


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--absent-share", type=float, default=0.0)
    parser.add_argument("--length", type=int, default=4000)
    parser.add_argument("--deviations", type=float, nargs="+", default=CODE_DEVIATIONS)
    arguments = parser.parse_args()
    neighbor_array = np.array(generate_graph(arguments.members, 8, 0), np.int32)
    dealer_mask = np.random.default_rng(0).random(arguments.members) >= arguments.absent_share
    for deviation in arguments.deviations:
        planning.CODE_DEVIATION = deviation
        planning.derive_schedule.cache_clear()
        round_count, exact_round, byte_count, peak_share = measure_run(
            neighbor_array, dealer_mask, arguments.length
        )
        print(
            f"deviation {deviation}: {round_count} rounds, exact from round {exact_round}, "
            f"{byte_count / 1000:.0f} KB per dealer, peak code {peak_share:.2f} of the band"
        )


if __name__ == "__main__":
    main()
