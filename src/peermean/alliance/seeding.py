"""The second round of a founding without every approval; `membership.founding` has its rules."""

from collections.abc import Collection, Iterable

import msgspec

from peermean.alliance.approvals import Approval, require_approvals, select_valid_signatures
from peermean.alliance.drafts import review_draft
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.errors import ForbiddenError
from peermean.membership.derivation import derive_document
from peermean.membership.founding import compute_seed_statement, get_approval_threshold, get_seed_signer_count
from peermean.membership.identity import Identity
from peermean.membership.roster import (
    Roster,
    RosterDraft,
    verify_document,
    verify_founding_approvals,
)


class SeedRequest(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-seed-request/1"
):
    """An approved draft, and the members whose signatures will seed its graph."""

    draft: RosterDraft
    approvers: tuple[str, ...]
    approval_signature: bytes
    seed_signers: tuple[str, ...]

    def compute_statement(self) -> bytes:
        return compute_seed_statement(self.draft.compute_statement(), self.seed_signers)

    def verify(self) -> None:
        review_draft(self.draft, None)
        verify_founding_approvals(self.draft, self.approvers, self.approval_signature, self.seed_signers)


def create_seed_request(
    draft: RosterDraft, approvals: Iterable[Approval], skipped_names: Collection[str] = ()
) -> SeedRequest:
    """The seed signers are the committee's first members that have approved and are not skipped."""
    review_draft(draft, None)
    signatures = select_valid_signatures(draft.compute_statement(), draft.members, approvals)
    names = [member.name for member in draft.members]
    require_approvals(signatures, names, get_approval_threshold(len(names)), "members")
    signer_count = get_seed_signer_count(draft.seed_signers)
    candidates = [name for name in draft.seed_signers if name not in skipped_names]
    require_approvals(signatures, candidates, signer_count, "members of the seed committee")
    seed_signers = sorted([name for name in candidates if name in signatures][:signer_count])
    return SeedRequest(
        draft, tuple(signatures), aggregate_signatures(signatures.values()), tuple(seed_signers)
    )


def sign_seed(identity: Identity, request: SeedRequest) -> Approval:
    """The caller ensures that a member signs one request."""
    request.verify()
    keys = {member.name: member.signing_key for member in request.draft.members}
    if identity.name not in request.seed_signers or keys[identity.name] != identity.signing_key:
        raise ForbiddenError(f"{identity.name} is not a seed signer of this request with this key")
    statement = request.compute_statement()
    return Approval(identity.name, statement, identity.sign_vote(statement))


def finish_roster(request: SeedRequest, seeds: Iterable[Approval]) -> Roster:
    request.verify()
    draft, names = request.draft, request.seed_signers
    signatures = select_valid_signatures(request.compute_statement(), draft.members, seeds)
    require_approvals(signatures, names, len(names), "seed signers")
    seed_signature = aggregate_signatures(signatures[name] for name in names)
    document = derive_document(draft, request.approvers, request.approval_signature, seed_signature, None)
    return verify_document(msgspec.structs.replace(document, founding_seed_signers=names))
