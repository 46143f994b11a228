"""Combines the histories of a topic's concurrent sessions, of which none derives from another."""

from collections.abc import Sequence

import msgspec
import numpy as np

from peermean.statistics.protected.history import ENTRY_TYPE, MAX_AGE, EncodedHistory
from peermean.statistics.protected.price_origins import decode_origins, encode_origins
from peermean.statistics.spec import BooleanArray, IntegerArray

_MAX_ENTRY_COUNT = 100_000
"""The most that a single history has, so a merged one fits wherever that does."""
_UNKNOWN_PRICE = np.array(np.nan, "<f8").tobytes()


def merge_histories(summaries: Sequence[bytes], generations: Sequence[int]) -> bytes:
    """Return each lane's newest entry, caps and price. Of equally old ones, the first summary's wins.

    A generation counts the consecutive sessions that led to a summary.
    """
    if len(summaries) == 1:
        return summaries[0]
    histories, tables, price_columns, origin_tables = [], [], [], []
    for summary, generation in zip(summaries, generations, strict=True):
        history = msgspec.msgpack.decode(summary, type=EncodedHistory) if summary else None
        if history is not None and history.version > 1:
            table = np.frombuffer(history.entries, ENTRY_TYPE).copy()
            added_age = max(generations[0] - generation, 0)
            table["age"] += min(added_age, MAX_AGE)
            prices = np.frombuffer(history.prices or _UNKNOWN_PRICE * len(table), "<f8")
            price_columns.append(prices)
            origin_tables.append(
                decode_origins(history.price_origins, history.price_conditions, prices, added_age)
            )
            histories.append(history)
            tables.append(table)
    if not histories:
        return summaries[0]
    entries, sizes = np.concatenate(tables), list(map(len, tables))
    entries["count"][entries["age"] >= MAX_AGE] = 0
    first_indexes = np.unique(entries["key"], return_index=True)[1]

    def select_indexes(is_unknown: BooleanArray, ages: IntegerArray) -> IntegerArray:
        """Return the index of each key's newest known value, in the order of the keys' first entries."""
        order = np.lexsort((ages, is_unknown))
        indexes = order[np.unique(entries["key"][order], return_index=True)[1]]
        return indexes[np.argsort(first_indexes)][:_MAX_ENTRY_COUNT].astype(np.int64)

    ages = entries["age"].astype(np.int64)
    merged = msgspec.structs.replace(
        histories[0], entries=entries[select_indexes(ages >= MAX_AGE, ages)].tobytes(), caps={}
    )
    for name in sorted({name for history in histories for name in history.caps}):
        columns = (
            item.caps.get(name) or bytes(4 * size) for item, size in zip(histories, sizes, strict=True)
        )
        caps = np.frombuffer(b"".join(columns), "<f4")
        merged.caps[name] = caps[select_indexes(caps == 0, ages)].tobytes()
    if any(history.prices for history in histories):
        prices, origins = np.concatenate(price_columns), np.concatenate(origin_tables)
        indexes = select_indexes(np.isnan(prices), origins["age"].astype(np.int64))
        merged.prices = prices[indexes].tobytes()
        merged.price_origins, merged.price_conditions = encode_origins(origins[indexes])
    return merged.to_bytes()
