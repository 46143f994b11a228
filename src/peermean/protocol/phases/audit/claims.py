"""A *claim* is one member's statement that a vector is the sum of certain parts of dealings.

The manifest fixes the parts, and the vector's hash is the challenge. For each dealer, members that hold its
parts sign a table of their fingerprints. Each fingerprint has an honest signer, so the tables add up to the
fingerprint of a false vector only with the probability in `crypto.fingerprint`.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection, Sequence

import numpy as np
from blake3 import blake3

from peermean.crypto.field import FieldMatrix, FieldVector, sum_vectors
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH, Challenge
from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import get_holders
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.dealing.items import decode_peer_vector, require_equal
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.messages import CLUSTER_STAGE, Attestation, AttestedTable, RoleReceipt


class Claim(ABC):
    """All fields follow from the manifest and from verified totals, and none from the source."""

    description: str
    row_count: int
    """The number of fingerprints in a table."""

    def __init__(
        self, context: Context, manifest: Manifest, stage: int, source: int, dealers: list[int], length: int
    ) -> None:
        self.stage = stage
        self.source = source
        self.dealers = dealers
        self.length = length
        self._context = context
        self._digest = compute_digest("claim", context.instance_id, manifest.digest, stage, source)

    @abstractmethod
    def has_enough_signers(self, dealer: int, receipts: Collection[RoleReceipt]) -> bool:
        """Return whether `receipts`, of distinct members, include an honest one for each fingerprint."""

    def compute_challenge_seed(self, encoded_vector: bytes) -> bytes:
        return blake3(encoded_vector, key=self._digest).digest()

    def decode_table(self, table: bytes) -> FieldMatrix:
        return decode_peer_vector(table, self.row_count * FINGERPRINT_LENGTH).reshape(self.row_count, -1)

    def sign_table(self, challenge_seed: bytes, dealer: int, table: bytes, role: int | None) -> Attestation:
        statement = self.compute_statement(challenge_seed, dealer, table, role)
        return Attestation(self.stage, dealer, role, self._context.identity.sign(statement))

    def compute_statement(self, challenge_seed: bytes, dealer: int, table: bytes, role: int | None) -> bytes:
        return compute_digest("attestation", self._digest, challenge_seed, dealer, table, role)

    def verify_receipt(self, challenge_seed: bytes, dealer: int, table: bytes, receipt: RoleReceipt) -> None:
        roster, signer = self._context.roster, receipt.signer
        if signer not in (dealer, *get_holders(roster, dealer)) or signer >= roster.member_count:
            raise ProtocolViolationError(f"member {signer} cannot attest for dealer {dealer}")
        statement = self.compute_statement(challenge_seed, dealer, table, receipt.role)
        if not verify_signature(roster.members[signer].signing_key, statement, receipt.signature):
            raise ProtocolViolationError(f"an attestation for a {self.description} is invalid")

    def verify_vector(self, encoded_vector: bytes, tables: Sequence[AttestedTable]) -> FieldVector:
        """Return the decoded vector, or raise ProtocolViolationError unless `tables` prove it."""
        vector = decode_peer_vector(encoded_vector, self.length)
        challenge_seed = self.compute_challenge_seed(encoded_vector)
        if len(tables) != len(self.dealers):
            raise ProtocolViolationError(f"the {self.description} needs {len(self.dealers)} tables")
        expected = sum_vectors(row for item in tables for row in self.decode_table(item.table))
        actual = Challenge(challenge_seed, self.length).compute_fingerprint(vector)
        require_equal(actual, expected, f"the {self.description}")
        for dealer, item in zip(self.dealers, tables, strict=True):
            if len({receipt.signer for receipt in item.receipts}) != len(item.receipts):
                raise ProtocolViolationError(f"a table of the {self.description} repeats a signer")
            for receipt in item.receipts:
                self.verify_receipt(challenge_seed, dealer, item.table, receipt)
            if not self.has_enough_signers(dealer, item.receipts):
                raise ProtocolViolationError(f"a table of the {self.description} has too few signers")
        return vector


class ClusterClaim(Claim):
    """The sum of the values of the dealers that have `head`. A table is the fingerprint of one value."""

    description = "cluster sum"
    row_count = 1

    def __init__(self, context: Context, manifest: Manifest, graph: MixingGraph, head: int) -> None:
        members = np.flatnonzero((graph.heads == head) & manifest.vertex_mask).tolist()
        dealers = [dealer for member in members for dealer in manifest.list_dealers(member)]
        super().__init__(context, manifest, CLUSTER_STAGE, head, dealers, context.layout.length)

    def has_enough_signers(self, dealer: int, receipts: Collection[RoleReceipt]) -> bool:
        """F + 1 holders suffice within the model. The rest protects an honest dealer from 2F cheaters."""
        holder_count = sum(receipt.signer != dealer for receipt in receipts)
        return holder_count >= (FAULT_BOUND + 1 if holder_count < len(receipts) else RECEIPT_THRESHOLD)
