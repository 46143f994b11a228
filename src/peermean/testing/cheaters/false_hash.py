"""Commits to the hash of another pad seed than the one in its fingerprints, in order to open that one later.

Its accomplices get roles that hold the seed's block. A seed is opened by its hash alone, so a certificate
would shift the sum.

Defense: the block has F + 1 roles. The honest holder of one compares the seed with its hash, and so does each
holder that replaces it, so the dealing gets no certificate.
"""

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS, SEED_SIZE, hash_secret
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.testing.cheaters._collusion import ColludingAssigner, ColludingContribution, ColludingInstance

FORGED_BLOCK = next(
    block for block in range(BLOCK_COUNT) if all(block in blocks for blocks in ROLE_BLOCKS[:3])
)


class _Builder(DealingBuilder):
    def hash_seeds(self) -> tuple[bytes, ...]:
        pad_hashes, *other_hashes = super().hash_seeds()
        start = FORGED_BLOCK * DIGEST_SIZE
        forged_hashes = pad_hashes[:start] + hash_secret(bytes(SEED_SIZE)) + pad_hashes[start + DIGEST_SIZE :]
        return (forged_hashes, *other_hashes)


class _Dealer(Dealer):
    builder_class = _Builder
    assigner_class = ColludingAssigner


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


class _Instance(ColludingInstance):
    contribution_class = _Contribution


class CheatingEngine(Engine):
    instance_class = _Instance
