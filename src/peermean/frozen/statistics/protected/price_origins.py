"""The lane and the age of each price in a history, so that a lane keeps its price if its range changes."""

import numpy as np
from numpy.typing import NDArray

from peermean.frozen.statistics.spec import FloatArray, IntegerArray

ORIGIN_TYPE = np.dtype([("name_key", "<u8"), ("age", "u1")])
"""The price was published `age` sessions ago."""
_MAX_AGE = 255

Origins = NDArray[np.void]


def decode_origins(data: bytes, entry_count: int, added_age: int) -> Origins:
    """Entries that `data` lacks, as in a history of release 0.3.0, have no name."""
    origins = np.frombuffer(data.ljust(entry_count * ORIGIN_TYPE.itemsize, b"\0"), ORIGIN_TYPE).copy()
    origins["age"] = np.minimum(origins["age"].astype(np.int64) + added_age, _MAX_AGE)
    return origins


def find_price_indexes(
    name_keys: NDArray[np.uint64], prices: FloatArray, origins: Origins, own_indexes: IntegerArray
) -> IntegerArray:
    """Return the entry of each lane's newest price. Of equally old ones, the first was copied last."""
    order = np.flatnonzero(~np.isnan(prices) & (origins["name_key"] != 0))
    if not len(order):
        return own_indexes
    order = order[np.lexsort([origins[field][order] for field in ("age", "name_key")])]
    indexes = order.take(np.searchsorted(origins["name_key"][order], name_keys), mode="clip")
    return np.where(origins["name_key"][indexes] == name_keys, indexes, own_indexes)
