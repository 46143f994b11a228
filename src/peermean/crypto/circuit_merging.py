"""One circuit that proves several *source* circuits, with one blinding.

A proof grows with its number of rows, and a row holds lanes of one block only. Blocks of different sources
therefore become one block wherever they differ only in their lane counts. The lanes of an output occupy
consecutive positions, so the merged vector is a permutation of the sources' vectors:

    sources   [counts 0][costs 0]  [counts 1][costs 1]
    merged    [counts 0][counts 1][costs 0][costs 1]

A *region* is the range of positions at one output offset. Blocks that share a region must keep their lanes
aligned, and are merged as one *component*. A source with per-lane constants, or with outputs that overlap at
different offsets, keeps its own blocks.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import accumulate, pairwise
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.constraint_system import PADDING_SOURCE, BlockDefinition
from peermean.crypto.hashing import compute_digest


class _Component(NamedTuple):
    blocks: dict[int, BlockDefinition]
    """By index in the source."""
    regions: dict[int, int]
    """The length of each region, by offset in the source."""

    @property
    def lane_count(self) -> int:
        return max(block.lane_count for block in self.blocks.values())

    def compute_structure_digest(self) -> bytes:
        """Cover everything but the lane counts and the offsets."""
        offsets = list(self.regions)
        structure = [
            (
                block.variable_count,
                [list(constraint.terms.items()) for constraint in block.constraints],
                [(offsets.index(offset), *output.terms.items()) for offset, output in block.outputs],
                list(block.derived_variables.items()),
            )
            for block in self.blocks.values()
        ]
        return compute_digest("circuit structure", structure)


_cached_components: WeakKeyDictionary[Circuit, list[tuple[bytes, _Component]] | None] = WeakKeyDictionary()
"""The results of `_analyze_source`. A holder merges the same sources for each distinct batch."""


class MergedCircuit:
    """Consumes the constraints of `sources`. The zero witness must satisfy each, with a zero output.

    With an `alignment` above 1, each region starts at a multiple of it, and the positions in between are
    proven to be zero. Then a single source is rearranged too, and `sources` stay usable for other batches.
    """

    def __init__(self, sources: Sequence[Circuit], alignment: int = 1) -> None:
        self._alignment = alignment
        self._blocks: list[BlockDefinition] = []
        self._length = 0
        self._lane_starts: list[dict[int, tuple[int, int]]] = [{} for _ in sources]
        """Per source and block: the merged block, and the first lane there."""
        self._position_ranges: list[list[tuple[slice, slice]]] = [[] for _ in sources]
        """Per source: ranges of its own vector, each with its range in the merged vector."""
        is_rearranged = len(sources) > 1 or alignment > 1
        unmerged_indexes, groups = _group_components(sources, is_rearranged)
        for index in unmerged_indexes:
            self._append_source(index, sources[index])
        for components in groups:
            self._append_components(components)
        self.circuit = Circuit(self._blocks, self._length) if is_rearranged else sources[0]
        if len(sources) > 1 and alignment == 1:
            for source in sources:
                source.release_constraints()
        del self._blocks

    def merge_witnesses(self, witnesses: Sequence[Witness]) -> Witness:
        merged = self.circuit.create_witness()
        for lane_starts, witness in zip(self._lane_starts, witnesses, strict=True):
            for index, (merged_index, start) in lane_starts.items():
                values = witness.blocks[index]
                merged.blocks[merged_index][:, start : start + values.shape[1]] = values
        return merged

    def get_position_ranges(self, index: int) -> list[tuple[slice, slice]]:
        """Return the regions of source `index` in its own order, each with its range in the merged vector."""
        return sorted(self._position_ranges[index], key=lambda ranges: ranges[0].start)

    def _align_length(self, length: int) -> int:
        return length + -length % self._alignment

    def _append_source(self, source_index: int, source: Circuit) -> None:
        for index, block in enumerate(source.blocks):
            self._lane_starts[source_index][index] = (len(self._blocks), 0)
            outputs = [(self._length + offset, output) for offset, output in block.outputs]
            lane_sources = np.full(block.lane_count, source_index, np.int16)
            self._blocks.append(replace(block, outputs=outputs, lane_sources=lane_sources))
        self._add_range(source_index, 0, self._length, source.blinding_offset)
        self._length += self._align_length(source.blinding_offset)

    def _append_components(self, components: list[tuple[int, _Component]]) -> None:
        """Concatenate `components` of one structure, each with its source. A shorter block is padded."""
        lane_counts = (self._align_length(component.lane_count) for _, component in components)
        *starts, lane_count = accumulate(lane_counts, initial=0)
        _, first = components[0]
        offsets = {offset: self._length + index * lane_count for index, offset in enumerate(first.regions)}
        lane_sources = np.full((len(first.blocks), lane_count), PADDING_SOURCE, np.int16)
        for (source_index, (blocks, regions)), start in zip(components, starts, strict=True):
            for rank, (index, block) in enumerate(blocks.items()):
                self._lane_starts[source_index][index] = (len(self._blocks) + rank, start)
                lane_sources[rank, start : start + block.lane_count] = source_index
            for (offset, length), merged_offset in zip(regions.items(), offsets.values(), strict=True):
                self._add_range(source_index, offset, merged_offset + start, length)
        for block, sources in zip(first.blocks.values(), lane_sources, strict=True):
            outputs = [(offsets[offset], output) for offset, output in block.outputs]
            self._blocks.append(replace(block, lane_count=lane_count, outputs=outputs, lane_sources=sources))
        self._length += len(offsets) * lane_count

    def _add_range(self, source_index: int, source_start: int, merged_start: int, length: int) -> None:
        ranges = slice(source_start, source_start + length), slice(merged_start, merged_start + length)
        self._position_ranges[source_index].append(ranges)


def _group_components(
    sources: Sequence[Circuit], is_rearranged: bool
) -> tuple[list[int], list[list[tuple[int, _Component]]]]:
    """Return the indexes of the sources that keep their blocks, and the others' components by structure."""
    unmerged_indexes = []
    groups: defaultdict[bytes, list[tuple[int, _Component]]] = defaultdict(list)
    for index, source in enumerate(sources):
        if is_rearranged and source not in _cached_components:
            _cached_components[source] = _analyze_source(source)
        if is_rearranged and (components := _cached_components[source]) is not None:
            for structure_digest, component in components:
                groups[structure_digest].append((index, component))
        else:
            unmerged_indexes.append(index)
    return unmerged_indexes, list(groups.values())


