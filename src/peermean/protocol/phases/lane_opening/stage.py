"""One stage of the lane opening: its positions, and each issuer's claim on them."""

from collections.abc import Collection, Iterable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import FieldVector
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.items import BLOCK_COUNT, covers_every_block
from peermean.protocol.dealing.lane_masks import GroupMask, get_group_positions
from peermean.protocol.dealing.scheme import Scheme
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.claims import Claim
from peermean.protocol.phases.audit.messages import RoleReceipt


class LaneClaim(Claim):
    """The lane mask of one issuer at the positions of a stage. Its table has one fingerprint per block."""

    description = "lane mask"
    row_count = BLOCK_COUNT

    def has_enough_signers(self, dealer: int, receipts: Collection[RoleReceipt]) -> bool:
        """F + 1 holders per block are at least 2F + 1 in all, and an honest one signs only for the issuer."""
        return covers_every_block([receipt.role for receipt in receipts if receipt.signer != dealer])


class Stage:
    """`groups` follow from the manifest or from verified totals, and never from a single peer."""

    def __init__(
        self, context: Context, scheme: Scheme, manifest: Manifest, index: int, groups: GroupMask
    ) -> None:
        self.context = context
        self.scheme = scheme
        self.manifest = manifest
        self.index = index
        self.groups = groups

    @cached_property
    def positions(self) -> NDArray[np.intp]:
        return get_group_positions(self.context.layout, self.groups)

    def get_dealing_digest(self, issuer: int) -> bytes:
        return self.manifest.get_dealing_digests(issuer)[0]

    def create_claim(self, issuer: int) -> LaneClaim:
        return LaneClaim(self.context, self.manifest, self.index, issuer, [issuer], len(self.positions))

    def expand_seeds(self, seeds: Iterable[bytes]) -> list[FieldVector]:
        """Return each block's expansion at the stage's positions."""
        length = int(self.positions[-1]) + 1
        return [expand_shared_seed(seed, length).take(self.positions) for seed in seeds]
