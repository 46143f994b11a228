"""Average consensus with decaying masks and the W-MSR filter, as published.

In round k, a node with state x sends y = x + m(k) - m(k - 1) to its neighbors, where m(k) is random with an
amplitude proportional to DECAY^k, so that the perturbations add up to zero. On each lane it then discards
up to F = 2 of the received values above its own and up to F below, and averages its own with the rest.
"""

import numba
import numpy as np

FAULT_BOUND = 2
ROUND_COUNT = 300
DECAY = 0.9  # DECAY^ROUND_COUNT is 2e-14, so no mask remains in the last round.
MASK_AMPLITUDE = 200_000.0  # 100 times a typical cost.


class MaskGenerator:
    """Uses a fast non-cryptographic generator, which favors the baseline."""

    def __init__(self, value_count: int, seed: object, amplitude: float = MASK_AMPLITUDE) -> None:
        self._generator = np.random.Generator(np.random.SFC64(seed))
        self._amplitude = amplitude
        self._masks = np.zeros(value_count)

    def perturb_state(self, state: np.ndarray) -> None:
        """Turn `state` into the next round's message, in place."""
        _replace_masks(state, self._masks, self._generator.random(len(state)), self._amplitude)
        self._amplitude *= DECAY


def update_state(sent: np.ndarray, received: tuple[np.ndarray, ...], is_filtered: bool) -> np.ndarray:
    """Return the next state from a node's own message and one message per neighbor."""
    if is_filtered:
        return _average_filtered(sent, received)
    return sum(received, sent) / (len(received) + 1)


@numba.njit(cache=True)
def _replace_masks(state, masks, samples, amplitude):
    for index in range(len(state)):
        mask = amplitude * (2 * samples[index] - 1)
        state[index] += mask - masks[index]
        masks[index] = mask


@numba.njit(cache=True, fastmath={"nnan", "ninf", "nsz"}, error_model="numpy")
def _average_filtered(sent, received):
    """One vectorized pass that tracks the two largest and two smallest differences from the own value."""
    state = np.empty_like(sent)
    for index in range(len(sent)):
        own = sent[index]
        total = largest = second_largest = smallest = second_smallest = 0.0
        for neighbor in range(len(received)):
            difference = received[neighbor][index] - own
            total += difference
            second_largest = max(second_largest, min(largest, difference))
            largest = max(largest, difference)
            second_smallest = min(second_smallest, max(smallest, difference))
            smallest = min(smallest, difference)
        discarded_count = (largest > 0) + (second_largest > 0) + (smallest < 0) + (second_smallest < 0)
        total -= largest + second_largest + smallest + second_smallest
        state[index] = own + total / (len(received) + 1 - discarded_count)
    return state
