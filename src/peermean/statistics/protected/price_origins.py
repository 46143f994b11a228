"""What a history knows about each price, so that another range or other constraints can use it."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import hash_names
from peermean.crypto.hashing import compute_digest
from peermean.statistics.spec import FloatArray, IntegerArray, Objective, SessionSpec

ORIGIN_TYPE = np.dtype(
    [("name_key", "<u8"), ("constraints_key", "<u8"), ("shift", "<f8"), ("age", "u1"), ("is_limited", "u1")]
)
"""The constraints moved the price by `shift`, `age` sessions ago. `is_limited`: its range may have cut it."""
_MAX_AGE = 255
_RANGE_END_MARGIN = 0.1  # Relative to the end. Noise moves a limited cost by up to about this much.

Origins = NDArray[np.void]


def create_origins(spec: SessionSpec, prices: FloatArray, unconstrained_prices: FloatArray) -> Origins:
    """Both arrays are in fixed-point units."""
    origins = np.zeros(spec.lane_count, ORIGIN_TYPE)
    origins["name_key"], origins["constraints_key"] = hash_names(spec.lane_names), _hash_constraints(spec)
    origins["shift"] = (prices - unconstrained_prices) / spec.scale
    distances = np.abs(unconstrained_prices - spec.bounds)
    origins["is_limited"] = (distances <= _RANGE_END_MARGIN * np.abs(spec.bounds)).any(axis=0)
    return origins


def decode_origins(data: bytes, entry_count: int, added_age: int) -> Origins:
    """Entries that `data` lacks, as in a history of release 0.3.0, have no name and no shift."""
    origins = np.frombuffer(data.ljust(entry_count * ORIGIN_TYPE.itemsize, b"\0"), ORIGIN_TYPE).copy()
    origins["age"] = np.minimum(origins["age"].astype(np.int64) + added_age, _MAX_AGE)
    return origins


def find_price_indexes(
    spec: SessionSpec, prices: FloatArray, origins: Origins, own_indexes: IntegerArray
) -> IntegerArray:
    """Return the entry of each lane's newest price. One that another range has limited is the last choice."""
    order = np.flatnonzero(~np.isnan(prices) & (origins["name_key"] != 0))
    if not len(order):
        return own_indexes
    order = order[np.lexsort([origins[field][order] for field in ("age", "is_limited", "name_key")])]
    name_keys = hash_names(spec.lane_names)
    indexes = order.take(np.searchsorted(origins["name_key"][order], name_keys), mode="clip")
    others = origins[indexes]
    is_newer = (others["is_limited"] == 0) & (others["age"] < origins["age"][own_indexes])
    is_replaced = (others["name_key"] == name_keys) & (is_newer | np.isnan(prices[own_indexes]))
    return np.where(is_replaced, indexes, own_indexes)


def remove_foreign_shifts(spec: SessionSpec, prices: FloatArray, origins: Origins) -> FloatArray:
    """Undo the effect of constraints that differ from those of `spec`."""
    if not origins["shift"].any():
        return prices
    return np.where(origins["constraints_key"] == _hash_constraints(spec), prices, prices - origins["shift"])


def _hash_constraints(spec: SessionSpec) -> np.uint64:
    objective = spec.objective or Objective("quadratic")
    rows = (*objective.constraints, *objective.couplings)
    encoded_rows = sorted(msgspec.msgpack.encode(row, enc_hook=float, order="deterministic") for row in rows)
    return np.uint64(int.from_bytes(compute_digest("constraints", encoded_rows)[:8]))
