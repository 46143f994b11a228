"""The public description of a session: its catalog of lanes and the statistics to publish.

Costs are fixed-point integers in units of 10^-decimals everywhere except in the catalog.
"""

from functools import cached_property
from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from peermean.frozen.statistics.catalog import Catalog

ENCODING_VERSION = 2
# Has no `mode`, so its sessions are exact. Stored announcements keep it, because session IDs cover it.
LEGACY_ENCODING_VERSION = 1
DEFAULT_MODE: "Mode" = "protected"
RANK_STATISTIC_NAMES = frozenset({"trimmed_mean", "median", "quartiles"})

Mode = Literal["protected", "exact"]
IntegerArray = NDArray[np.int64]
FloatArray = NDArray[np.float64]
BooleanArray = NDArray[np.bool_]


class Constraint(Struct, frozen=True):
    """`min <= sum of coefficient * price <= max` over the lanes in `terms`; None is unbounded."""

    terms: dict[str, float]
    min: float | None = None
    max: float | None = None


class Coupling(Struct, frozen=True):
    """Defines the price of the catalog lane `lane` as a linear combination of other prices.

    Members state a private cost for `lane` as for any other, which couples the lanes in `terms`.
    """

    lane: str
    terms: dict[str, float]


class Objective(Struct, frozen=True):
    """The family of private costs whose sum the announced prices minimize."""

    type: Literal["quadratic", "curve"]
    below_cost_penalty: float = 1.0
    max_slope: float | None = None
    grid_size: int = 12
    couplings: tuple[Coupling, ...] = ()
    constraints: tuple[Constraint, ...] = ()

    @property
    def is_tabulated(self) -> bool:
        """Whether members contribute slopes on a grid rather than the coefficients of a parabola."""
        return self.type == "curve" or self.below_cost_penalty != 1


class _Parameters(Struct, frozen=True, dict=True):
    """The encoded parameters that affect a result. `noise` is a fraction of a lane's width."""

    topic: str
    period: str
    decimals: int = 2
    statistics: tuple[str, ...] = ("mean",)
    max_volume: int | None = None
    objective: Objective | None = None
    noise: float = 0.0
    trim_count: int = 3
    bucket_count: int = 13
    mode: Mode = "protected"


class SessionSpec(_Parameters, frozen=True, kw_only=True):
    catalog: Catalog

    @property
    def encoding_version(self) -> int:
        """The version that the specification was decoded from, which also selects its layout."""
        return LEGACY_ENCODING_VERSION if self.catalog.is_legacy else ENCODING_VERSION

    @property
    def lane_count(self) -> int:
        return len(self.catalog.names)

    @property
    def scale(self) -> int:
        """Fixed-point units per unit of cost."""
        return int(10**self.decimals)

    @property
    def needs_buckets(self) -> bool:
        return not RANK_STATISTIC_NAMES.isdisjoint(self.statistics)

    @property
    def needs_curves(self) -> bool:
        return self.objective is not None and self.objective.type == "curve"

    @property
    def needs_volumes(self) -> bool:
        has_quadratic_objective = self.objective is not None and self.objective.type == "quadratic"
        is_weighted = has_quadratic_objective or "weighted_mean" in self.statistics
        return is_weighted and (self.max_volume or 1) > 1

    @property
    def lane_names(self) -> list[str]:
        return self.catalog.names

    @cached_property
    def lane_indexes(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.lane_names)}

    @cached_property
    def bounds(self) -> IntegerArray:
        """`minimums` and `maximums` as two rows."""
        return np.rint(self.catalog.bounds * self.scale).astype(np.int64)

    @cached_property
    def minimums(self) -> IntegerArray:
        """Each lane's minimum in fixed-point units."""
        return self.bounds[0, :]

    @cached_property
    def maximums(self) -> IntegerArray:
        """Each lane's maximum in fixed-point units."""
        return self.bounds[1, :]

    @property
    def noise_amplitudes(self) -> IntegerArray:
        """The largest noise that a member adds to its cost on each lane, in fixed-point units."""
        return np.ceil((self.maximums - self.minimums) * self.noise).astype(np.int64)


class _EncodedSpec(Struct, array_like=True):
    version: int
    parameters: _Parameters
    encoded_names: memoryview
    bound_type: Literal["<i4", "<i8"]
    bounds: memoryview
    attributes: memoryview | None = None
    default_prices: memoryview | None = None


_decoder = msgspec.msgpack.Decoder(_EncodedSpec)


def decode_encoded_spec(data: bytes) -> SessionSpec:
    """Decode a specification that a quorum has accepted."""
    encoded = _decoder.decode(data)
    names = msgspec.msgpack.decode(encoded.encoded_names, type=list[str])
    bounds = np.frombuffer(encoded.bounds, encoded.bound_type).reshape(2, -1).astype(np.float64)
    prices = (
        np.frombuffer(encoded.default_prices, "<f8")
        if encoded.default_prices
        else np.full(len(names), np.nan)
    )
    is_legacy = encoded.version == LEGACY_ENCODING_VERSION
    catalog = Catalog(names, bounds / 10**encoded.parameters.decimals, prices, is_legacy)
    parameters = (
        msgspec.structs.replace(encoded.parameters, mode="exact") if is_legacy else encoded.parameters
    )
    return SessionSpec(**msgspec.structs.asdict(parameters), catalog=catalog)
