"""Places cheaters in a graph within the fault bound."""

from collections.abc import Iterable, Sequence

from peermean.membership.graph import FAULT_BOUND, RandomStream


def place_cheaters(
    neighbors: Sequence[Sequence[int]],
    count: int | None,
    seed: bytes | int,
    excluded: Iterable[int] = (0,),
    required: Sequence[int] = (),
) -> list[int]:
    """Choose `count` random vertices outside `excluded`, with at most F among the neighbors of any vertex.

    They include `required`, which has at most F vertices. `count=None` gives a maximal set. Raise ValueError
    if no greedy attempt finds `count` vertices.
    """
    random = RandomStream("cheater placement", seed)
    candidates = sorted(set(range(len(neighbors))).difference(excluded, required))
    largest_count = 0
    for _ in range(50):
        shuffled = sorted(candidates, key=lambda _: random.draw_index(2**63))
        chosen = _place_greedily(neighbors, [*required, *shuffled])
        if count is None or len(chosen) >= count:
            return sorted(chosen[:count])
        largest_count = max(largest_count, len(chosen))
    raise ValueError(
        f"cannot place {count} cheaters among {len(neighbors)} members with at most {FAULT_BOUND} "
        f"per neighborhood; the largest placement found has {largest_count}"
    )


def _place_greedily(neighbors: Sequence[Sequence[int]], candidates: Iterable[int]) -> list[int]:
    cheater_counts = [0] * len(neighbors)
    chosen = []
    for vertex in candidates:
        if all(cheater_counts[neighbor] < FAULT_BOUND for neighbor in neighbors[vertex]):
            chosen.append(vertex)
            for neighbor in neighbors[vertex]:
                cheater_counts[neighbor] += 1
    return chosen
