"""The lanes of a session. They are stored by column, so that a node needs no object per lane."""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any, Self, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

_names_decoder = msgspec.msgpack.Decoder(list[str])


class LaneSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """One lane and the public, inclusive range of its costs."""

    lane: str
    min: float
    max: float


class Catalog(Sequence[LaneSpec]):
    """`encoded_names` is a MessagePack array. `scaled_bounds` is `bounds` times `scale`.

    `is_legacy` marks a catalog that was decoded from version 1 of the specification's encoding.
    """

    def __init__(
        self,
        encoded_names: bytes | memoryview,
        scaled_bounds: NDArray[Any],
        scale: int = 1,
        is_legacy: bool = False,
    ) -> None:
        self._encoded_names = encoded_names
        self._scaled_bounds = scaled_bounds
        self._scale = scale
        self.is_legacy = is_legacy

    @classmethod
    def from_lanes(cls, lanes: Sequence[LaneSpec]) -> Self:
        bounds = np.array([[lane.min for lane in lanes], [lane.max for lane in lanes]], np.float64)
        return cls(msgspec.msgpack.encode([lane.lane for lane in lanes]), bounds)

    @property
    def bounds(self) -> NDArray[np.float64]:
        """The minimum costs in row 0 and the maximum costs in row 1."""
        return self._scaled_bounds.astype(np.float64) / self._scale

    @cached_property
    def names(self) -> list[str]:
        names = _names_decoder.decode(self._encoded_names)
        if len(names) != len(self):
            raise ValueError(f"the catalog has {len(names)} names for {len(self)} ranges")
        return names

    def __len__(self) -> int:
        return len(self._scaled_bounds[0])

    @overload
    def __getitem__(self, index: int) -> LaneSpec: ...

    @overload
    def __getitem__(self, index: slice) -> list[LaneSpec]: ...

    def __getitem__(self, index: int | slice) -> LaneSpec | list[LaneSpec]:
        if isinstance(index, slice):
            return list(self)[index]
        minimum, maximum = self._scaled_bounds[:, index].tolist()
        return LaneSpec(self.names[index], minimum / self._scale, maximum / self._scale)

    def __iter__(self) -> Iterator[LaneSpec]:
        return map(LaneSpec, self.names, *self.bounds.tolist())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Catalog | tuple) and tuple(self) == tuple(other)

    def __hash__(self) -> int:
        return hash(tuple(self))

    def __repr__(self) -> str:
        return repr(tuple(self))