def _analyze_source(source: Circuit) -> list[tuple[bytes, _Component]] | None:
    """Return each component after its structure digest, or None if `source` must keep its blocks."""
    regions = sorted(_list_regions(source.blocks).items())
    has_overlap = any(start + length > stop for (start, length), (stop, _) in pairwise(regions))
    constraints = (constraint for block in source.blocks for constraint in block.constraints)
    coefficients = (value for constraint in constraints for value in constraint.terms.values())
    if has_overlap or not all(isinstance(value, int) for value in coefficients):
        return None
    return [(component.compute_structure_digest(), component) for component in _find_components(source)]


def _list_regions(blocks: Iterable[BlockDefinition]) -> dict[int, int]:
    lengths: dict[int, int] = {}
    for block in blocks:
        for offset, _ in block.outputs:
            lengths[offset] = max(lengths.get(offset, 0), block.lane_count)
    return lengths


def _find_components(source: Circuit) -> list[_Component]:
    components: list[_Component] = []
    for index, block in enumerate(source.blocks):
        blocks, offsets = {index: block}, {offset for offset, _ in block.outputs}
        for linked in [component for component in components if offsets & component.regions.keys()]:
            blocks = linked.blocks | blocks
        components = [component for component in components if not offsets & component.regions.keys()]
        components.append(_Component(blocks, _list_regions(blocks.values())))
    return components
