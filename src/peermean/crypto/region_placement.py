"""The positions of several circuits' regions in their merged vector, in one kernel.

Each of an entry's 128 holders needs them, and hardly two entries have the same sessions.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.modular import BYTES, INTEGER, compile_inline, compile_kernel

Table = NDArray[np.int64]

_LANE_COUNT, _REGION_COUNT, _IS_MERGED, _DIGEST = range(4)
"""The words of an encoded component."""
_COMPONENT_SIZE = _DIGEST + DIGEST_SIZE // 8
_REGION_SIZE = 3
"""The words of an encoded region: its rank in the source's vector, its offset there, and its length."""


class ComponentShape(NamedTuple):
    structure_digest: bytes | None
    """Components with equal digests form one *group*. With None, it is a group of its own."""
    lane_count: int
    regions: Mapping[int, int]
    """The length of each region, by offset in the source."""


class Placement(NamedTuple):
    length: int
    components: Table
    """For each component, in the order of the sources: its group, and its first lane there."""
    groups: Table
    """For each group, by first component: the position of its first region, and its lane count."""
    regions: Table
    """For each region, in the order of the sources' vectors: its source, both starts, and its length."""


def encode_shape(components: Sequence[ComponentShape]) -> bytes:
    """Return one source's argument of `place_regions`: two counts, the components, and their regions."""
    offsets = sorted(offset for component in components for offset in component.regions)
    words = [len(components), len(offsets)]
    for digest, lane_count, regions in components:
        digest_words = np.frombuffer(digest or bytes(DIGEST_SIZE), np.int64).tolist()
        words += [lane_count, len(regions), digest is not None, *digest_words]
    for component in components:
        for offset, length in component.regions.items():
            words += [offsets.index(offset), offset, length]
    return np.array(words, np.int64).tobytes()


def place_regions(shapes: Sequence[bytes], alignment: int) -> Placement:
    """Concatenate the aligned lanes of each group. The groups without a digest come first."""
    return Placement(*_place_regions(b"".join(shapes), len(shapes), alignment))


@compile_inline
def _have_one_group(words: Table, first: int, second: int) -> bool:
    is_equal = words[first + _IS_MERGED] == 1
    for word in range(_IS_MERGED, _COMPONENT_SIZE):
        is_equal &= words[first + word] == words[second + word]
    return bool(is_equal)


@compile_kernel(BYTES, INTEGER, INTEGER)
def _place_regions(shapes: bytes, source_count: int, alignment: int) -> tuple[int, Table, Table, Table]:
    words = np.frombuffer(shapes, np.int64)
    max_count = len(words) // _COMPONENT_SIZE
    components, groups = np.empty((max_count, 2), np.int64), np.zeros((max_count, 2), np.int64)
    first_components = np.empty(max_count, np.int64)
    start = component_count = group_count = region_count = 0
    for _ in range(source_count):
        for rank in range(words[start]):
            component, group = start + 2 + rank * _COMPONENT_SIZE, 0
            while group < group_count and not _have_one_group(words, first_components[group], component):
                group += 1
            if group == group_count:
                first_components[group], group_count = component, group_count + 1
            components[component_count, 0], components[component_count, 1] = group, groups[group, 1]
            groups[group, 1] += words[component + _LANE_COUNT] + -words[component + _LANE_COUNT] % alignment
            component_count += 1
        region_count += words[start + 1]
        start += 2 + words[start] * _COMPONENT_SIZE + words[start + 1] * _REGION_SIZE
    length = 0
    for is_merged in range(2):
        for group in range(group_count):
            if words[first_components[group] + _IS_MERGED] == is_merged:
                groups[group, 0] = length
                length += words[first_components[group] + _REGION_COUNT] * groups[group, 1]
    regions = np.empty((region_count, 4), np.int64)
    start = component_count = region_count = 0
    for source in range(source_count):
        region = start + 2 + words[start] * _COMPONENT_SIZE
        for rank in range(words[start]):
            group, lane_start = components[component_count]
            for index in range(words[start + 2 + rank * _COMPONENT_SIZE + _REGION_COUNT]):
                merged_start = groups[group, 0] + index * groups[group, 1] + lane_start
                regions[region_count + words[region]] = (
                    source,
                    words[region + 1],
                    merged_start,
                    words[region + 2],
                )
                region += _REGION_SIZE
            component_count += 1
        region_count, start = region_count + words[start + 1], region
    return length, components[:component_count], groups[:group_count], regions
