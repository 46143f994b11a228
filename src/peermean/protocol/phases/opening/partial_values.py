"""The part of a value that a holder can compute before the manifest, while it waits. It is never sent.

It rests on a guess of the items that the manifest will open, which `set_seeds` corrects.
"""

from collections import Counter

import numpy as np

from peermean.crypto.expansions import add_expansions, subtract_expansions
from peermean.crypto.field import FieldVector, decode_vector
from peermean.protocol.dealing.items import FIRST_MASK_ITEM, PAD_ITEM, split_seeds
from peermean.protocol.dealing.records import DealingStore, SignedEntry


class PartialValue:
    """`vector` is the `difference` of a dealing, if any, plus multiples of the expansions of some seeds."""

    def __init__(self, dealing_digest: bytes | None, difference: bytes | None, length: int) -> None:
        self.dealing_digest = dealing_digest
        self.vector: FieldVector = (
            decode_vector(difference, length).copy() if difference else np.zeros(length, np.uint32)
        )
        self._factors: Counter[bytes] = Counter()

    def set_seeds(self, added_seeds: list[bytes], subtracted_seeds: list[bytes]) -> None:
        """Replace the seeds, and expand only those that change. An element may concatenate several seeds."""
        factors = Counter(split_seeds(b"".join(added_seeds)))
        factors.subtract(split_seeds(b"".join(subtracted_seeds)))
        add_expansions(self.vector, b"".join((factors - self._factors).elements()))
        subtract_expansions(self.vector, b"".join((self._factors - factors).elements()))
        self._factors = factors


def compute_partial_value(records: DealingStore, dealer: int) -> PartialValue | None:
    """Guess that `dealer` is counted, and that exactly its bound masks are used. It needs the difference."""
    dealing = records.load_dealing(dealer)
    holding = dealing and records.load_holding(dealer, dealing.digest)
    if not (dealing and holding and records.has_difference(dealer, dealing.digest)):
        return None
    scheme, seeds = records.scheme, list(holding.get_seeds(PAD_ITEM).values())
    bindings = zip(dealing.users, split_seeds(dealing.header.binding_seeds), strict=True)
    for item, (user, binding_seed) in enumerate(bindings, start=FIRST_MASK_ITEM):
        if binding_seed == dealing.challenge_seed and (dealer, user) not in scheme.late_bound_masks:
            seeds += holding.get_seeds(item).values()
    signed_entry = records.load_record(dealer, SignedEntry)
    value = PartialValue(dealing.digest, records.load_difference(dealer), scheme.layout.length)
    value.set_seeds(seeds, list(signed_entry.disclosed_seeds) if signed_entry else [])
    return value
