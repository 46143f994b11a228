"""One lane mask's way from its two sharings to the group's certificate."""

from msgspec.structs import replace

from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.fingerprints import Statement
from peermean.crypto.sharing.lane_masks import deal_lane_mask
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.certification import Certification
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.distribution import Distributions
from peermean.protocol.entry.frames import Signature
from peermean.protocol.entry.header import (
    Header,
    LaneMask,
    Scope,
    compute_lane_dealer_statement,
    compute_terms_statement,
)
from peermean.protocol.register.versions import Rank, SignedVersion


class LaneDealing:
    def __init__(self, context: EntryContext, distributions: Distributions, scope: Scope) -> None:
        self.backoff = Backoff(context.services.clock, REQUEST_ROUND_TRIPS)
        self._context = context
        self._router = distributions
        self._certification: Certification | None = None
        packed, unpacked = self._deal_sharings(scope)
        self.header = self._sign_header(scope, (packed.digest, unpacked.digest))
        self._distributions = [
            distributions.start_distribution(self.header, dealer, self._certify_if_complete)
            for dealer in (packed, unpacked)
        ]

    def handle_round(self) -> None:
        if self._certification.widen_if_due() if self._certification else self.backoff.consume_expiry():
            self._send_frames()

    def add_signature(self, verifier: int, frame: Signature) -> LaneMask | None:
        """Return the lane mask if `frame` completes its certificate."""
        if self._certification is None or frame.version_digest != self.header.digest:
            return None
        collector = self._certification.collector
        collector.add_signature(verifier, frame.signature)
        return LaneMask(self.header, collector.certificate) if collector.certificate else None

    def release_secrets(self) -> None:
        while self._distributions:
            del self._router[self._distributions.pop().sharing_id]

    def _deal_sharings(self, scope: Scope) -> tuple[Dealer, Dealer]:
        context = self._context
        packed, unpacked = (context.create_dealer_context(scope, role) for role in scope.roles)
        first, second = (
            context.select_stream_indexes(context.get_shard(scope, role)) for role in scope.roles
        )
        batch = context.get_batch(scope.session_ids)
        return deal_lane_mask((packed, unpacked), batch, (first, second), context.generate_seed())

    def _sign_header(self, scope: Scope, sharing_digests: tuple[bytes, bytes]) -> Header:
        statement = Statement(compute_terms_statement(self._context.roster, scope, b""), sharing_digests)
        unsigned = SignedVersion(
            member=scope.owner,
            session_ids=scope.session_ids,
            rank=Rank.STANDING,
            key_generation=0,
            number=scope.number,
            is_withdrawal=False,
            header_digest=statement.digest,
        )
        signature = self._context.services.identity.sign(
            compute_lane_dealer_statement(unsigned.version.digest)
        )
        return Header(scope, sharing_digests, b"", b"", replace(unsigned, signature=signature))

    def _certify_if_complete(self) -> None:
        if all(distribution.is_complete for distribution in self._distributions):
            self._certification = Certification(self._context, self._distributions[0])
            self._send_frames()

    def _send_frames(self) -> None:
        verifiers = self._certification.list_awaited_verifiers() if self._certification else ()
        for distribution in self._distributions:
            distribution.send_frames(verifiers)
