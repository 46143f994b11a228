"""The history after a session with fewer inputs than the policy's `min_history_share`.

Such a session cannot place a band. It still ages the bands, removes those that its costs contradict, and
records its prices, because the topic's later sessions may have no higher turnout.
"""

import msgspec
import numpy as np

from peermean.frozen.statistics.protected.bands import BASE_HALF_WIDTH, compute_min_magnitudes
from peermean.frozen.statistics.protected.history import EncodedHistory, History
from peermean.frozen.statistics.spec import SessionSpec

MAX_DRIFT = BASE_HALF_WIDTH / 2
"""Relative to a band's center. Beyond it, the band's edge limits many honest costs."""


def restrict_summary(spec: SessionSpec, history: bytes, summary: bytes) -> bytes:
    """Return the prices of `summary`, which derives from `history`, with the remaining bands of `history`."""
    previous = History(spec, history)
    bands, proposed = previous.read_bands(), History(spec, summary).read_bands()
    magnitudes = np.maximum(np.abs(bands.centers), bands.scale_min_magnitudes(compute_min_magnitudes(spec)))
    has_moved = np.abs(proposed.centers - bands.centers) > MAX_DRIFT * magnitudes
    # A removal counts as new, so that it wins against a concurrent session's copy of the band.
    is_removed = bands.has_band & (has_moved | ~proposed.has_band)
    aged, updated = (
        msgspec.msgpack.decode(item, type=EncodedHistory)
        for item in (previous.encode_update(bands.remove_lanes(is_removed), is_removed), summary)
    )
    return msgspec.structs.replace(updated, entries=aged.entries, caps=aged.caps).to_bytes()
