"""Reads from the store what this member can contribute to the opening of a vertex.

Only items that the manifest opens are ever returned.
"""

from peermean.protocol.contribution.builder import derive_seed
from peermean.protocol.contribution.items import INPUT_ITEM, SEEDED_POINTS, get_secret_point
from peermean.protocol.contribution.messages import DealingHeader
from peermean.protocol.contribution.records import (
    HeldDealing,
    HeldMasks,
    OwnDealing,
    SignedEntry,
    load_record,
)
from peermean.protocol.contribution.scheme import PublicDealing, Scheme
from peermean.protocol.manifest import Manifest
from peermean.protocol.opening.assembler import list_opened_items
from peermean.protocol.opening.messages import DealingShares, Share, VertexShares
from peermean.protocol.step import Context


class StoredShares:
    def __init__(self, context: Context, scheme: Scheme, manifest: Manifest) -> None:
        self._context = context
        self._scheme = scheme
        self._manifest = manifest

    def load_shares(self, vertex: int, include_masks: bool = True) -> VertexShares:
        """Return the header with this member's shares, or with the secrets if it is `vertex` itself."""
        if vertex == self._context.own_index:
            return self._wrap_dealing(vertex, self._load_own_secrets())
        return self._wrap_dealing(vertex, self._load_held_shares(vertex, include_masks))

    def create_openings(self) -> dict[int, VertexShares]:
        """Return this member's opening for each neighbor, without what a holder already has.

        A holder with an explicit share of the masked input gets the F seeded shares instead of the vector.
        """
        context = self._context
        full_opening = self.load_shares(context.own_index)
        own = load_record(context, context.own_index, OwnDealing)
        if own is None or not full_opening.dealings:
            return dict.fromkeys(context.neighbors, full_opening)
        dealing = full_opening.dealings[0]
        seeded_shares = tuple(
            Share(INPUT_ITEM, point, derive_seed(own.master_seed, INPUT_ITEM, point))
            for point in SEEDED_POINTS
        )
        short_shares = tuple(
            share
            for secret in dealing.shares
            for share in (seeded_shares if secret.item == INPUT_ITEM else (secret,))
        )
        openings = {}
        for point, neighbor in enumerate(context.neighbors, start=1):
            shares = dealing.shares if point in SEEDED_POINTS else short_shares
            dealings = (DealingShares(dealing.dealing_digest, None, shares),)
            openings[neighbor] = VertexShares(context.own_index, dealings, full_opening.disclosed_seeds)
        return openings

    def _find_dealing(self, dealer: int, header: DealingHeader) -> PublicDealing | None:
        """Return the dealing of `header` if the manifest lists it."""
        dealing = PublicDealing(self._scheme, dealer, header)
        return dealing if dealing.digest in self._manifest.get_dealing_digests(dealer) else None

    def _load_own_secrets(self) -> DealingShares | None:
        own = load_record(self._context, self._context.own_index, OwnDealing)
        if own is None or (dealing := self._find_dealing(self._context.own_index, own.header)) is None:
            return None
        shares = []
        for item in list_opened_items(self._manifest, dealing):
            point = get_secret_point(item, self._scheme.degree)
            payload = own.masked_input if item == INPUT_ITEM else derive_seed(own.master_seed, item, point)
            shares.append(Share(item, point, payload))
        return DealingShares(dealing.digest, own.header, tuple(shares))

    def _load_held_shares(self, dealer: int, include_masks: bool) -> DealingShares | None:
        held = load_record(self._context, dealer, HeldDealing)
        if held is None or (dealing := self._find_dealing(dealer, held.header)) is None:
            return None
        items = list_opened_items(self._manifest, dealing)
        needs_masks = include_masks and any(item != INPUT_ITEM for item in items)
        masks = load_record(self._context, dealer, HeldMasks) if needs_masks else None
        payloads = (held.input_payload, *(() if masks is None else masks.payloads))
        point = self._scheme.get_point(dealer, self._context.own_index)
        shares = tuple(Share(item, point, payloads[item]) for item in items if item < len(payloads))
        return DealingShares(dealing.digest, held.header, shares)

    def _wrap_dealing(self, vertex: int, dealing: DealingShares | None) -> VertexShares:
        has_entry = self._manifest.entry_mask[vertex]
        signed_entry = load_record(self._context, vertex, SignedEntry) if has_entry else None
        seeds = () if signed_entry is None else signed_entry.disclosed_seeds
        return VertexShares(vertex, () if dealing is None else (dealing,), seeds)
