"""Rounds and bytes of mixing for each resolution of the codes. Run: python benchmarks/mixing_codes.py"""

import argparse

import numpy as np

from peermean.crypto.field import MODULUS
from peermean.protocol.manifest import mixing_schedule as planning
from peermean.protocol.manifest.mixing_graph import build_mixing_graph
from peermean.protocol.phases.mixing.codec import encode_codes
from peermean.protocol.phases.mixing.recurrence import Recurrence
from peermean.testing.simulator import create_members

CODE_DEVIATIONS = (2, 3, 4, 5, 6, 8, 12)


def measure_run(roster, dealer_mask, length, is_clustered):
    """Return the scheduled rounds, the first exact round, bytes sent per dealer, and peak code per band."""
    graph = build_mixing_graph(roster, dealer_mask, b"", is_clustered)
    schedule = planning.plan_graph_schedule(graph)
    dealers = np.flatnonzero(graph.vertex_mask).tolist()
    neighbors = {i: graph.list_adjacent_vertices(i) for i in dealers}
    values = np.random.default_rng(0).integers(0, MODULUS, (len(dealer_mask), length), np.uint32)
    expected = values[dealer_mask].sum(axis=0, dtype=np.uint64) % MODULUS
    first_states = graph.sum_clusters(values)
    recurrences = {i: Recurrence(schedule, first_states[i]) for i in dealers}
    byte_count = graph.is_clustered * 4 * length * sum(map(len, neighbors.values()))
    peak_share, first_exact_round = 0.0, None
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
    return schedule.round_count, first_exact_round, byte_count / dealer_mask.sum(), peak_share


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--absent-share", type=float, default=0.0)
    parser.add_argument("--length", type=int, default=4000)
    parser.add_argument("--deviations", type=float, nargs="+", default=CODE_DEVIATIONS)
    parser.add_argument("--clustered", action="store_true", help="mix among cluster heads")
    arguments = parser.parse_args()
    _, roster = create_members(arguments.members, 8, 0)
    dealer_mask = np.random.default_rng(0).random(arguments.members) >= arguments.absent_share
    for deviation in arguments.deviations:
        planning.CODE_DEVIATION = planning.CLUSTERED_CODE_DEVIATION = deviation
        planning.derive_schedule.cache_clear()
        round_count, exact_round, byte_count, peak_share = measure_run(
            roster, dealer_mask, arguments.length, arguments.clustered
        )
        print(
            f"deviation {deviation}: {round_count} rounds, exact from round {exact_round}, "
            f"{byte_count / 1000:.0f} KB per dealer, peak code {peak_share:.2f} of the band"
        )


if __name__ == "__main__":
    main()
