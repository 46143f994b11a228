"""Computes the value v of one vertex from verified shares, whoever supplies them.

    entry's dealing:    + y - (masks of disclosed seeds) + (unused masks) + (lane mask, unless it was chosen)
    any other dealing:  - (used masks)

Over all vertices this adds up to the inputs of the entries minus the chosen lane masks. The masked input
of a dealing without an entry, and the used masks of a dealing with one, are never opened.
"""

from collections.abc import Collection
from contextlib import suppress

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector, add_vectors, subtract_vectors
from peermean.crypto.secret_sharing import interpolate_share
from peermean.protocol.contribution.items import INPUT_ITEM, SHARE_THRESHOLD, get_secret_point
from peermean.protocol.contribution.scheme import PublicDealing, Scheme
from peermean.protocol.manifest import Manifest
from peermean.protocol.opening.messages import DealingShares, Share, VertexShares
from peermean.protocol.step import ProtocolViolationError
from peermean.roster import Roster
from peermean.statistics.layout import Layout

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

    def add_share(self, share: Share) -> None:
        vectors = self.missing_items.get(share.item)
        if vectors is None or share.point in vectors:
            return
        vectors[share.point] = self.dealing.verify_share(share.item, share.point, share.payload)
        self.accepted_shares.append(share)
        secret_point = get_secret_point(share.item, self.dealing.scheme.degree)
        if secret_point in vectors or len(vectors) == SHARE_THRESHOLD:
            self.secrets.append(interpolate_share(self.missing_items.pop(share.item), secret_point))


class VertexAssembler:
    """Keeps what was valid in a message, even if another part of it raises ProtocolViolationError."""

    def __init__(self, scheme: Scheme, manifest: Manifest, vertex: int) -> None:
        self.vertex = vertex
        self._scheme = scheme
        self._manifest = manifest
        self._digests = manifest.get_dealing_digests(vertex)
        self._entry = manifest.get_entry(vertex)
        self._dealings: dict[bytes, _DealingAssembler] = {}
        self._disclosed_seeds: tuple[bytes, ...] = ()
        self._disclosed_masks: list[FieldVector] | None = [] if self._entry is None else None

    @property
    def accepted_count(self) -> int:
        """The number of headers, shares and seeds accepted so far."""
        share_count = sum(len(dealing.accepted_shares) for dealing in self._dealings.values())
        return len(self._dealings) + share_count + len(self._disclosed_seeds)

    def add_shares(self, message: VertexShares) -> None:
        for dealing_shares in message.dealings:
            self._add_dealing_shares(dealing_shares)
        self._add_disclosed_seeds(message.disclosed_seeds)

    def compute_value(self) -> FieldVector | None:
        """Return v, or None if something is missing."""
        if (
            self._disclosed_masks is None
            or len(self._dealings) < len(self._digests)
            or any(dealing.missing_items for dealing in self._dealings.values())
        ):
            return None
        value: FieldVector = np.zeros(self._scheme.layout.length, dtype=np.uint32)
        for digest, dealing in self._dealings.items():
            combine = (
                add_vectors if is_entry_dealing(self._manifest, self.vertex, digest) else subtract_vectors
            )
            for secret in dealing.secrets:
                value = combine(value, secret)
        for mask in self._disclosed_masks:
            value = subtract_vectors(value, mask)
        return value

    def export_evidence(self) -> bytes:
        dealings = tuple(
            DealingShares(digest, dealing.dealing.header, tuple(dealing.accepted_shares))
            for digest, dealing in self._dealings.items()
        )
        return msgspec.msgpack.encode(VertexShares(self.vertex, dealings, self._disclosed_seeds))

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
            self._dealings[digest] = _DealingAssembler(dealing, list_opened_items(self._manifest, dealing))
        for share in dealing_shares.shares:
            self._dealings[digest].add_share(share)

    def _add_disclosed_seeds(self, seeds: tuple[bytes, ...]) -> None:
        entry = self._entry
        if entry is None or self._disclosed_masks is not None or entry.dealing_digest not in self._dealings:
            return
        dealing = self._dealings[entry.dealing_digest].dealing
        offsets = [
            offset
            for offset, mask in enumerate(dealing.header.commitment.received_masks)
            if mask is not None and not entry.used_dealings[offset]
        ]
        if not offsets:
            self._disclosed_masks = []
        elif len(seeds) == len(offsets):
            # An equivocating member can have had an honest neighbor store the seeds of another entry.
            with suppress(ProtocolViolationError):
                self._disclosed_masks = list(map(dealing.verify_disclosed_seed, offsets, seeds))
                self._disclosed_seeds = seeds


def verify_opening_evidence(
    roster: Roster, session_id: bytes, layout: Layout, manifest: Manifest, vertex: int, evidence: bytes
) -> FieldVector | None:
    """Return the value of `vertex` that `evidence` proves, or None if it is invalid or incomplete."""
    if not 0 <= vertex < roster.member_count:
        return None
    assembler = VertexAssembler(Scheme(roster, session_id, layout), manifest, vertex)
    try:
        assembler.add_shares(_evidence_decoder.decode(evidence))
    except (msgspec.DecodeError, ProtocolViolationError):
        return None
    return assembler.compute_value()
