"""One attempt's way from the mask request to the group's certificate. Its secrets are never stored."""

import math
from collections.abc import Callable, Sequence

from peermean.crypto.circuit import Witness
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.entry import InputDealer
from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import Roster
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.delivery.receipts import QueueProbe
from peermean.protocol.entry.certification import Certification
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.distribution import Distribution, Distributions
from peermean.protocol.entry.frames import Challenge, MaskOffer, MaskRelease, MaskRequest
from peermean.protocol.entry.header import Header, Scope, compute_issuer_statement, compute_terms_statement
from peermean.protocol.entry.issuer_turns import count_concurrent_turns
from peermean.protocol.register.versions import SignedVersion

TURN_UPLOAD_FACTOR = 3
"""An issuer's uplink also carries its own sharings, lane masks and the segments of light members."""


class InputDealing:
    """`on_receipts` is called when `begin_certification` may follow."""

    dealer_class = InputDealer

    def __init__(
        self,
        context: EntryContext,
        distributions: Distributions,
        scope: Scope,
        on_receipts: Callable[[], None],
    ) -> None:
        self.scope = scope
        self.request_id = context.generate_seed()
        self.distribution: Distribution | None = None
        self.certification: Certification | None = None
        self._context = context
        self._distributions = distributions
        self._on_receipts = on_receipts
        self._awaited_since_seconds = math.inf
        """When the first request of the issuer's current step left."""
        self._request_probe: QueueProbe | None = None
        """It measures the time in which the current step's request and its answer are only queued."""
        self._has_busy_notice = False
        """For the issuer's current step."""
        distributions.busy_listeners[scope.issuer, self.request_id] = self._record_busy_notice
        self._is_request_due = False
        shard, length = context.get_shard(scope, Role.INPUT), sum(scope.aligned_lengths)
        # The offer would overtake the probes in a light member's tunnels, and absent holders get offsets.
        self._is_probing = context.roster.is_light(scope.owner)
        if self._is_probing:
            context.probes.call_when_probed([shard], length, self._end_probing)
        else:
            context.probes.probe_holders(shard, length)

    @property
    def is_issuer_busy(self) -> bool:
        """Whether the issuer has asked this owner to wait, and the time that it gets for that still runs."""
        return self._has_busy_notice and self.get_awaited_seconds() <= 0

    def send_frames(self) -> None:
        """Send the requests of the current step, or repeat them."""
        services, issuer = self._context.services, self.scope.issuer
        if self.distribution is None:
            self._is_request_due = True
            if not self._is_probing and self._context.has_prekeys(self.scope, Role.INPUT):
                self._awaited_since_seconds = min(self._awaited_since_seconds, services.clock.get_seconds())
                self._context.channel.offer_key(issuer)
                services.send_frame(issuer, MaskRequest(self.request_id, self.scope))
            return
        verifiers = self.certification.list_awaited_verifiers() if self.certification else ()
        services.send_frame(issuer, Challenge(self.request_id, self.distribution.header, verifiers))
        self.distribution.send_frames(verifiers)

    def share_input(
        self, offer: MaskOffer, witnesses: Sequence[Witness], sign_version: Callable[[bytes], SignedVersion]
    ) -> None:
        """Share the masked `witnesses`, given an `offer` that satisfies `is_offer_valid`."""
        context, scope, self._has_busy_notice = self._context, self.scope, False
        dealer = self.dealer_class(
            context.create_dealer_context(scope, Role.INPUT),
            context.get_proof_batch(scope),
            witnesses,
            offer.mask_seed,
            context.select_stream_indexes(context.get_shard(scope, Role.INPUT)),
            context.generate_seed(),
        )
        terms_statement = compute_terms_statement(context.roster, scope, offer.signature)
        statement = dealer.create_statement(terms_statement, offer.mask_digest)
        signed = sign_version(statement.digest)
        header = Header(scope, statement.sharing_digests, statement.proof_commitment, offer.signature, signed)
        context.services.send_frame(scope.issuer, Challenge(self.request_id, header, ()))
        self.distribution = self._distributions.start_distribution(header, dealer, self._on_receipts)
        self.distribution.proof = dealer.prove_ranges(statement)

    def begin_certification(self, suspects_issuer: bool = False) -> None:
        if distribution := self.distribution:
            self.certification = Certification(self._context, distribution, suspects_issuer)
            self._request_probe = None
            self._awaited_since_seconds = self._context.services.clock.get_seconds()

    def get_awaited_seconds(self) -> float:
        """Return for how long the issuer may have been the only cause of the wait for its current step."""
        if self.certification and self.certification.awaits_other_verifiers:
            return 0.0
        services = self._context.services
        seconds = services.clock.get_seconds() - self._awaited_since_seconds
        if self._has_busy_notice:
            turn_count = _estimate_queued_turn_count(self._context.roster)
            if self.distribution:  # After the offer, the queued requests no longer precede this one.
                turn_count = min(turn_count, count_concurrent_turns(sum(self.scope.aligned_lengths)))
            return seconds - turn_count * self._estimate_turn_seconds()
        if seconds > REQUEST_ROUND_TRIPS * services.clock.round_trip_seconds:
            self._request_probe = self._request_probe or QueueProbe(
                services.delivery_tracker, services.clock, [self.scope.issuer], 1
            )
            return seconds - min(self._request_probe.poll_delay_seconds(), self._estimate_turn_seconds())
        return seconds

    def release_secrets(self) -> None:
        self._context.services.send_frame(self.scope.issuer, MaskRelease(self.request_id))
        self._distributions.busy_listeners.pop((self.scope.issuer, self.request_id), None)
        if self.distribution is not None:
            del self._distributions[self.distribution.sharing_id]
        self.distribution = self.certification = None
        self._is_request_due = False

    def _end_probing(self) -> None:
        self._is_probing = False
        if self._is_request_due:
            self.send_frames()

    def _record_busy_notice(self) -> None:
        self._has_busy_notice = True

    def _estimate_turn_seconds(self) -> float:
        """The issuer may only pretend to be busy. So the time is proportional to the cost of an attempt."""
        context = self._context
        upload_round_trips = context.estimate_upload_round_trips(sum(self.scope.aligned_lengths))
        turn_round_trips = TURN_UPLOAD_FACTOR * upload_round_trips + REQUEST_ROUND_TRIPS
        return turn_round_trips * context.services.clock.round_trip_seconds


def _estimate_queued_turn_count(roster: Roster) -> float:
    """The roster spreads the full members evenly over the issuers, and the light ones at random."""
    return 1 + 2 * len(roster.light_members) / roster.member_count


def is_offer_valid(context: EntryContext, issuer: int, offer: MaskOffer) -> bool:
    statement = compute_issuer_statement(offer.mask_digest)
    return len(offer.mask_seed) == len(offer.mask_digest) == DIGEST_SIZE and verify_signature(
        context.roster.all_members[issuer].signing_key, statement, offer.signature
    )
