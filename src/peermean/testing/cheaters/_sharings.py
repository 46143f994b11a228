"""Dealers that commit to false shares, and the error that cheaters try to add to a sum."""

from collections import defaultdict
from collections.abc import Collection
from random import Random

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors, decode_vector, encode_vector
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.key_exchange import OneTimeKey

OFFSET = 1_000_000


def add_offset(vector: FieldVector) -> FieldVector:
    return add_vectors(vector, np.full_like(vector, OFFSET))


class FalseOffsetDealer(Dealer):
    """Gives some holders shares of a polynomial whose secrets are all larger by `OFFSET`."""

    max_false_counts: Collection[int]
    """One of these, drawn for each sharing, limits the share indexes of those holders."""

    def _compute_offsets(self, key: OneTimeKey, joint_vector: FieldVector) -> dict[int, list[bytes]]:
        parts = super()._compute_offsets(key, joint_vector)
        for index in self._select_false_indexes(parts.keys()):
            parts[index] = [
                encode_vector(add_offset(decode_vector(part, column_count)))
                for part, column_count in zip(parts[index], self.context.column_counts, strict=True)
            ]
        return parts

    def _select_false_indexes(self, offset_indexes: Collection[int]) -> list[int]:
        """Select whole holders, because a holder with one false share gives no receipt."""
        generator, holder_indexes = Random(self._seed), defaultdict(list)
        for index, holder_key in self.context.active_keys.items():
            holder_indexes[holder_key].append(index)
        max_count = generator.choice(sorted(self.max_false_counts))
        selected: list[int] = []
        for indexes in generator.sample(list(holder_indexes.values()), len(holder_indexes)):
            if len(selected) + len(indexes) <= max_count and any(map(offset_indexes.__contains__, indexes)):
                selected += indexes
        return [index for index in selected if index in offset_indexes]
