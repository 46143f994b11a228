"""Members' approvals of a draft, and their assembly into a roster. Assembly needs no key and no trust."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec

from peermean.alliance.drafts import review_draft
from peermean.crypto.multisignatures import VoteKeys, aggregate_signatures
from peermean.errors import ForbiddenError, InvalidInputError
from peermean.membership.activation import get_activation_threshold
from peermean.membership.derivation import derive_document
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.roster import (
    Roster,
    RosterDraft,
    verify_document,
    verify_succession,
)
from peermean.membership.subjects import record_file
from peermean.membership.versions import DraftExtension

MAX_LISTED_NAMES = 20


class Approval(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-approval/1"
):
    name: str
    draft_digest: bytes
    signature: bytes


def approve_draft(identity: Identity, draft: RosterDraft, previous: Roster | None) -> Approval:
    """Check `draft` and sign it. The caller ensures that a member approves one draft per version."""
    review_draft(draft, previous)
    old, new = previous.draft.get_extension() if previous else DraftExtension(), draft.get_extension()
    applied_proposals = record_file(previous.draft, draft) if previous and draft.extension else ()
    allowed_counts = (old.board_change_counts, old.board_base_counts), ((0, 0), None)
    if (
        new.applied_proposals != applied_proposals
        or (new.board_change_counts, new.board_base_counts) not in allowed_counts
    ):
        raise InvalidInputError("the draft alters applied_proposals or board_change_counts")
    records = {member.name: member for member in _get_voters(draft, previous)}
    if identity.name not in records or records[identity.name].signing_key != identity.signing_key:
        if identity.describe_light_member() in (old if previous else new).light_members:
            raise ForbiddenError(
                f"{identity.name} is a light member and does not approve; it only installs the roster"
            )
        source = "the draft" if previous is None else f"roster version {previous.version}"
        raise ForbiddenError(f"{identity.name} cannot approve: {source} does not list it with this key")
    digest = draft.compute_statement()
    return Approval(identity.name, digest, identity.sign_vote(digest))


def assemble_roster(
    draft: RosterDraft, approvals: Iterable[Approval], previous: Roster | None
) -> tuple[Roster, list[str]]:
    """Return the roster, and the names in the approvals that were ignored as invalid."""
    review_draft(draft, previous)
    voters = _get_voters(draft, previous)
    approvals = list(approvals)
    signatures = select_valid_signatures(draft.compute_statement(), voters, approvals)
    ignored_names = sorted({approval.name for approval in approvals} - signatures.keys())
    voter_names = [member.name for member in voters]
    seed_signers = voter_names if previous is None else draft.seed_signers
    try:
        require_approvals(signatures, voter_names, count_required_approvals(draft, previous), "members")
        require_approvals(signatures, seed_signers, len(seed_signers), "seed signers")
    except InvalidInputError as error:
        note = f"; invalid or for another draft: {_join_names(ignored_names)}" if ignored_names else ""
        if previous is None:
            note += "; to proceed without some approvals, draft again with --allow-absent"
        raise InvalidInputError(f"{error}{note}") from None
    seed_signature = aggregate_signatures(signatures[name] for name in seed_signers)
    signature = aggregate_signatures(signatures.values())
    roster = verify_document(derive_document(draft, tuple(signatures), signature, seed_signature, previous))
    if previous is not None:
        verify_succession(previous, roster)
    return roster, ignored_names


def count_required_approvals(draft: RosterDraft, previous: Roster | None) -> int:
    if previous is None:
        return len(draft.members)
    is_activation = draft.policy.get_protocol_version() != previous.policy.get_protocol_version()
    return get_activation_threshold(previous) if is_activation else previous.quorum


def _get_voters(draft: RosterDraft, previous: Roster | None) -> tuple[Member, ...]:
    return draft.members if previous is None else previous.members


def select_valid_signatures(
    digest: bytes, voters: Sequence[Member], approvals: Iterable[Approval]
) -> dict[str, bytes]:
    """Verify each approval alone, since the seed signature aggregates a subset of them."""
    vote_keys = VoteKeys([member.vote_key for member in voters])
    indexes = {member.name: index for index, member in enumerate(voters)}
    signatures = {}
    for approval in approvals:
        if approval.name in indexes:
            signers, _ = vote_keys.select_valid(digest, {indexes[approval.name]: approval.signature})
            if signers.any():
                signatures[approval.name] = approval.signature
    return dict(sorted(signatures.items()))


def require_approvals(
    signatures: Mapping[str, bytes], names: Sequence[str], threshold: int, role: str
) -> None:
    missing_names = [name for name in names if name not in signatures]
    if len(names) - len(missing_names) < threshold:
        raise InvalidInputError(
            f"the draft has approvals of {len(names) - len(missing_names)} {role} and needs {threshold}; "
            f"missing: {_join_names(missing_names)}"
        )


def _join_names(names: Sequence[str]) -> str:
    suffix = f" and {len(names) - MAX_LISTED_NAMES} more" if len(names) > MAX_LISTED_NAMES else ""
    return ", ".join(names[:MAX_LISTED_NAMES]) + suffix
