"""Runs the recurrence on every dealer. Each state passes through the codec and its trim band."""

from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.iterative_mixing.codec import decode_codes, encode_codes
from benchmarks.alternatives.iterative_mixing.recurrence import Recurrence


class MixingRun(NamedTuple):
    sums: list
    """What each dealer rounds to."""
    codes: list
    """By round and dealer."""
    sent_bytes: int


def mix_values(neighbor_array, dealer_mask, schedule, values):
    """Mix the rows of `values` that belong to `dealer_mask`."""
    recurrences = {
        int(dealer): Recurrence(schedule, values[dealer]) for dealer in np.flatnonzero(dealer_mask)
    }
    history, sent_bytes = [], 0
    for round_index, band in enumerate(schedule.bands):
        codes = {dealer: recurrence.codes for dealer, recurrence in recurrences.items()}
        for dealer in codes if round_index > 0 else ():
            payload = encode_codes(codes[dealer])
            sent_bytes += len(payload) * int(dealer_mask[neighbor_array[dealer]].sum())
            codes[dealer] = decode_codes(payload, values.shape[1], band)
        history.append(codes)
        for dealer, recurrence in recurrences.items():
            recurrence.advance_round(
                [codes[peer] for peer in neighbor_array[dealer].tolist() if peer in codes]
            )
    sums = [recurrence.compute_sum(len(recurrences)) for recurrence in recurrences.values()]
    return MixingRun(sums, history, sent_bytes)
