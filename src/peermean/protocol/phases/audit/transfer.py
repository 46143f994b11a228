"""The two ends of a claim. The vector travels while its attestations are still being collected."""

from collections.abc import Callable, Iterable

from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.phases.audit.claims import Claim
from peermean.protocol.phases.audit.messages import (
    Attestation,
    AttestedTable,
    ClaimCertificate,
    ClaimMessage,
    ClaimNotice,
    ClaimVector,
    RoleReceipt,
)


class ClaimSender:
    def __init__(self, context: Context, claim: Claim, receivers: Iterable[int]) -> None:
        self.claim = claim
        self._context = context
        self._receivers = list(receivers)
        self._sent_messages: list[ClaimMessage] = []
        self._challenge_seed = b""
        self._tables: dict[int, bytes] = {}
        self._receipts: dict[int, dict[int, RoleReceipt]] = {dealer: {} for dealer in claim.dealers}
        self._send_message(ClaimNotice(claim.stage))

    @property
    def has_vector(self) -> bool:
        return bool(self._tables)

    def add_receiver(self, member: int) -> None:
        if member not in self._receivers:
            self._receivers.append(member)
        for message in self._sent_messages:
            self._context.send(member, message)

    def send_vector(self, encoded_vector: bytes, challenge_seed: bytes, tables: dict[int, bytes]) -> None:
        """Send the vector, and from now on accept attestations of each dealer's table."""
        self._challenge_seed, self._tables = challenge_seed, tables
        self._send_message(ClaimVector(self.claim.stage, encoded_vector))

    def add_attestation(self, signer: int, message: Attestation) -> None:
        claim, dealer = self.claim, message.dealer
        if dealer not in self._tables:
            raise ProtocolViolationError(f"dealer {dealer} is not part of the {claim.description}")
        receipt = RoleReceipt(signer, message.role, message.signature)
        claim.verify_receipt(self._challenge_seed, dealer, self._tables[dealer], receipt)
        if self._is_attested(dealer):
            return
        self._receipts[dealer][signer] = receipt
        if all(map(self._is_attested, claim.dealers)):
            tables = (
                AttestedTable(self._tables[dealer], tuple(receipts.values()))
                for dealer, receipts in self._receipts.items()
            )
            self._send_message(ClaimCertificate(claim.stage, tuple(tables)))

    def _is_attested(self, dealer: int) -> bool:
        return self.claim.has_enough_signers(dealer, self._receipts[dealer].values())

    def _send_message(self, message: ClaimMessage) -> None:
        self._sent_messages.append(message)
        self._context.multicast(self._receivers, message)


class ClaimReceiver:
    """Resolves `term` by `claim`. `fetch_parts` resolves a term without the claim's source."""

    def __init__(self, claim: Claim, term: Term, fetch_parts: Callable[[Term], None]) -> None:
        self.claim = claim
        self.term = term
        self.received_types: set[type[ClaimMessage]] = set()
        self.is_bypassed = False
        self._fetch_parts = fetch_parts
        self._vector = b""
        self._tables: tuple[AttestedTable, ...] = ()
        self._is_invalid = False

    @property
    def is_complete(self) -> bool:
        return self.received_types >= {ClaimVector, ClaimCertificate}

    @property
    def has_failed(self) -> bool:
        """False again if the claim was only late."""
        return self.is_bypassed and (self._is_invalid or not self.is_complete)

    def bypass_source(self) -> None:
        """Fetch the parts as well. The claim still counts if it arrives first."""
        if self.term.is_needed and not self.is_bypassed:
            self.is_bypassed = True
            self._fetch_parts(self.term)

    def add_message(self, message: ClaimMessage) -> None:
        """Add the first message of its type."""
        self.received_types.add(type(message))
        if not self.term.is_needed or isinstance(message, ClaimNotice):
            return
        if isinstance(message, ClaimVector):
            self._vector = message.vector
        elif isinstance(message, ClaimCertificate):
            self._tables = message.tables
        if self.is_complete:
            encoded_vector, self._vector = self._vector, b""
            try:
                vector = self.claim.verify_vector(encoded_vector, self._tables)
            except ProtocolViolationError:
                self._is_invalid = True
                self.bypass_source()
                raise
            self.term.set_value(vector)
