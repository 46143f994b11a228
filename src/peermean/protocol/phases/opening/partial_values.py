"""The part of a value that a holder can compute before the manifest, while it waits. It is never sent."""

from collections.abc import Collection
from typing import NamedTuple

from peermean.crypto.expansions import add_expansions
from peermean.crypto.field import FieldVector, decode_vector
from peermean.protocol.dealing.items import PAD_ITEM
from peermean.protocol.dealing.records import DealingStore


class PartialValue(NamedTuple):
    """`vector` is the difference of a dealing plus `pad_blocks` of its pad."""

    dealing_digest: bytes
    pad_blocks: Collection[int]
    vector: FieldVector


def compute_partial_value(records: DealingStore, dealer: int) -> PartialValue | None:
    """Return None unless `records` has the difference of `dealer`."""
    dealing, difference = records.load_dealing(dealer), records.load_difference(dealer)
    if not (dealing and difference and (holding := records.load_holding(dealer, dealing.digest))):
        return None
    seeds, vector = (
        holding.get_seeds(PAD_ITEM),
        decode_vector(difference, records.scheme.layout.length).copy(),
    )
    add_expansions(vector, b"".join(seeds.values()))
    return PartialValue(dealing.digest, tuple(seeds), vector)
