"""Computes the value v of one dealer from verified seeds, whoever supplies them.

    entry's dealing:    + difference + pad + (unused masks) + (lane mask, unless chosen) - (disclosed masks)
    any other dealing:  - (used masks)
    a guest's dealing:  + difference + pad - (disclosed masks)

Over all dealers this adds up to the inputs of the entries minus the chosen lane masks. The pad of a dealing
without an entry, and the used masks of a dealing with one, are never opened. A spare mask that a cheater
gave to several guests is subtracted once more for each further one.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import cached_property, partial

import numpy as np

from peermean.crypto.field import FieldVector, encode_vector, reduce_integers
from peermean.protocol.core.dealers import is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.entries import compute_seeds_fingerprint
from peermean.protocol.dealing.headers import decode_block_fingerprints
from peermean.protocol.dealing.items import BLOCK_COUNT, FIRST_MASK_ITEM, PAD_ITEM
from peermean.protocol.dealing.records import DealingStore, SignedEntry
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.opening.messages import DealingShares, Share, ShareRequest, ValueShares
from peermean.protocol.phases.opening.partial_values import PartialValue


def is_entry_dealing(manifest: Manifest, dealer: int, digest: bytes) -> bool:
    return manifest.has_entry(dealer) and manifest.get_dealing_digests(dealer)[0] == digest


def list_opened_items(manifest: Manifest, dealing: PublicDealing) -> dict[int, int]:
    """Return the items of `dealing` that `manifest` opens, each with its factor in the value."""
    dealer, digest = dealing.dealer, dealing.digest
    has_entry = int(is_entry_dealing(manifest, dealer, digest))
    factors = {PAD_ITEM: has_entry}
    for item, user in enumerate(dealing.users, start=FIRST_MASK_ITEM):
        factors[item] = has_entry - manifest.count_mask_uses(dealer, digest, user)
    if dealing.has_lane_mask and dealer not in manifest.lane_mask_issuers:
        factors[dealing.lane_item] = has_entry
    return {item: factor for item, factor in factors.items() if factor}


class _DealingAssembler:
    """Gathers the seeds of `items` of one dealing."""

    def __init__(self, dealing: PublicDealing, items: dict[int, int]) -> None:
        self.dealing = dealing
        self.items = items
        self.shares: dict[tuple[int, int], Share] = {}

    @property
    def is_complete(self) -> bool:
        return len(self.shares) == len(self.items) * BLOCK_COUNT

    def add_share(self, share: Share) -> None:
        if share.item in self.items and (share.item, share.block) not in self.shares:
            self.dealing.verify_seed(share.item, share.block, share.seed)
            self.shares[share.item, share.block] = share


class ValueAssembler:
    """Keeps what was valid in a message, even if another part of it raises ProtocolViolationError.

    It holds seeds only, apart from `partial_value` and a difference that a peer supplied.
    """

    def __init__(self, scheme: Scheme, manifest: Manifest, dealer: int) -> None:
        self.dealer = dealer
        self.partial_value: PartialValue | None = None
        """The next `compute_value` consumes it."""
        self._scheme = scheme
        self._manifest = manifest
        self._digests = manifest.get_dealing_digests(dealer)
        self._entry_digest = self._digests[0] if manifest.has_entry(dealer) else None
        self._dealings: dict[bytes, _DealingAssembler] = {}
        self._load_difference: Callable[[], bytes | None] | None = None
        self._disclosed_seeds: tuple[bytes, ...] | None = () if self._entry_digest is None else None

    @property
    def needs_difference(self) -> bool:
        return self._entry_digest is not None and self._load_difference is None

    @property
    def is_complete(self) -> bool:
        return (
            self._disclosed_seeds is not None
            and not self.needs_difference
            and len(self._dealings) == len(self._digests)
            and all(assembler.is_complete for assembler in self._dealings.values())
            and (not is_guest(self._scheme.roster, self.dealer) or self._has_valid_pad)
        )

    @cached_property
    def _has_valid_pad(self) -> bool:
        """A guest chooses its holders, so its only secret is checked again. Accomplices gain no shift."""
        (assembler,) = self._dealings.values()
        seeds = b"".join(share.seed for share in assembler.shares.values())
        block_sum = decode_block_fingerprints(assembler.dealing.header)[:, PAD_ITEM].sum(
            axis=0, dtype=np.int64
        )
        return compute_seeds_fingerprint(assembler.dealing, seeds) == encode_vector(
            reduce_integers(block_sum)
        )

    def add_shares(self, message: ValueShares) -> None:
        for dealing_shares in message.dealings:
            self._add_dealing_shares(dealing_shares)
        self._add_disclosed_seeds(message.disclosed_seeds)

    def add_records(self, records: DealingStore) -> None:
        """Add what this member holds. Of its seeds, only those of the opened items are kept."""
        for digest in self._digests:
            if holding := records.load_holding(self.dealer, digest):
                assembler = self._dealings.get(digest) or self._add_dealing(holding.dealing)
                for item in assembler.items:
                    for block, seed in holding.get_seeds(item).items():
                        assembler.shares[item, block] = Share(item, block, seed)
        if self._entry_digest and records.has_difference(self.dealer, self._entry_digest):
            self._load_difference = partial(records.load_difference, self.dealer)
        signed_entry = records.load_record(self.dealer, SignedEntry)
        self._add_disclosed_seeds(signed_entry.disclosed_seeds if signed_entry else ())

    def _add_disclosed_seeds(self, seeds: tuple[bytes, ...]) -> None:
        if self._disclosed_seeds is not None or self._entry_digest not in self._dealings:
            return
        dealing = self._dealings[self._entry_digest].dealing
        used_masks = self._manifest.get_used_masks(self.dealer)
        offsets = [
            offset
            for offset, mask in enumerate(dealing.header.commitment.received_masks)
            if mask is not None and not used_masks[offset]
        ]
        if not offsets:
            self._disclosed_seeds = ()
        elif len(seeds) == len(offsets):
            # An equivocating member can have had an honest neighbor store the seeds of another entry.
            with suppress(ProtocolViolationError):
                for offset, mask_seeds in zip(offsets, seeds, strict=True):
                    dealing.verify_disclosed_seeds(offset, mask_seeds)
                self._disclosed_seeds = seeds

    def compute_value(self) -> FieldVector:
        """Return v. The assembler must be complete."""
        value, self.partial_value = self.partial_value, None
        if value is None or value.dealing_digest != self._entry_digest:
            difference = self._load_difference() if self._load_difference else None
            value = PartialValue(self._entry_digest, difference, self._scheme.layout.length)
        added_seeds: list[bytes] = []
        subtracted_seeds = list(self._disclosed_seeds or ())
        for assembler in self._dealings.values():
            for share in assembler.shares.values():
                factor = assembler.items[share.item]
                (added_seeds if factor > 0 else subtracted_seeds).append(share.seed * abs(factor))
        value.set_seeds(added_seeds, subtracted_seeds)
        return value.vector

    def export_shares(self, request: ShareRequest | None = None) -> ValueShares:
        """Return the answer to `request`, or else what a holder of the header and the difference needs."""
        difference = None
        if request and request.needs_difference and self._load_difference:
            difference = self._load_difference()
            self._load_difference = lambda: difference  # The outbox retains each answer, so all share it.
        dealings = tuple(
            DealingShares(
                digest,
                assembler.dealing.header if request else None,
                difference if digest == self._entry_digest else None,
                tuple(assembler.shares.values()),
            )
            for digest, assembler in self._dealings.items()
        )
        return ValueShares(self.dealer, dealings, self._disclosed_seeds or (), bool(self._load_difference))

    def _add_dealing(self, dealing: PublicDealing) -> _DealingAssembler:
        assembler = _DealingAssembler(dealing, list_opened_items(self._manifest, dealing))
        self._dealings[dealing.digest] = assembler
        return assembler

    def _add_dealing_shares(self, dealing_shares: DealingShares) -> None:
        digest, difference = dealing_shares.dealing_digest, dealing_shares.difference
        if digest not in self._digests:
            raise ProtocolViolationError(f"the manifest has no such dealing of dealer {self.dealer}")
        if digest not in self._dealings:
            if dealing_shares.header is None:
                return
            dealing = PublicDealing(self._scheme, self.dealer, dealing_shares.header)
            if dealing.digest != digest:
                raise ProtocolViolationError(f"the header of dealer {self.dealer} does not match its digest")
            self._add_dealing(dealing)
        assembler = self._dealings[digest]
        if difference is not None and digest == self._entry_digest and self.needs_difference:
            assembler.dealing.verify_difference(difference)
            self._load_difference = lambda: difference
        for share in dealing_shares.shares:
            assembler.add_share(share)
