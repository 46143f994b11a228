"""What a history knows about each last price: its lane, its age, and the conditions that it had.

The lane's name lets a lane keep its price if its range changes. `substitutes` uses the conditions.
"""

import numpy as np
from numpy.lib.recfunctions import repack_fields
from numpy.typing import NDArray

from peermean.statistics.spec import FloatArray, IntegerArray

_IDENTITY_TYPE = np.dtype([("name_key", "<u8"), ("age", "u1")])
_CONDITION_TYPE = np.dtype(
    [
        ("constraint_key", "<u8"),
        ("objective_key", "<u8"),
        ("free_price", "<f8"),
        ("is_at_range_end", "?"),
        ("market_factor", "<f4"),
    ]
)
ORIGIN_TYPE = np.dtype(_IDENTITY_TYPE.descr + _CONDITION_TYPE.descr)
"""The price was published `age` sessions ago, under the constraints with `constraint_key`.

`free_price` is the lane's optimum without constraints under the objective with `objective_key`. The other
lanes' optima have since grown by `market_factor`.
"""
_MAX_AGE = 255

Origins = NDArray[np.void]


def decode_origins(identities: bytes, conditions: bytes, prices: FloatArray, added_age: int) -> Origins:
    """Return an entry for each of `prices`. Release 0.3.0 stored no names, and 0.4.0 no conditions."""
    origins = np.zeros(len(prices), ORIGIN_TYPE)
    origins["free_price"], origins["market_factor"] = np.where(np.isnan(prices), 0, prices), 1
    for data, row_type in ((identities, _IDENTITY_TYPE), (conditions, _CONDITION_TYPE)):
        rows = np.frombuffer(data, row_type)
        origins[list(row_type.names or ())][: len(rows)] = rows
    origins["age"] = np.minimum(origins["age"].astype(np.int64) + added_age, _MAX_AGE)
    return origins


def encode_origins(origins: Origins) -> tuple[bytes, bytes]:
    """Return the `identities` and the `conditions` of `decode_origins`."""
    identities, conditions = (
        repack_fields(origins[list(row_type.names or ())]).tobytes()
        for row_type in (_IDENTITY_TYPE, _CONDITION_TYPE)
    )
    return identities, conditions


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
