"""The issuer: it gives a neighbor a fresh mask, and shares that mask to the neighbor's mask shard.

Requests take turns (`issuer_turns`). It stores nothing.
After its restart, or an eviction, the owner begins a new attempt.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.entry import deal_mask
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.entry.context import EntryContext, RefusalError
from peermean.protocol.entry.distribution import Distribution, Distributions
from peermean.protocol.entry.frames import BUSY_REASON, Cause, Challenge, MaskOffer, MaskRelease, MaskRequest
from peermean.protocol.entry.header import Scope, compute_issuer_statement, verify_header, verify_scope
from peermean.protocol.entry.issuer_turns import IssuerTurns, RequestKey
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.versions import Version

MAX_MASKS_PER_OWNER = 4
MAX_CHALLENGES_PER_ROUND = 4
"""Per mask. Each one can cause a frame to every verifier."""


@dataclass
class _IssuedMask:
    scope: Scope
    dealer: Dealer
    offer: MaskOffer
    used_at_seconds: float
    challenge_count: int = 0
    distribution: Distribution | None = None

    def send_frames(self) -> None:
        if self.distribution is not None:
            self.distribution.send_frames()


class Issuer:
    def __init__(self, context: EntryContext, distributions: Distributions) -> None:
        self._context = context
        self._distributions = distributions
        self._turns = IssuerTurns(context)
        self._scopes: dict[RequestKey, Scope] = {}
        """Of all accepted requests, the oldest first."""
        self._masks: dict[RequestKey, _IssuedMask] = {}
        """Of those that have had their turn, once the mask shard has answered its probes."""
        self._mask_counts: defaultdict[bytes, Counter[int]] = defaultdict(Counter)
        """By session and owner, since its floor last rose."""

    def raise_floor(self, session_id: bytes, owner: int, floor: Version) -> None:
        """A withdrawal costs its owner almost nothing, so it earns no further masks."""
        if not floor.is_withdrawal:
            self._mask_counts[session_id].pop(owner, None)

    def finish_session(self, session_id: bytes) -> None:
        self._mask_counts.pop(session_id, None)
        for key, scope in list(self._scopes.items()):
            if session_id in scope.session_ids:
                self._delete_mask(key)

    def handle_round(self) -> None:
        for key, mask in list(self._masks.items()):
            mask.challenge_count = 0
            if self._context.services.clock.get_seconds() - mask.used_at_seconds > OUTAGE_SECONDS:
                self._delete_mask(key)

    def handle_request(self, owner: int, request: MaskRequest) -> None:
        verify_scope(self._context.roster, scope := request.scope)
        if (scope.owner, scope.issuer) != (owner, self._context.services.own_index) or scope.is_lane_mask:
            raise ProtocolViolationError("a mask request must name its sender and its recipient")
        if len(request.request_id) != DIGEST_SIZE:
            raise ProtocolViolationError(f"request_id must have {DIGEST_SIZE} bytes")
        if mask := self._masks.get(key := (owner, request.request_id)):
            self._context.channel.send_encrypted(owner, mask.offer)
            return
        if key not in self._scopes:
            self._admit_scope(scope)
            self._scopes[key] = scope
            for earlier_key in [item for item in self._scopes if item[0] == owner][:-MAX_MASKS_PER_OWNER]:
                self._delete_mask(earlier_key)
            shard, length = self._context.get_shard(scope, Role.MASK), sum(scope.aligned_lengths)
            probe_holders = partial(self._context.probes.call_when_probed, [shard], length)
            self._turns.add_request(
                key, length, partial(probe_holders, partial(self._issue_mask, key, scope))
            )
        if self._turns.is_waiting(key):
            raise RefusalError(Cause.UNAVAILABLE, BUSY_REASON)

    def handle_challenge(self, owner: int, challenge: Challenge) -> None:
        mask, header = self._masks.get(key := (owner, challenge.request_id)), challenge.header
        if mask is None:
            raise RefusalError(Cause.INVALID, "the issuer no longer has the mask")
        if not self._context.get_verifier_shard(mask.scope).share_indexes.keys() >= set(challenge.verifiers):
            raise ProtocolViolationError("a verifier is not in the owner's home shard")
        if mask.distribution is None:
            verify_header(self._context.roster, header, self._context.services.lineage)
            if header.scope != mask.scope or (header.sharing_digests[1], header.issuer_signature) != (
                mask.offer.mask_digest,
                mask.offer.signature,
            ):
                raise ProtocolViolationError("the header does not match the issued mask")
            mask.distribution = self._distributions.start_distribution(header, mask.dealer, mask.send_frames)
            self._turns.record_upload(key, mask.distribution)
        elif header != mask.distribution.header:
            raise ProtocolViolationError("an issuer answers only one header per mask")
        mask.used_at_seconds = self._context.services.clock.get_seconds()
        mask.challenge_count += 1
        if mask.challenge_count <= MAX_CHALLENGES_PER_ROUND:
            mask.distribution.send_frames(challenge.verifiers)
        if challenge.verifiers:
            self._turns.record_owner_sharing(key)
            if not mask.distribution.is_complete and self._is_busy(key):
                raise RefusalError(Cause.UNAVAILABLE, BUSY_REASON)

    def handle_release(self, owner: int, release: MaskRelease) -> None:
        self._delete_mask((owner, release.request_id))

    def _is_busy(self, key: RequestKey) -> bool:
        """Return whether this uplink has more work than the owner's own sharing shows it.

        A light member's shows none. This member's own input does not count, so a slow issuer is replaced.
        """
        has_lane_mask = any(
            item.header.scope.is_lane_mask and not item.is_complete for item in self._distributions.values()
        )
        return has_lane_mask or self._context.roster.is_light(key[0]) or self._turns.is_contended(key)

    def _admit_scope(self, scope: Scope) -> None:
        """Charge the owner's budget for one mask, or raise."""
        context = self._context
        context.verify_terms(scope)
        if not context.has_prekeys(scope, Role.MASK):
            raise RefusalError(Cause.UNAVAILABLE, "the issuer lacks the prekeys of the mask shard")
        counters = [self._mask_counts[session_id] for session_id in scope.session_ids]
        if any(counter[scope.owner] >= BUDGET_VERSION_COUNT for counter in counters):
            raise RefusalError(Cause.OVER_BUDGET, f"{BUDGET_VERSION_COUNT} masks were issued for a session")
        for counter in counters:
            counter[scope.owner] += 1

    def _issue_mask(self, key: RequestKey, scope: Scope) -> None:
        if self._scopes.get(key) is not scope:
            return
        context = self._context
        mask_seed, dealer = self._deal_mask(scope, context.get_batch(scope.session_ids))
        signature = context.services.identity.sign(compute_issuer_statement(dealer.digest))
        offer = MaskOffer(key[1], mask_seed, dealer.digest, signature)
        self._masks[key] = _IssuedMask(scope, dealer, offer, context.services.clock.get_seconds())
        context.channel.send_encrypted(scope.owner, offer)

    def _deal_mask(self, scope: Scope, batch: BatchCircuit) -> tuple[bytes, Dealer]:
        context = self._context
        stream_indexes = context.select_stream_indexes(context.get_shard(scope, Role.MASK))
        sharing_context = context.create_dealer_context(scope, Role.MASK)
        return deal_mask(sharing_context, batch, stream_indexes, context.generate_seed())

    def _delete_mask(self, key: RequestKey) -> None:
        self._scopes.pop(key, None)
        self._turns.remove_request(key)
        mask = self._masks.pop(key, None)
        if mask is not None and mask.distribution is not None:
            del self._distributions[mask.distribution.sharing_id]
            mask.distribution = None  # The reference cycle would keep the secrets until a collection.
