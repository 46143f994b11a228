"""A member's secret random values, one per lane."""

import numpy as np
from blake3 import blake3

from peermean.crypto.batch_hashing import hash_strings
from peermean.crypto.hashing import compute_digest
from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

_PERSISTENT_ROW_COUNT = 3


class LaneRandomness:
    """`random_seed` is fresh in each session. Values for different labels are independent."""

    def __init__(self, random_seed: bytes, spec: SessionSpec) -> None:
        self._random_seed = random_seed
        self._spec = spec
        self._fractions: dict[str, FloatArray] = {}

    def draw_fractions(self, label: str) -> FloatArray:
        """Return uniform values from 0 up to 1."""
        if label not in self._fractions:
            seed = compute_digest("lane randomness", self._random_seed, label)
            self._fractions[label] = _decode_fractions(blake3(seed).digest(4 * self._spec.lane_count))
        return self._fractions[label]

    def draw_offsets(self, label: str) -> FloatArray:
        """Return uniform values from -1 up to 1."""
        return 2 * self.draw_fractions(label) - 1

    def draw_cost_noise(self) -> IntegerArray | int:
        """Return uniform integers of at most each lane's amplitude of `noise`, in either direction."""
        if not self._spec.noise:
            return 0
        hasher = blake3(self._random_seed, derive_key_context="peermean cost noise")
        amplitudes = self._spec.noise_amplitudes
        words = np.frombuffer(hasher.digest(8 * self._spec.lane_count), "<i8")
        noise: IntegerArray = words % (2 * amplitudes + 1) - amplitudes
        return noise

    def round_values(self, label: str, values: FloatArray) -> IntegerArray:
        """Round up with the probability of the fractional part, so that a sum has no bias."""
        floors = np.floor(values)
        is_rounded_up = self.draw_fractions(f"{label} rounding") < values - floors
        return np.add(floors, is_rounded_up).astype(np.int64)


def derive_persistent_offsets(
    member_secret: bytes, spec: SessionSpec, present: BooleanArray
) -> tuple[FloatArray, FloatArray]:
    """Return uniform values from -1 up to 1, with a row each for costs, volumes and curves.

    The first array depends only on the member, and the columns of the second also on the lanes' names.
    """
    key = compute_digest("persistent factor", member_secret)
    words = hash_strings(get_lane_text(spec.catalog).normalized_text, _PERSISTENT_ROW_COUNT, key)
    offsets = np.zeros((_PERSISTENT_ROW_COUNT, spec.lane_count))
    offsets[:, present] = words[present].T / 2**31 - 1
    common = _decode_fractions(compute_digest("common factor", member_secret))[:_PERSISTENT_ROW_COUNT]
    return 2 * common[:, np.newaxis] - 1, offsets


def _decode_fractions(data: bytes) -> FloatArray:
    return np.frombuffer(data, "<u4").astype(np.float64) / 2**32
