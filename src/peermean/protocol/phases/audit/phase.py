"""A member's parts in the audit: as a head, as a dealer or holder that attests, and as a receiver of claims.

A receiver bypasses a source, and fetches the self-proving parts of its claim, in any of these cases:

- The claim is invalid.
- The notice is late, or the source sent none for an earlier claim.
- Most claims of the vertex are verified, and a hedge has passed.
- The vector could have crossed the slowest supported uplink.

A needless bypass costs only traffic, so nothing is remembered across instances.
"""

from collections.abc import Sequence
from functools import partial

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, encode_vector, sum_vectors
from peermean.crypto.fingerprint import Challenge
from peermean.protocol.core.dealers import get_holders, is_guest
from peermean.protocol.core.step import Context, Message, ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.core.timeouts import (
    CLAIM_ROUND_TRIPS,
    MIN_UPLINK_BYTES_PER_SECOND,
    SOURCE_ROUND_TRIPS,
)
from peermean.protocol.manifest.mixing_graph import REPLICA_COUNT, MixingGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.claims import Claim, ClusterClaim
from peermean.protocol.phases.audit.messages import (
    MESSAGE_TYPES,
    Attestation,
    ClaimMessage,
    ClaimRequest,
    ValueChallenge,
)
from peermean.protocol.phases.audit.transfer import ClaimReceiver, ClaimSender
from peermean.protocol.phases.opening.phase import Opening
from peermean.protocol.phases.opening.summing_step import SummingStep


def compute_upload_seconds(length: int) -> float:
    """Return how long the slowest supported uplink takes to send `length` elements to every replica."""
    return REPLICA_COUNT * ELEMENT_SIZE * length / MIN_UPLINK_BYTES_PER_SECOND


class Audit(SummingStep):
    message_types = MESSAGE_TYPES

    def __init__(self, context: Context, opening: Opening) -> None:
        super().__init__(context)
        self._opening = opening
        self._senders: dict[int, ClaimSender] = {}
        """By stage."""
        self._receivers: dict[tuple[int, int], ClaimReceiver] = {}
        """By stage and source."""
        self._challenged_dealers: set[int] = set()

    @property
    def bypass_count(self) -> int:
        return sum(receiver.is_bypassed for receiver in self._receivers.values())

    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        super().start(manifest, graph)
        claim = self._create_cluster_claim(self.context.own_index)
        if not claim.dealers:
            return
        sender = self.announce_claim(claim)
        values: dict[int, FieldVector] = {}

        def add_value(dealer: int, value: FieldVector) -> None:
            values[dealer] = value
            if len(values) == len(claim.dealers):
                self.send_cluster_sum(sender, sum_vectors(values.values()), values)
                values.clear()

        for dealer in claim.dealers:
            self._opening.fetch_value(dealer, Term(partial(add_value, dealer)))

    def announce_claim(self, claim: Claim) -> ClaimSender:
        replicas = self.graph.replicas[self.graph.home_vertices[claim.source]]
        sender = self._senders[claim.stage] = ClaimSender(self.context, claim, replicas)
        self.replay_messages()
        return sender

    def send_cluster_sum(
        self, sender: ClaimSender, total: FieldVector, values: dict[int, FieldVector]
    ) -> None:
        context, encoded_total = self.context, encode_vector(total)
        seed = sender.claim.compute_challenge_seed(encoded_total)
        challenge = Challenge(seed, len(total))
        tables = {dealer: encode_vector(challenge.compute_fingerprint(values[dealer])) for dealer in values}
        for dealer, table in tables.items():
            signers = [
                *get_holders(context.roster, dealer),
                *[dealer] * (not is_guest(context.roster, dealer)),
            ]
            if context.own_index in signers:
                signers.remove(context.own_index)
                context.send(context.own_index, sender.claim.sign_table(seed, dealer, table, None))
            context.multicast(
                signers, ValueChallenge(seed, self._opening.get_assembler(dealer).export_seeds())
            )
        sender.send_vector(encoded_total, seed, tables)
        self.replay_messages()  # After a restart, the resent attestations arrive first.

    def attest_value(self, head: int, challenge_seed: bytes, dealer: int, value: FieldVector) -> None:
        table = encode_vector(Challenge(challenge_seed, len(value)).compute_fingerprint(value))
        self.context.send(
            head, self._create_cluster_claim(head).sign_table(challenge_seed, dealer, table, None)
        )

    def create_cluster_receiver(self, head: int, term: Term) -> ClaimReceiver:
        claim = self._create_cluster_claim(head)

        def fetch_values(total: Term) -> None:
            for dealer, part in zip(claim.dealers, total.create_parts(len(claim.dealers)), strict=True):
                self._opening.fetch_value(dealer, part)

        return ClaimReceiver(claim, term, fetch_values)

    def receive_claims(self, receivers: Sequence[ClaimReceiver], needs_requests: bool) -> None:
        """Obtain the claims of one vertex. Its replicas get them without requests."""
        context, pending = self.context, set(receivers)
        silent_sources = {
            item.claim.source for item in self._receivers.values() if item.is_bypassed and not item.has_notice
        }

        def bypass_sources(spares_announced: bool = False) -> None:
            for receiver in receivers:
                if not (spares_announced and receiver.has_notice):
                    receiver.bypass_source()

        def handle_verified(receiver: ClaimReceiver) -> None:
            pending.remove(receiver)
            if len(pending) == len(receivers) // 3 > 0:
                self.call_after_hedge(SOURCE_ROUND_TRIPS / 2, bypass_sources)

        for receiver in receivers:
            claim, receiver.on_verified = receiver.claim, partial(handle_verified, receiver)
            self._receivers[claim.stage, claim.source] = receiver
            if needs_requests:
                context.send(claim.source, ClaimRequest(claim.stage))
            if claim.source in silent_sources:
                receiver.bypass_source()
        self.replay_messages()
        context.call_after_round_trips(SOURCE_ROUND_TRIPS + needs_requests, partial(bypass_sources, True))
        upload_seconds = compute_upload_seconds(max(receiver.claim.length for receiver in receivers))
        context.call_after_round_trips(
            CLAIM_ROUND_TRIPS, partial(context.call_later, upload_seconds, bypass_sources)
        )

    def handle_message(self, sender: int, message: Message) -> bool:
        match message:
            case ValueChallenge():
                self._handle_challenge(sender, message)
            case Attestation(stage) if stage in self._senders and self._senders[stage].has_vector:
                self._senders[stage].add_attestation(sender, message)
            case ClaimRequest(stage) if stage in self._senders:
                self._senders[stage].add_receiver(sender)
            case ClaimMessage(stage) if (stage, sender) in self._receivers:
                self._receivers[stage, sender].add_message(message)
            case _:
                return False
        return True

    def _create_cluster_claim(self, head: int) -> ClusterClaim:
        return ClusterClaim(self.context, self.manifest, self.graph, head)

    def _handle_challenge(self, head: int, message: ValueChallenge) -> None:
        dealer = message.shares.dealer
        self._opening.require_source(dealer, self.context.own_index)
        if head != self.graph.get_head(dealer):
            raise ProtocolViolationError(f"member {head} is not the head of dealer {dealer}")
        if dealer not in self._challenged_dealers:
            self._challenged_dealers.add(dealer)
            assembler = self._opening.get_assembler(dealer)
            assembler.add_shares(message.shares)
            if assembler.is_complete:
                self.attest_value(head, message.challenge_seed, dealer, assembler.compute_value())
