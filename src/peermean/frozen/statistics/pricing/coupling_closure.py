"""Finds the lanes whose prices follow from known ones through couplings, which may form cycles."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from peermean.frozen.statistics.spec import BooleanArray, Coupling, SessionSpec


class CouplingClosure:
    """`is_known` has the added lanes, and each lane of a coupling whose terms are all known."""

    def __init__(self, spec: SessionSpec, couplings: Sequence[Coupling], is_known: BooleanArray) -> None:
        self.is_known: BooleanArray = np.zeros(spec.lane_count, np.bool_)
        self._coupling_lanes = [spec.lane_indexes[item.lane] for item in couplings]
        self._unknown_counts = [len(item.terms) for item in couplings]
        self._rows_by_term: defaultdict[int, list[int]] = defaultdict(list)
        self._terms_by_lane: defaultdict[int, list[int]] = defaultdict(list)
        for row, coupling in enumerate(couplings):
            for name in coupling.terms:
                self._rows_by_term[spec.lane_indexes[name]].append(row)
                self._terms_by_lane[self._coupling_lanes[row]].append(spec.lane_indexes[name])
        self._add_lanes(np.flatnonzero(is_known).tolist())

    def add_needed_lanes(self, is_candidate: BooleanArray) -> BooleanArray:
        """Add and return each candidate that does not follow from the lanes before it."""
        is_needed = np.zeros_like(is_candidate)
        for lane in self._iterate_postorder(np.flatnonzero(is_candidate).tolist()):
            if is_candidate[lane] and not self.is_known[lane]:
                is_needed[lane] = True
                self._add_lanes([lane])
        return is_needed

    def _add_lanes(self, lanes: list[int]) -> None:
        while lanes:
            if not self.is_known[lane := lanes.pop()]:
                self.is_known[lane] = True
                for row in self._rows_by_term.get(lane, ()):
                    self._unknown_counts[row] -= 1
                    if not self._unknown_counts[row]:
                        lanes.append(self._coupling_lanes[row])

    def _iterate_postorder(self, roots: list[int]) -> Iterator[int]:
        """Yield each lane after its terms, except for those that close a cycle."""
        stack, visited = [(lane, False) for lane in roots], set()
        while stack:
            lane, is_expanded = stack.pop()
            if is_expanded:
                yield lane
            elif lane not in visited and not self.is_known[lane]:
                visited.add(lane)
                stack += [(lane, True), *((term, False) for term in sorted(self._terms_by_lane[lane]))]
