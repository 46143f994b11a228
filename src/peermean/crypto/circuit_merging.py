"""One circuit that proves several *source* circuits, with one blinding."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, Witness
from peermean.crypto.field import FieldVector


class MergedCircuit:
    """Consumes the constraints of `sources`. The zero witness must satisfy each, with a zero output."""

    def __init__(self, sources: Sequence[Circuit]) -> None:
        self._offsets = list(accumulate((source.blinding_offset for source in sources), initial=0))
        self._sources = sources
        self.circuit = sources[0]
        if len(sources) > 1:
            blocks = [
                replace(
                    block,
                    outputs=[(self._offsets[index] + start, output) for start, output in block.outputs],
                    lane_sources=np.full(block.lane_count, index, np.int16),
                )
                for index, source in enumerate(sources)
                for block in source.blocks
            ]
            self.circuit = Circuit(blocks, self._offsets[-1])
            for source in sources:
                source.release_constraints()

    def restrict_outputs(self, is_zero: NDArray[np.bool_]) -> Circuit:
        """Return the circuit that also requires a zero output of each source with `is_zero`."""
        if is_zero.all():
            return self.circuit.empty_circuit
        return self.circuit.require_zero_outputs(is_zero) if is_zero.any() else self.circuit

    def merge_witnesses(self, witnesses: Sequence[Witness | None]) -> Witness:
        """Return the witness of the circuit in which the sources with None are restricted."""
        if not any(witnesses):
            return self.circuit.empty_circuit.create_witness()
        merged = Witness(())
        for source, witness in zip(self._sources, witnesses, strict=True):
            merged.blocks += (witness or source.create_witness()).blocks
        return merged

    def insert_output(self, vector: NDArray[Any], index: int, values: NDArray[Any]) -> None:
        """Write `values`, one per output position of source `index` up to its blinding, into `vector`."""
        vector[self._offsets[index] : self._offsets[index + 1]] = values

    def extract_output(self, vector: FieldVector, index: int) -> FieldVector:
        """Return the output vector of source `index`, with a zero blinding."""
        values = vector[self._offsets[index] : self._offsets[index + 1]]
        return np.concatenate((values, np.zeros(BLINDING_LENGTH, np.uint32)))
