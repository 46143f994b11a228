"""Computes the value v of one vertex from verified shares, whoever supplies them.

    entry's dealing:    + y - (masks of disclosed seeds) + (unused masks) + (lane mask, unless it was chosen)
    any other dealing:  - (used masks)

Over all vertices this adds up to the inputs of the entries minus the chosen lane masks. The masked input
of a dealing without an entry, and the used masks of a dealing with one, are never opened.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import reduce

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector, add_vectors, subtract_vectors
from peermean.crypto.secret_sharing import interpolate_share
from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import INPUT_ITEM, SHARE_THRESHOLD, get_secret_point
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.opening.messages import DealingShares, Share, VertexShares

_evidence_decoder = msgspec.msgpack.Decoder(VertexShares)


def is_entry_dealing(manifest: Manifest, dealer: int, digest: bytes) -> bool:
    return bool(manifest.entry_mask[dealer]) and manifest.get_dealing_digests(dealer)[0] == digest


def list_opened_items(manifest: Manifest, dealing: PublicDealing) -> list[int]:
    """Return the items of `dealing` that `manifest` opens."""
    dealer, digest = dealing.dealer, dealing.digest
    has_entry = is_entry_dealing(manifest, dealer, digest)
    masks = [
        item
        for item, user in enumerate(dealing.scheme.roster.neighbors[dealer], start=1)
        if manifest.is_mask_used(dealer, digest, user) != has_entry
    ]
    if not has_entry:
        return masks
    opens_lane_mask = dealing.has_lane_mask and dealer not in manifest.lane_mask_issuers
    return [INPUT_ITEM, *masks, *([dealing.scheme.lane_item] if opens_lane_mask else [])]


class _DealingAssembler:
    """Opens `items` of one dealing."""

    def __init__(self, dealing: PublicDealing, items: Collection[int]) -> None:
        self.dealing = dealing
        self.accepted_shares: list[Share] = []
        self.secrets: list[FieldVector] = []
        self.missing_items: dict[int, dict[int, FieldVector]] = {item: {} for item in items}

    def add_share(self, share: Share, is_verified: bool) -> None:
        item, scheme = share.item, self.dealing.scheme
        vectors = self.missing_items.get(item)
        if vectors is None or share.point in vectors:
            return
        if is_verified:
            vectors[share.point] = scheme.expand_item(item, share.payload)
        else:
            vectors[share.point] = self.dealing.verify_share(item, share.point, share.payload)
        self.accepted_shares.append(share)
        secret_point = get_secret_point(item, scheme.degree)
        if secret_point in vectors or len(vectors) == SHARE_THRESHOLD:
            secret = interpolate_share(self.missing_items.pop(item), secret_point)
            self.secrets.append(scheme.scatter_item(item, secret))


class VertexAssembler:
    """Keeps what was valid in a message, even if another part of it raises ProtocolViolationError."""

    def __init__(self, scheme: Scheme, manifest: Manifest, vertex: int) -> None:
        self.vertex = vertex
        self._scheme = scheme
        self._manifest = manifest
        self._digests = manifest.get_dealing_digests(vertex)
        self._entry_digest = self._digests[0] if manifest.entry_mask[vertex] else None
        self._dealings: dict[bytes, _DealingAssembler] = {}
        self._disclosed_seeds: tuple[bytes, ...] = ()
        self._disclosed_masks: list[FieldVector] | None = [] if self._entry_digest is None else None

    @property
    def accepted_count(self) -> int:
        """The number of headers, shares and seeds accepted so far."""
        share_count = sum(len(dealing.accepted_shares) for dealing in self._dealings.values())
        return len(self._dealings) + share_count + len(self._disclosed_seeds)

    def add_shares(self, message: VertexShares) -> None:
        for dealing_shares in message.dealings:
            self._add_dealing_shares(dealing_shares)
        self._add_disclosed_seeds(message.disclosed_seeds)

    def add_stored_shares(
        self, dealing: PublicDealing, shares: Iterable[Share], disclosed_seeds: tuple[bytes, ...]
    ) -> None:
        """Add `shares` of a `dealing` in the manifest that this member dealt, or verified on receipt."""
        assembler = self._dealings.get(dealing.digest) or self._add_dealing(dealing)
        for share in shares:
            assembler.add_share(share, is_verified=True)
        self._add_disclosed_seeds(disclosed_seeds)

    def compute_value(self) -> FieldVector | None:
        """Return v, or None if something is missing."""
        if (
            self._disclosed_masks is None
            or len(self._dealings) < len(self._digests)
            or any(dealing.missing_items for dealing in self._dealings.values())
        ):
            return None
        added: list[FieldVector] = []
        subtracted = list(self._disclosed_masks)
        for digest, dealing in self._dealings.items():
            (added if digest == self._entry_digest else subtracted).extend(dealing.secrets)
        total = reduce(add_vectors, added) if added else np.zeros(self._scheme.layout.length, np.uint32)
        return reduce(subtract_vectors, subtracted, total)

    def export_value_proof(self) -> bytes:
        dealings = tuple(
            DealingShares(digest, dealing.dealing.header, tuple(dealing.accepted_shares))
            for digest, dealing in self._dealings.items()
        )
        return msgspec.msgpack.encode(VertexShares(self.vertex, dealings, self._disclosed_seeds))

    def _add_dealing(self, dealing: PublicDealing) -> _DealingAssembler:
        assembler = _DealingAssembler(dealing, list_opened_items(self._manifest, dealing))
        self._dealings[dealing.digest] = assembler
        return assembler

    def _add_dealing_shares(self, dealing_shares: DealingShares) -> None:
        digest = dealing_shares.dealing_digest
        if digest not in self._digests:
            raise ProtocolViolationError(f"the manifest has no such dealing of vertex {self.vertex}")
        if digest not in self._dealings:
            if dealing_shares.header is None:
                return
            dealing = PublicDealing(self._scheme, self.vertex, dealing_shares.header)
            if dealing.digest != digest:
                raise ProtocolViolationError(f"the header of vertex {self.vertex} does not match its digest")
            self._add_dealing(dealing)
        for share in dealing_shares.shares:
            self._dealings[digest].add_share(share, is_verified=False)

    def _add_disclosed_seeds(self, seeds: tuple[bytes, ...]) -> None:
        if self._disclosed_masks is not None or self._entry_digest not in self._dealings:
            return
        dealing = self._dealings[self._entry_digest].dealing
        used_masks = self._manifest.used_masks[self.vertex].tolist()
        offsets = [
            offset
            for offset, mask in enumerate(dealing.header.commitment.received_masks)
            if mask is not None and not used_masks[offset]
        ]
        if not offsets:
            self._disclosed_masks = []
        elif len(seeds) == len(offsets):
            # An equivocating member can have had an honest neighbor store the seeds of another entry.
            with suppress(ProtocolViolationError):
                self._disclosed_masks = list(map(dealing.verify_disclosed_seed, offsets, seeds))
                self._disclosed_seeds = seeds


def verify_value_proof(
    roster: Roster, instance_id: bytes, layout: BatchLayout, manifest: Manifest, vertex: int, evidence: bytes
) -> FieldVector | None:
    """Return the value of `vertex` that `evidence` proves, or None if it is invalid or incomplete.

    Evidence with any unused part is invalid. Padding could make a certificate exceed the frame size limit.
    """
    if not 0 <= vertex < roster.member_count:
        return None
    assembler = VertexAssembler(Scheme(roster, instance_id, layout), manifest, vertex)
    try:
        assembler.add_shares(decode_peer_data(evidence, _evidence_decoder, "shares"))
    except ProtocolViolationError:
        return None
    return assembler.compute_value() if assembler.export_value_proof() == evidence else None
