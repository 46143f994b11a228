"""One stage of the lane opening: its positions, the statements about them, and their certificates."""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np
from blake3 import blake3

from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector, encode_vector
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH, Challenge
from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.dealers import get_holders
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS, decode_peer_vector
from peermean.protocol.dealing.lane_masks import GroupMask, get_group_positions
from peermean.protocol.dealing.scheme import Scheme
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.lane_opening.messages import RoleReceipt, TableCertificate

MIN_STRIPE_LENGTH = 2**14
MAX_STRIPE_COUNT = 8
"""A member forwards each stripe as it arrives, so the levels of the broadcast tree send at the same time."""


def hash_stripes(stripes: Iterable[bytes]) -> tuple[bytes, ...]:
    return tuple(blake3(stripe).digest() for stripe in stripes)


def get_role_blocks(role: int) -> tuple[int, ...]:
    """Return the blocks of the `role` that a peer claims."""
    if not 0 <= role < len(ROLE_BLOCKS):
        raise ProtocolViolationError(f"role {role} does not exist")
    return ROLE_BLOCKS[role]


class Stage:
    """`groups` come from the manifest or the certified sum, and never from a peer."""

    def __init__(
        self, context: Context, scheme: Scheme, manifest: Manifest, index: int, groups: GroupMask
    ) -> None:
        self.context = context
        self.scheme = scheme
        self.manifest = manifest
        self.issuers = manifest.lane_mask_issuers
        self.index = index
        self.groups = groups
        self.positions = get_group_positions(context.layout, groups)
        self.length = len(self.positions)
        self.stripe_size = ELEMENT_SIZE * max(MIN_STRIPE_LENGTH, -(-self.length // MAX_STRIPE_COUNT))
        self.stripe_count = -(-ELEMENT_SIZE * self.length // self.stripe_size)
        self._digest = compute_digest(
            "lane stage", context.instance_id, manifest.digest, np.packbits(groups).tobytes()
        )

    def get_dealing_digest(self, issuer: int) -> bytes:
        return self.manifest.get_dealing_digests(issuer)[0]

    def expand_seeds(self, seeds: Iterable[bytes]) -> FieldMatrix:
        """Return each block's expansion at the stage's positions."""
        length = int(self.positions[-1]) + 1
        return np.stack([expand_shared_seed(seed, length).take(self.positions) for seed in seeds])

    def split_values(self, values: FieldVector) -> list[bytes]:
        data = encode_vector(values)
        return [data[start : start + self.stripe_size] for start in range(0, len(data), self.stripe_size)]

    def compute_challenge_seed(self, issuers: Sequence[int], stripe_digests: Sequence[bytes]) -> bytes:
        """Return the challenge for the claim that the masks of `issuers` add up to these stripes."""
        return compute_digest("lane challenge", self._digest, issuers, stripe_digests)

    def create_challenge(self, challenge_seed: bytes) -> Challenge:
        return Challenge(challenge_seed, self.length)

    def compute_table_statement(self, issuer: int, challenge_seed: bytes, table: bytes, role: int) -> bytes:
        """Return what a holder signs if the rows of `table` are right for the blocks of its `role`."""
        return compute_digest("lane table", self._digest, issuer, challenge_seed, table, role)

    def compute_values_statement(self, issuer: int, stripe_digests: Sequence[bytes]) -> bytes:
        """Return what a holder signs after it has verified every block against its root."""
        return compute_digest("lane values", self._digest, issuer, stripe_digests)

    def decode_table(self, table: bytes) -> FieldMatrix:
        return decode_peer_vector(table, BLOCK_COUNT * FINGERPRINT_LENGTH).reshape(BLOCK_COUNT, -1)

    def verify_table_receipt(
        self, issuer: int, challenge_seed: bytes, table: bytes, receipt: RoleReceipt
    ) -> None:
        roster = self.context.roster
        if receipt.signer not in get_holders(roster, issuer):
            raise ProtocolViolationError(f"member {receipt.signer} is not a holder of issuer {issuer}")
        get_role_blocks(receipt.role)
        statement = self.compute_table_statement(issuer, challenge_seed, table, receipt.role)
        if not verify_signature(roster.members[receipt.signer].signing_key, statement, receipt.signature):
            raise ProtocolViolationError(f"the table receipt of member {receipt.signer} is invalid")

    def covers_blocks(self, receipts: Iterable[RoleReceipt]) -> bool:
        """Return whether each block has so many signers that one of them is honest."""
        counts = Counter(block for receipt in receipts for block in get_role_blocks(receipt.role))
        return all(counts[block] > FAULT_BOUND for block in range(BLOCK_COUNT))

    def verify_certificate(self, issuer: int, challenge_seed: bytes, certificate: TableCertificate) -> None:
        receipts = certificate.receipts
        if len({receipt.signer for receipt in receipts}) != len(receipts):
            raise ProtocolViolationError(f"the table certificate of issuer {issuer} repeats a signer")
        for receipt in receipts:
            self.verify_table_receipt(issuer, challenge_seed, certificate.table, receipt)
        if not self.covers_blocks(receipts):
            raise ProtocolViolationError(f"a block of issuer {issuer} has too few signers")
