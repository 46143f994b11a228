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
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import replace
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.constraint_system import PADDING_SOURCE, BlockDefinition


class _Component(NamedTuple):
    source_index: int
    blocks: dict[int, BlockDefinition]
    """By index in the source."""
    regions: dict[int, int]
    """The length of each region, by offset in the source."""

    @property
    def lane_count(self) -> int:
        return max(block.lane_count for block in self.blocks.values())

    def describe_structure(self, constraint_keys: Mapping[int, int | None]) -> Hashable:
        """Return everything but the lane counts and the offsets."""
        offsets = list(self.regions)
        return tuple(
            (
                block.variable_count,
                constraint_keys[id(block.constraints)],
                tuple((offsets.index(offset), *output.terms.items()) for offset, output in block.outputs),
                tuple(block.derived_variables.items()),
            )
            for block in self.blocks.values()
        )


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

    def _append_components(self, components: list[_Component]) -> None:
        """Concatenate `components`, which have one structure. A shorter block gets padding lanes."""
        lane_counts = (self._align_length(component.lane_count) for component in components)
        *starts, lane_count = accumulate(lane_counts, initial=0)
        first = components[0]
        offsets = {offset: self._length + index * lane_count for index, offset in enumerate(first.regions)}
        lane_sources = np.full((len(first.blocks), lane_count), PADDING_SOURCE, np.int16)
        for (source_index, blocks, regions), start in zip(components, starts, strict=True):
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
) -> tuple[list[int], list[list[_Component]]]:
    """Return the indexes of the sources that keep their blocks, and the others' components by structure."""
    unmerged_indexes = []
    groups: defaultdict[Hashable, list[_Component]] = defaultdict(list)
    constraint_keys = _number_constraint_lists(sources) if is_rearranged else {}
    for index, source in enumerate(sources):
        if is_rearranged and _is_mergeable(source, constraint_keys):
            for component in _find_components(index, source):
                groups[component.describe_structure(constraint_keys)].append(component)
        else:
            unmerged_indexes.append(index)
    return unmerged_indexes, list(groups.values())


def _number_constraint_lists(sources: Sequence[Circuit]) -> dict[int, int | None]:
    """Map the `id` of each block's constraints to a number that equal lists share.

    A list with per-lane constants gets None. Most blocks share their list, so each is read only once.
    """
    lists = {id(block.constraints): block.constraints for source in sources for block in source.blocks}
    numbers: dict[object, int] = {}
    keys: dict[int, int | None] = dict.fromkeys(lists)
    for list_id, constraints in lists.items():
        terms = tuple(tuple(constraint.terms.items()) for constraint in constraints)
        if all(isinstance(coefficient, int) for items in terms for _, coefficient in items):
            keys[list_id] = numbers.setdefault(terms, len(numbers))
    return keys


def _is_mergeable(source: Circuit, constraint_keys: Mapping[int, int | None]) -> bool:
    regions = sorted(_list_regions(source.blocks).items())
    return all(start + length <= stop for (start, length), (stop, _) in pairwise(regions)) and all(
        constraint_keys[id(block.constraints)] is not None for block in source.blocks
    )


def _list_regions(blocks: Iterable[BlockDefinition]) -> dict[int, int]:
    lengths: dict[int, int] = {}
    for block in blocks:
        for offset, _ in block.outputs:
            lengths[offset] = max(lengths.get(offset, 0), block.lane_count)
    return lengths


def _find_components(source_index: int, source: Circuit) -> list[_Component]:
    components: list[_Component] = []
    for index, block in enumerate(source.blocks):
        blocks, offsets = {index: block}, {offset for offset, _ in block.outputs}
        for linked in [component for component in components if offsets & component.regions.keys()]:
            blocks = linked.blocks | blocks
        components = [component for component in components if not offsets & component.regions.keys()]
        components.append(_Component(source_index, blocks, _list_regions(blocks.values())))
    return components
