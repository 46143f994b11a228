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
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.constraint_system import PADDING_SOURCE, BlockDefinition
from peermean.crypto.hashing import compute_digest
from peermean.crypto.region_placement import ComponentShape, encode_shape, place_regions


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


class _Analysis(NamedTuple):
    components: list[_Component] | None
    """None if the source keeps its blocks."""
    shape: bytes


_cached_analyses: WeakKeyDictionary[Circuit, _Analysis] = WeakKeyDictionary()
"""A holder merges the same sources for each distinct batch."""


class MergedCircuit:
    """Consumes the constraints of `sources`. The zero witness must satisfy each, with a zero output.

    With an `alignment` above 1, each region starts at a multiple of it, and the positions in between are
    proven to be zero. Then a single source is rearranged too, and `sources` stay usable for other batches.
    The blocks are merged at the first use of `circuit`, because a holder needs only the positions.
    """

    def __init__(self, sources: Sequence[Circuit], alignment: int = 1) -> None:
        self._sources = sources
        self._is_rearranged = len(sources) > 1 or alignment > 1
        analyze = _get_analysis if self._is_rearranged else _keep_blocks
        self._analyses = list(map(analyze, sources))
        self._placement = place_regions([analysis.shape for analysis in self._analyses], alignment)
        self.blinding_offset = self._placement.length
        self.position_table = self._placement.regions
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

    def _merge_blocks(self) -> Circuit:
        self._lane_starts = [{} for _ in self._sources]
        blocks: list[BlockDefinition] = []
        groups = self._placement.groups.tolist()
        placements = iter(self._placement.components.tolist())
        members: defaultdict[int, list[tuple[int, _Component, int]]] = defaultdict(list)
        for index, analysis in enumerate(self._analyses):
            if analysis.components is None:
                self._append_source(blocks, index, groups[next(placements)[0]][0])
            for component in analysis.components or ():
                group_index, lane_start = next(placements)
                members[group_index].append((index, component, lane_start))
        for group_index, components in members.items():
            self._append_group(blocks, components, *groups[group_index])
        return Circuit(blocks, self.blinding_offset) if self._is_rearranged else self._sources[0]

    def _append_source(self, blocks: list[BlockDefinition], source_index: int, merged_offset: int) -> None:
        for index, block in enumerate(self._sources[source_index].blocks):
            self._lane_starts[source_index][index] = (len(blocks), 0)
            outputs = [(merged_offset + offset, output) for offset, output in block.outputs]
            lane_sources = np.full(block.lane_count, source_index, np.int16)
            blocks.append(replace(block, outputs=outputs, lane_sources=lane_sources))

    def _append_group(
        self,
        blocks: list[BlockDefinition],
        components: list[tuple[int, _Component, int]],
        merged_offset: int,
        lane_count: int,
    ) -> None:
        """Concatenate `components`, each between its source and its first lane. A shorter block is padded."""
        _, first, _ = components[0]
        offsets = {offset: merged_offset + rank * lane_count for rank, offset in enumerate(first.regions)}
        lane_sources = np.full((len(first.blocks), lane_count), PADDING_SOURCE, np.int16)
        for source_index, component, start in components:
            for rank, (index, block) in enumerate(component.blocks.items()):
                self._lane_starts[source_index][index] = (len(blocks) + rank, start)
                lane_sources[rank, start : start + block.lane_count] = source_index
        for block, sources in zip(first.blocks.values(), lane_sources, strict=True):
            outputs = [(offsets[offset], output) for offset, output in block.outputs]
            blocks.append(replace(block, lane_count=lane_count, outputs=outputs, lane_sources=sources))


def _get_analysis(source: Circuit) -> _Analysis:
    if (analysis := _cached_analyses.get(source)) is None:
        analysis = _cached_analyses[source] = _analyze_source(source)
    return analysis


def _keep_blocks(source: Circuit) -> _Analysis:
    length = source.blinding_offset
    return _Analysis(None, encode_shape([ComponentShape(None, length, {0: length})]))


def _analyze_source(source: Circuit) -> _Analysis:
    regions = sorted(_list_regions(source.blocks).items())
    has_overlap = any(start + length > stop for (start, length), (stop, _) in pairwise(regions))
    constraints = (constraint for block in source.blocks for constraint in block.constraints)
    coefficients = (value for constraint in constraints for value in constraint.terms.values())
    if has_overlap or not all(isinstance(value, int) for value in coefficients):
        return _keep_blocks(source)
    components = _find_components(source)
    shapes = [
        ComponentShape(item.compute_structure_digest(), item.lane_count, item.regions) for item in components
    ]
    return _Analysis(components, encode_shape(shapes))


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
