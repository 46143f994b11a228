"""The vector of an instance: the vectors of its sessions, with one circuit and one blinding.

A session's counts may be revealed only if enough members have an input for it. The lane masks therefore
cover the counts too, as one *count group* per session after all other groups. Only the manifest is needed to
select those.
"""

from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise, starmap

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import Circuit
from peermean.crypto.circuit_merging import MergedCircuit
from peermean.crypto.field import FieldVector
from peermean.decoding import ProtocolViolationError
from peermean.statistics.layout import BLINDING_GROUP, PUBLIC_GROUP, Layout
from peermean.statistics.plan import PassTotals

MAX_SESSION_COUNT = 128

BooleanArray = NDArray[np.bool_]


def encode_sessions(is_member: Iterable[bool]) -> bytes:
    """Return a little-endian bitmap without trailing zero bytes, so the empty set is `b""`."""
    return np.packbits(np.fromiter(is_member, np.bool_), bitorder="little").tobytes().rstrip(b"\0")


def decode_sessions(bitmap: bytes, session_count: int = MAX_SESSION_COUNT) -> BooleanArray:
    """Invert `encode_sessions`. Raise ProtocolViolationError unless `bitmap` is canonical."""
    if bitmap.endswith(b"\0") or int.from_bytes(bitmap, "little") >> session_count:
        raise ProtocolViolationError(f"{len(bitmap)} bytes are not a bitmap of {session_count} sessions")
    data = np.frombuffer(bitmap.ljust(MAX_SESSION_COUNT // 8, b"\0"), np.uint8)
    return np.unpackbits(data, count=session_count, bitorder="little").view(np.bool_)


class BatchLayout:
    """Consumes the circuits of `layouts`. `position_groups` has the group of each of `length` elements."""

    def __init__(self, layouts: Sequence[Layout], session_ids: Sequence[bytes] = ()) -> None:
        self.session_ids = session_ids
        self.layouts = layouts
        self.session_count = len(layouts)
        self.merged_circuit = MergedCircuit([layout.circuit for layout in layouts])
        self.circuit = self.merged_circuit.circuit
        self.length = self.circuit.output_length
        self.needs_price_agreement = any(layout.needs_price_agreement for layout in layouts)
        if self.needs_price_agreement and self.session_count > 1:
            raise ValueError(f"one of {self.session_count} sessions has linked prices, and must run alone")
        self._group_slices = _split_range(0, [layout.group_count for layout in layouts])
        self._first_count_group = self._group_slices[-1].stop
        self.group_count = self._first_count_group + self.session_count
        # Like the blinding, a position of no session is never opened.
        self.position_groups = np.full(self.length, BLINDING_GROUP, np.int32)
        for index, layout in enumerate(layouts):
            groups = layout.position_groups[: layout.circuit.blinding_offset]
            batch_groups = groups + self._group_slices[index].start
            batch_groups[groups == PUBLIC_GROUP] = self._first_count_group + index
            self.merged_circuit.insert_output(self.position_groups, index, batch_groups)

    def get_circuit(self, empty_sessions: bytes) -> Circuit:
        """Return the statement of a member without input for `empty_sessions`, a peer's bitmap."""
        return self.merged_circuit.restrict_outputs(decode_sessions(empty_sessions, self.session_count))

    def select_count_groups(self, has_enough_inputs: BooleanArray) -> BooleanArray:
        """Return the groups to open first, given a flag for each session."""
        groups = np.zeros(self.group_count, np.bool_)
        groups[self._first_count_group :] = has_enough_inputs
        return groups

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        """Return the groups to open next, in the sessions whose counts are open; none at the end."""
        groups = np.zeros(self.group_count, np.bool_)
        for index, layout in enumerate(self.layouts):
            if opened_groups[self._first_count_group + index]:
                totals = self.extract_totals(index, partial_sum, opened_groups)
                groups[self._group_slices[index]] = layout.select_groups(totals.total, totals.opened_groups)
        return groups

    def extract_totals(self, index: int, total: FieldVector, opened_groups: BooleanArray) -> PassTotals:
        """Return the part of session `index`, with zeros for the blinding of its own layout."""
        session_total = self.merged_circuit.extract_output(total, index)
        return PassTotals(session_total, opened_groups[self._group_slices[index]].copy())


def _split_range(start: int, lengths: Iterable[int]) -> list[slice]:
    return list(starmap(slice, pairwise(accumulate(lengths, initial=start))))
