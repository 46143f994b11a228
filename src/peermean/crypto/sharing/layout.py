"""The arrangement of sessions' vectors in shares, and their positions in the joint range proof.

A session's *aligned vector* is the regions of its circuit's output, each padded to a multiple of 4. It is the
same in every batch, so shares from different batches add up. A sharing has one *part* per session:

    [aligned vector][16 elements of proof blinding][8 columns of binding blinding]

Element k is in row k mod `row_count`. The *joint vector* is the output of the batch's circuit. Each element
of each aligned vector, padding included, has a position of its own there, and so has the first part's proof
blinding. Two elements with one position could offset each other's errors.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import BLINDING_LENGTH, Circuit
from peermean.crypto.circuit_merging import MergedCircuit
from peermean.crypto.field import FieldVector, decode_vector
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.modular import INPUT_INDEXES, INPUT_VECTOR, INTEGER, VECTOR, compile_kernel
from peermean.crypto.sharing.parameters import ROW_COUNT
from peermean.decoding import ProtocolViolationError

BINDING_POINT_COUNT = 2
BINDING_COLUMN_COUNT = BINDING_POINT_COUNT * FINGERPRINT_LENGTH
PADDING_POSITION = -1


def count_blinding_columns(row_count: int) -> int:
    """Return 12 for a packed sharing, and 24 for an unpacked one."""
    return BLINDING_LENGTH // row_count + BINDING_COLUMN_COUNT


def decode_elements(data: bytes, length: int, subject: str) -> FieldVector:
    """Decode `length` canonical elements from a peer. The error names `subject`."""
    try:
        return decode_vector(data, length)
    except ValueError as error:
        raise ProtocolViolationError(f"malformed {subject}: {error}") from error


class BatchCircuit:
    """The joint circuit of one or more sessions. It compiles at its first proof, so callers should cache it.

    `sources` may be in any number of batches, but must never be compiled themselves.
    """

    def __init__(self, sources: Sequence[Circuit]) -> None:
        self.merged_circuit = MergedCircuit(sources, alignment=ROW_COUNT)
        self.output_length = self.merged_circuit.blinding_offset + BLINDING_LENGTH
        self._sources = sources
        lengths, self.range_table = _align_regions(
            self.merged_circuit.position_table, len(sources), self.merged_circuit.blinding_offset
        )
        self.aligned_lengths: tuple[int, ...] = tuple(lengths.tolist())
        """The session index, start and stop of each range of the joint vector, in the order of the parts."""

    @property
    def circuit(self) -> Circuit:
        return self.merged_circuit.circuit

    def list_source_positions(self, session_index: int) -> NDArray[np.intp]:
        """Return each aligned element's position in the session's own vector, or `PADDING_POSITION`."""
        positions, start = np.full(self.aligned_lengths[session_index], PADDING_POSITION, np.intp), 0
        table = self.merged_circuit.position_table
        for _, source_start, _, length in table[table[:, 0] == session_index].tolist():
            positions[start : start + length] = source_start + np.arange(length)
            start += length + -length % ROW_COUNT
        return positions

    def restore_vector(self, session_index: int, aligned_vector: FieldVector) -> FieldVector:
        """Return `aligned_vector` in the order of the session's own circuit, with a zero blinding."""
        positions = self.list_source_positions(session_index)
        is_output = positions != PADDING_POSITION
        vector = np.zeros(self._sources[session_index].output_length, np.uint32)
        vector[positions[is_output]] = aligned_vector[is_output]
        return vector

    def split_vector(self, joint_vector: FieldVector) -> list[FieldVector]:
        """Return the aligned vector of each session. The first is followed by the proof blinding."""
        ranges: list[list[FieldVector]] = [[] for _ in self.aligned_lengths]
        for session_index, start, stop in self.range_table.tolist():
            ranges[session_index].append(joint_vector[start:stop])
        return list(map(np.concatenate, ranges))

    def clear_gaps(self, joint_vector: FieldVector) -> FieldVector:
        """Return `joint_vector` with zeros at the positions that belong to no session's part."""
        vector = np.zeros_like(joint_vector)
        for _, start, stop in self.range_table.tolist():
            vector[start:stop] = joint_vector[start:stop]
        return vector


@compile_kernel(INPUT_INDEXES.copy(ndim=2), INTEGER, INTEGER)
def _align_regions(
    position_table: NDArray[np.intp], session_count: int, blinding_offset: int
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return each session's aligned length, and the `range_table`."""
    lengths, ranges = np.zeros(session_count, np.intp), np.empty((len(position_table) + 1, 3), np.intp)
    for row, (session_index, _, start, length) in enumerate(position_table):
        aligned_length = length + -length % ROW_COUNT
        lengths[session_index] += aligned_length
        ranges[row] = session_index, start, start + aligned_length
    ranges[-1] = 0, blinding_offset, blinding_offset + BLINDING_LENGTH
    return lengths, ranges


@compile_kernel(VECTOR, INPUT_VECTOR, INPUT_INDEXES, INPUT_INDEXES.copy(ndim=2), INTEGER)
def copy_ranges(
    joint: FieldVector, parts: FieldVector, bounds: NDArray[np.intp], table: NDArray[np.intp], row_count: int
) -> None:
    """Fill each range of `table` from the next columns of its session, which `bounds` locates in `parts`."""
    next_columns = bounds.copy()
    for session_index, start, stop in table:
        column, length = next_columns[session_index], (stop - start) // row_count
        if column + length > bounds[session_index + 1]:
            raise ValueError("a part is shorter than the aligned vector of its session")
        next_columns[session_index] += length
        source, target = parts[column:], joint[start // row_count :]
        for index in range(length):
            target[index] = source[index]
