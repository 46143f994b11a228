"""The stages in which lane masks are removed from the masked sum, and their verification by anyone."""

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors
from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.certificates import verify_receipts
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import decode_peer_vector
from peermean.protocol.dealing.lane_masks import GroupMask, get_group_positions
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.lane_opening.group_shares import GroupAssembler
from peermean.protocol.phases.lane_opening.messages import GroupOpening, LaneEvidence


class LaneProgress:
    """The partly unmasked sum. `groups` are those of the current stage; none is selected after the last."""

    def __init__(self, layout: BatchLayout, manifest: Manifest, masked_sum: FieldVector) -> None:
        self.total = masked_sum.copy()
        self.opened_groups: GroupMask = np.zeros(layout.group_count, dtype=np.bool_)
        self.stages: list[tuple[GroupOpening, ...]] = []
        self._layout = layout
        self._count_groups = layout.select_count_groups(manifest.find_viable_sessions(layout.input_rules))
        self._select_groups()

    @property
    def is_complete(self) -> bool:
        return not self.groups.any()

    def apply_stage(self, openings: tuple[GroupOpening, ...]) -> None:
        """Add the opened values, which the issuers had subtracted, and select the next stage."""
        for opening in openings:
            values = decode_peer_vector(opening.values, len(self._positions))
            self.total[self._positions] = add_vectors(self.total[self._positions], values)
        self.opened_groups = self.opened_groups | self.groups
        self.stages.append(openings)
        self._select_groups()

    def _select_groups(self) -> None:
        selected_groups = self._count_groups | self._layout.select_groups(self.total, self.opened_groups)
        self.groups: GroupMask = selected_groups & ~self.opened_groups
        self._positions = get_group_positions(self._layout, self.groups)


def compute_opening_statement(
    instance_id: bytes, manifest: Manifest, issuer: int, groups: GroupMask, values: bytes
) -> bytes:
    group_bitmap = np.packbits(groups).tobytes()
    return compute_digest("lane opening", instance_id, manifest.digest, issuer, group_bitmap, values)


def verify_group_opening(
    scheme: Scheme, manifest: Manifest, issuer: int, groups: GroupMask, opening: GroupOpening
) -> None:
    """Raise ProtocolViolationError unless `opening` is the lane mask of `issuer` on `groups`."""
    decode_peer_vector(opening.values, len(get_group_positions(scheme.layout, groups)))
    if opening.proof is None:
        statement = compute_opening_statement(scheme.instance_id, manifest, issuer, groups, opening.values)
        if not verify_receipts(scheme.roster, issuer, statement, opening.receipts):
            raise ProtocolViolationError(f"the lane opening of member {issuer} is not attested")
        return
    dealing = PublicDealing(scheme, issuer, opening.proof.header)
    if dealing.digest != manifest.get_dealing_digests(issuer)[0]:
        raise ProtocolViolationError(f"the lane opening of member {issuer} is for another dealing")
    assembler = GroupAssembler(dealing, opening.proof.lane_table, groups)
    for share in opening.proof.shares:
        assembler.add_share(share)
    if assembler.values != opening.values or opening.receipts or opening.proof != assembler.export_proof():
        raise ProtocolViolationError(f"the lane opening of member {issuer} does not match its proof")


def verify_lane_evidence(
    roster: Roster,
    instance_id: bytes,
    layout: BatchLayout,
    manifest: Manifest,
    masked_sum: FieldVector,
    evidence: LaneEvidence,
) -> tuple[FieldVector, GroupMask]:
    """Return the unmasked total and the opened groups, or raise ProtocolViolationError."""
    scheme = Scheme(roster, instance_id, layout)
    progress = LaneProgress(layout, manifest, masked_sum)
    for openings in evidence.stages:
        if progress.is_complete or len(openings) != len(manifest.lane_mask_issuers):
            raise ProtocolViolationError(f"stage {len(progress.stages)} of the lane evidence is malformed")
        for issuer, opening in zip(manifest.lane_mask_issuers, openings, strict=True):
            verify_group_opening(scheme, manifest, issuer, progress.groups, opening)
        progress.apply_stage(openings)
    if not progress.is_complete:
        raise ProtocolViolationError(f"the lane evidence lacks stage {len(progress.stages)}")
    return progress.total, progress.opened_groups


def apply_lane_evidence(
    layout: BatchLayout, manifest: Manifest, masked_sum: FieldVector, evidence: LaneEvidence
) -> tuple[FieldVector, GroupMask]:
    """Return what `verify_lane_evidence` returns, for evidence that was verified before."""
    progress = LaneProgress(layout, manifest, masked_sum)
    for openings in evidence.stages:
        progress.apply_stage(openings)
    return progress.total, progress.opened_groups
