"""Reads from the store what this member can contribute to the opening of a vertex."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.builder import derive_seeds
from peermean.protocol.dealing.items import INPUT_ITEM, get_basis_points
from peermean.protocol.dealing.records import (
    DealingStore,
    HeldDealing,
    HeldMasks,
    OwnDealing,
    SignedEntry,
)
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.opening.assembler import list_opened_items
from peermean.protocol.phases.opening.messages import DealingShares, Share, VertexShares


class StoredShares:
    def __init__(self, context: Context, records: DealingStore, manifest: Manifest) -> None:
        self._context = context
        self.records = records
        self._scheme = records.scheme
        self._manifest = manifest

    def load_dealing(self, vertex: int) -> PublicDealing | None:
        """Return the stored dealing of `vertex`, if the manifest lists it."""
        record = self._load_record(vertex)
        if record is None or record.digests.dealing_digest not in self._manifest.get_dealing_digests(vertex):
            return None
        return PublicDealing(self._scheme, vertex, record.header, record.digests)

    def load_shares(self, vertex: int, items: Collection[int]) -> tuple[Share, ...]:
        """Return this member's shares of `items`, or the secrets if it is `vertex` itself."""
        record = self._load_record(vertex)
        if record is None:
            return ()
        if isinstance(record, OwnDealing):
            return tuple(self._list_basis_shares(record, item)[0] for item in items)
        masks = self.records.load_record(vertex, HeldMasks) if set(items) - {INPUT_ITEM} else None
        payloads = (record.input_payload, *(() if masks is None else masks.payloads))
        point = self._scheme.get_point(vertex, self._context.own_index)
        return tuple(Share(item, point, payloads[item]) for item in items if item < len(payloads))

    def load_disclosed_seeds(self, vertex: int) -> tuple[bytes, ...]:
        has_entry = self._manifest.entry_mask[vertex]
        signed_entry = self.records.load_record(vertex, SignedEntry) if has_entry else None
        return () if signed_entry is None else signed_entry.disclosed_seeds

    def create_response(self, vertex: int) -> VertexShares:
        """Return the header, and the shares of only those items that the manifest opens."""
        seeds = self.load_disclosed_seeds(vertex)
        dealing = self.load_dealing(vertex)
        if dealing is None:
            return VertexShares(vertex, (), seeds)
        shares = self.load_shares(vertex, list_opened_items(self._manifest, dealing))
        return VertexShares(vertex, (DealingShares(dealing.digest, dealing.header, shares),), seeds)

    def create_openings(self) -> list[tuple[Sequence[int], VertexShares]]:
        """Return this member's openings with their receivers, without what those already have.

        A holder with an explicit share of the masked input gets the F seeded shares instead of the vector.
        """
        own_index, neighbors = self._context.own_index, self._context.neighbors
        response = self.create_response(own_index)
        own = self.records.load_record(own_index, OwnDealing)
        if own is None or not response.dealings:
            return [(neighbors, response)]

        def create_opening(shares: tuple[Share, ...]) -> VertexShares:
            return replace(response, dealings=(DealingShares(own.digests.dealing_digest, None, shares),))

        secrets = response.dealings[0].shares
        if not secrets or secrets[0].item != INPUT_ITEM:
            return [(neighbors, create_opening(secrets))]
        seeded_shares = self._list_basis_shares(own, INPUT_ITEM)[1:]
        return [
            (neighbors[:FAULT_BOUND], create_opening(secrets)),
            (neighbors[FAULT_BOUND:], create_opening((*seeded_shares, *secrets[1:]))),
        ]

    def _load_record(self, vertex: int) -> OwnDealing | HeldDealing | None:
        if vertex == self._context.own_index:
            return self.records.load_record(vertex, OwnDealing)
        return self.records.load_record(vertex, HeldDealing)

    def _list_basis_shares(self, own: OwnDealing, item: int) -> list[Share]:
        payloads = derive_seeds(own.master_seed, item)
        if item == INPUT_ITEM:
            payloads[0] = own.masked_input
        points = get_basis_points(item, self._scheme.degree)
        return [Share(item, point, payload) for point, payload in zip(points, payloads, strict=True)]
