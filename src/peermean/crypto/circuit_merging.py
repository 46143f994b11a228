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
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import accumulate, pairwise
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.constraint_system import PADDING_SOURCE, BlockDefinition
from peermean.crypto.hashing import compute_digest


@dataclass(frozen=True)
class _Component:
    blocks: dict[int, BlockDefinition]
    """By index in the source."""
    regions: dict[int, int]
    """The length of each region, by offset in the source."""

    @cached_property
    def lane_count(self) -> int:
        return max(block.lane_count for block in self.blocks.values())

    @cached_property
    def region_table(self) -> NDArray[np.intp]:
        """The rank, the offset in the source and the length of each region."""
        rows = [(rank, *region) for rank, region in enumerate(self.regions.items())]
        return np.array(rows, np.intp).reshape(-1, 3)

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


@dataclass(frozen=True)
class _Group:
    """Components of one structure, whose lanes are concatenated. A shorter block is padded."""

    components: list[tuple[int, _Component]]
    """Each after the index of its source."""
    lane_starts: list[int]
    lane_count: int
    offset: int
    """The merged position of the first region. Each further one follows after `lane_count` positions."""


_cached_components: WeakKeyDictionary[Circuit, list[tuple[bytes, _Component]] | None] = WeakKeyDictionary()
"""The results of `_analyze_source`. A holder merges the same sources for each distinct batch."""


class MergedCircuit:
    """Consumes the constraints of `sources`. The zero witness must satisfy each, with a zero output.

    With an `alignment` above 1, each region starts at a multiple of it, and the positions in between are
    proven to be zero. Then a single source is rearranged too, and `sources` stay usable for other batches.
    The blocks are merged at the first use of `circuit`, because a holder needs only the positions.
    """

    def __init__(self, sources: Sequence[Circuit], alignment: int = 1) -> None:
        self._sources = sources
        self._is_rearranged = len(sources) > 1 or alignment > 1
        unmerged_indexes, groups = _group_components(sources, self._is_rearranged)
        self._unmerged_offsets: dict[int, int] = {}
        """The merged position of each source that keeps its blocks."""
        self._groups: list[_Group] = []
        self.blinding_offset = 0
        for index in unmerged_indexes:
            self._unmerged_offsets[index] = self.blinding_offset
            self.blinding_offset += (
                sources[index].blinding_offset + -sources[index].blinding_offset % alignment
            )
        for components in groups:
            lane_counts = [item.lane_count + -item.lane_count % alignment for _, item in components]
            *starts, lane_count = accumulate(lane_counts, initial=0)
            self._groups.append(_Group(components, starts, lane_count, self.blinding_offset))
            self.blinding_offset += len(components[0][1].regions) * lane_count
        self.position_table = self._build_position_table()
        """For each region, in the sources' order: its source, its start there and here, and its length."""
        self._lane_starts: list[dict[int, tuple[int, int]]] = []
        """Per source and block: the merged block, and the first lane there."""
        if len(sources) > 1 and alignment == 1:
            self.circuit = self._merge_blocks()
            for source in sources:
                source.release_constraints()

    @cached_property
    def circuit(self) -> Circuit:
        return self._merge_blocks()

    def merge_witnesses(self, witnesses: Sequence[Witness]) -> Witness:
        merged = self.circuit.create_witness()
        for lane_starts, witness in zip(self._lane_starts, witnesses, strict=True):
            for index, (merged_index, start) in lane_starts.items():
                values = witness.blocks[index]
                merged.blocks[merged_index][:, start : start + values.shape[1]] = values
        return merged

    def _build_position_table(self) -> NDArray[np.intp]:
        placements = [(index, offset, 0) for index, offset in self._unmerged_offsets.items()]
        tables = [
            np.array([(0, 0, self._sources[index].blinding_offset)]) for index in self._unmerged_offsets
        ]
        for group in self._groups:
            for (index, component), start in zip(group.components, group.lane_starts, strict=True):
                placements.append((index, group.offset + start, group.lane_count))
                tables.append(component.region_table)
        if not tables:
            return np.empty((0, 4), np.intp)
        indexes, starts, strides = np.repeat(placements, list(map(len, tables)), axis=0).T
        ranks, source_starts, lengths = np.concatenate(tables).T
        table = np.column_stack((indexes, source_starts, starts + ranks * strides, lengths))
        return table[np.lexsort((source_starts, indexes))]

    def _merge_blocks(self) -> Circuit:
        self._lane_starts = [{} for _ in self._sources]
        blocks: list[BlockDefinition] = []
        for index, offset in self._unmerged_offsets.items():
            self._append_source(blocks, index, offset)
        for group in self._groups:
            self._append_group(blocks, group)
        return Circuit(blocks, self.blinding_offset) if self._is_rearranged else self._sources[0]

    def _append_source(self, blocks: list[BlockDefinition], source_index: int, merged_offset: int) -> None:
        for index, block in enumerate(self._sources[source_index].blocks):
            self._lane_starts[source_index][index] = (len(blocks), 0)
            outputs = [(merged_offset + offset, output) for offset, output in block.outputs]
            lane_sources = np.full(block.lane_count, source_index, np.int16)
            blocks.append(replace(block, outputs=outputs, lane_sources=lane_sources))

    def _append_group(self, blocks: list[BlockDefinition], group: _Group) -> None:
        (_, first), lane_count = group.components[0], group.lane_count
        offsets = {offset: group.offset + rank * lane_count for rank, offset in enumerate(first.regions)}
        lane_sources = np.full((len(first.blocks), lane_count), PADDING_SOURCE, np.int16)
        for (source_index, component), start in zip(group.components, group.lane_starts, strict=True):
            for rank, (index, block) in enumerate(component.blocks.items()):
                self._lane_starts[source_index][index] = (len(blocks) + rank, start)
                lane_sources[rank, start : start + block.lane_count] = source_index
        for block, sources in zip(first.blocks.values(), lane_sources, strict=True):
            outputs = [(offsets[offset], output) for offset, output in block.outputs]
            blocks.append(replace(block, lane_count=lane_count, outputs=outputs, lane_sources=sources))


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
