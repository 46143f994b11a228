"""Locates the arrays of numbers in the large values of a session, for `storage.compression`."""

from collections.abc import Callable, Iterable
from typing import Any

import msgspec
import numpy as np

from peermean.protocol.sessions.history import HistoryRecord
from peermean.protocol.sessions.outcome_store import read_stored_total
from peermean.statistics.protected.history import ENTRY_TYPE, EncodedHistory
from peermean.statistics.repeats.differencing import decode_summary
from peermean.statistics.submission import Submission
from peermean.storage.compression import Similarity, Table

_Array = tuple[bytes, np.dtype[Any], Similarity]
ArrayLister = Callable[[bytes], Iterable[_Array]]


def locate_tables(value: bytes, list_arrays: ArrayLister) -> tuple[Table, ...]:
    """Return no table for a value in another format, such as that of an earlier release."""
    tables, offset = [], 0
    try:
        for data, row_type, similarity in list_arrays(value):
            if len(np.frombuffer(data, row_type)):
                offset = value.index(data, offset)
                column_types = tuple(row_type[name].str for name in row_type.names or ())
                tables.append(Table(offset, len(data), column_types or (row_type.str,), similarity))
                offset += len(data)
    except (ValueError, TypeError, msgspec.DecodeError):
        return ()
    return tuple(tables)


def list_history_arrays(value: bytes) -> list[_Array]:
    summary = msgspec.msgpack.decode(value, type=HistoryRecord).summary
    history = msgspec.msgpack.decode(summary, type=EncodedHistory)
    weight_names = [name for name in history.caps if name in ("volume", "steepness")]
    return [
        (history.entries, ENTRY_TYPE, Similarity.KEYED_ROWS),
        # The ratios from a lane's last grid repeat, so they compress best as plain bytes.
        *((history.caps[name], np.dtype("<f4"), Similarity.NONE) for name in weight_names),
        (history.prices, np.dtype("<f8"), Similarity.NONE),
    ]


def list_outcome_arrays(value: bytes) -> list[_Array]:
    return [(read_stored_total(value), np.dtype("<u4"), Similarity.NONE)]


def list_submission_arrays(value: bytes) -> list[_Array]:
    submission = Submission.from_bytes(value)
    columns = submission.costs, submission.volumes, submission.slopes, submission.remainders
    return [
        (column[submission.present].tobytes(), column.dtype, Similarity.REPEATED_ROWS)
        for column in columns
        if column is not None
    ]


def list_summary_arrays(value: bytes) -> list[_Array]:
    return [(value, np.dtype([("", column.dtype) for column in decode_summary(b"")]), Similarity.KEYED_ROWS)]
