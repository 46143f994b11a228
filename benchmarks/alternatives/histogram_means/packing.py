"""Packs several sums of bits into one field element, as its digits."""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.expression import Expression
from peermean.crypto.field import FieldMatrix
from peermean.statistics.spec import IntegerArray
from peermean.statistics.vector.channels import compute_counter_multipliers


class BitPacking:
    """The sums are exact if at most `capacity` members contribute a 1 to each."""

    def __init__(self, bit_count: int, capacity: int) -> None:
        self._bit_count, self._radix = bit_count, capacity + 1
        self._multipliers = compute_counter_multipliers(capacity)
        self.element_count = -(-bit_count // len(self._multipliers))

    def build_outputs(self, bits: Sequence[Expression]) -> list[Expression]:
        """Return one member's part of each element."""
        outputs = []
        for start in range(0, self._bit_count, len(self._multipliers)):
            first, *others = (bit * item for bit, item in zip(bits[start:], self._multipliers, strict=False))
            outputs.append(sum(others, first))
        return outputs

    def read_sums(self, elements: FieldMatrix) -> IntegerArray:
        """Return a row per bit, given a row per summed element."""
        multipliers = np.array(self._multipliers, np.uint32)[:, np.newaxis]
        digits = elements[:, np.newaxis] // multipliers % np.uint32(self._radix)
        return digits.reshape(-1, elements.shape[1])[: self._bit_count].astype(np.int64)
