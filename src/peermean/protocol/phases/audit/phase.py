"""A member's parts in the audit: head, attesting dealer or holder, and receiver of claims."""

from collections.abc import Sequence
from functools import partial

from peermean.crypto.field import FieldVector, encode_vector, sum_vectors
from peermean.crypto.fingerprint import Challenge
from peermean.protocol.core.dealers import get_holders, is_guest
from peermean.protocol.core.step import Context, Message, ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.bypassing import ClaimGroup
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


class Audit(SummingStep):
    message_types = MESSAGE_TYPES

    def __init__(self, context: Context, opening: Opening) -> None:
        super().__init__(context)
        self._opening = opening
        self._senders: dict[int, ClaimSender] = {}
        """By stage."""
        self._receivers: dict[tuple[int, int], ClaimReceiver] = {}
        """By stage and source."""
        self._groups: dict[ClaimReceiver, ClaimGroup] = {}
        self._sources: set[int] = set()
        self._challenged_dealers: set[int] = set()

    @property
    def bypass_count(self) -> int:
        return sum(receiver.is_bypassed for receiver in self._receivers.values())

    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        super().start(manifest, graph)
        self._sources = {*graph.heads[manifest.vertex_mask].tolist(), *manifest.lane_mask_issuers}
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
            signers = [peer for peer in signers if self._opening.has_difference[dealer].get(peer, True)]
            shares = self._opening.get_assembler(dealer).export_shares()
            context.multicast(signers, ValueChallenge(seed, shares))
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
        context, group = self.context, ClaimGroup(self, receivers, needs_requests)
        failed_sources = {item.claim.source for item in self._receivers.values() if item.has_failed}
        for receiver in receivers:
            claim = receiver.claim
            self._receivers[claim.stage, claim.source] = receiver
            self._groups[receiver] = group
            if needs_requests:
                context.send(claim.source, ClaimRequest(claim.stage))
            if claim.source in failed_sources:
                receiver.bypass_source()
        group.start_hedges()
        self.replay_messages()

    def handle_message(self, sender: int, message: Message) -> bool:
        match message:
            case ValueChallenge():
                self._handle_challenge(sender, message)
            case Attestation(stage) if stage in self._senders and self._senders[stage].has_vector:
                self._senders[stage].add_attestation(sender, message)
            case ClaimRequest(stage) if stage in self._senders:
                if self.admit_request(sender, message):
                    self._senders[stage].add_receiver(sender)
            case ClaimMessage(stage) if (stage, sender) in self._receivers:
                receiver = self._receivers[stage, sender]
                self._groups[receiver].add_message(receiver, message)
            case ClaimMessage() if sender not in self._sources:
                raise ProtocolViolationError(f"member {sender} sent a claim but is no head or issuer")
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
