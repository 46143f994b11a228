"""The verification of roster versions, and their files.

Version 1 needs every member's approval of its draft. A later one needs a quorum of the previous version:
either their approvals of the draft, or the decision of their chain (`amendments`).
A new protocol version needs more approvals (`activation`).
The graph seed is the hash of the aggregate approval of the draft's seed
signers. BLS signatures are unique and the draft fixes these signers, so nobody can choose the seed, and
nobody can predict it before an honest member has approved the draft, keys included. In version 1 every
member is a seed signer; later they are F + 1 members with a common neighbor, of whom one is honest.
A draft of version 1 can instead name a seed committee, and then follows the rules of `founding`.

`load_roster` checks everything that one file can prove; `verify_succession` checks a version against its
predecessor.
"""

from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import VoteKeys, aggregate_signatures
from peermean.documents import load_document, save_document
from peermean.errors import InvalidInputError
from peermean.membership import founding
from peermean.membership.activation import check_activation
from peermean.membership.amendments import apply_decision, verify_decision
from peermean.membership.decisions import RosterDecision
from peermean.membership.derivation import derive_document
from peermean.membership.derivation import derive_graph as derive_graph
from peermean.membership.graph import FAULT_BOUND as FAULT_BOUND
from peermean.membership.identity import Identity
from peermean.membership.member import Member as Member
from peermean.membership.member import Record, verify_member
from peermean.membership.policy import Policy as Policy
from peermean.membership.validation import validate_draft as validate_draft
from peermean.membership.validation import validate_structure, verify_draft, verify_link
from peermean.membership.versions import DraftExtension
from peermean.membership.versions import Roster as Roster
from peermean.membership.versions import RosterDocument as RosterDocument
from peermean.membership.versions import RosterDraft as RosterDraft
from peermean.membership.versions import compute_roster_id as compute_roster_id


class RosterDelta(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-roster-delta/1"
):
    """A roster file that needs the file of the previous version beside it."""

    version: int
    decision: RosterDecision


_loaded_deltas: WeakValueDictionary[RosterDelta, Roster] = WeakValueDictionary()
"""With it, loading the files of a directory in order applies each delta once."""


def verify_succession(previous: Roster, roster: Roster) -> None:
    """Raise InvalidInputError unless a quorum of `previous` approved `roster` as its successor."""
    if decision := roster.document.decision:
        verify_link(roster.draft, previous)
        if not roster.is_derived:
            verify_decision(previous, decision)
            _verify_decided_id(roster, decision)
    else:
        verify_draft(roster.draft, previous)
        _verify_authorization(roster, previous, previous.quorum, roster.draft.seed_signers)
        approvers = set(map(previous.get_index, roster.document.approvers))
        check_activation(previous, roster.protocol.version, approvers)


def _verify_decided_id(roster: Roster, decision: RosterDecision) -> None:
    """An honest signer of `decision` has checked and derived the roster with that ID."""
    if decision.decode_value()[0] != roster.roster_id:
        raise InvalidInputError(f"the decision of roster version {roster.version} names another roster")


def _verify_authorization(
    roster: Roster, authority: Roster, threshold: int, seed_signers: Sequence[str]
) -> None:
    document = roster.document
    if len(document.approvers) < threshold:
        raise InvalidInputError(
            f"roster version {roster.version} has {len(document.approvers)} approvals, expected {threshold}"
        )
    if not authority.verify_approval(roster.draft, document.approvers, document.approval_signature):
        raise InvalidInputError(f"roster version {roster.version} has an invalid approval_signature")
    if not authority.verify_approval(roster.draft, seed_signers, document.seed_signature):
        raise InvalidInputError(f"roster version {roster.version} has an invalid seed_signature")
    _verify_derivation(document, None if authority is roster else authority)


def _verify_derivation(document: RosterDocument, previous: Roster | None) -> None:
    derived = derive_document(document.draft, (), b"", document.seed_signature, previous)
    nouns = {
        "neighbors": "graph",
        "shards": "shard assignment",
        "light_seeds": "placement",
        "seed_signature": "ID",
    }
    for field, noun in nouns.items():
        if getattr(document, field) != getattr(derived, field):
            raise InvalidInputError(
                f"the {noun} of roster version {document.draft.version} does not derive from its seed"
            )


def verify_founding_approvals(
    draft: RosterDraft, approvers: Sequence[str], approval_signature: bytes, seed_signers: Sequence[str]
) -> None:
    """Check the first round of a draft with a seed committee, and the choice of `seed_signers`."""
    threshold = founding.get_approval_threshold(len(draft.members))
    if not draft.has_seed_committee or len(approvers) < threshold:
        raise InvalidInputError(
            f"the draft has no seed committee, or {len(approvers)} approvals instead of {threshold}"
        )
    if not _verify_aggregate(draft, draft.compute_statement(), approvers, approval_signature):
        raise InvalidInputError("roster version 1 has an invalid approval_signature")
    signer_count = founding.get_seed_signer_count(draft.seed_signers)
    if not len(seed_signers) == len(set(seed_signers).intersection(draft.seed_signers)) == signer_count:
        raise InvalidInputError(f"the seed signers must be {signer_count} members of the seed committee")


def _verify_aggregate(draft: RosterDraft, statement: bytes, names: Sequence[str], signature: bytes) -> bool:
    signers = np.isin([member.name for member in draft.members], names)
    vote_keys = VoteKeys([member.vote_key for member in draft.members])
    return np.count_nonzero(signers) == len(names) and vote_keys.verify(statement, signers, signature)


def _verify_committee_founding(document: RosterDocument) -> None:
    draft, names = document.draft, document.founding_seed_signers or ()
    verify_founding_approvals(draft, document.approvers, document.approval_signature, names)
    statement = founding.compute_seed_statement(draft.compute_statement(), names)
    if not _verify_aggregate(draft, statement, names, document.seed_signature):
        raise InvalidInputError("roster version 1 has an invalid seed_signature")
    _verify_derivation(document, None)


@lru_cache(maxsize=16)
def verify_document(document: RosterDocument) -> Roster:
    """Return the roster after all checks that need no predecessor. Cached, also across a fork."""
    draft = document.draft
    validate_draft(draft)
    for record in _list_uncertified_records(document):
        verify_member(record)
    validate_structure(document)
    roster = Roster(document)
    if draft.has_seed_committee:
        _verify_committee_founding(document)
    elif roster.version == 1:
        _verify_authorization(roster, roster, roster.member_count, document.approvers)
    elif document.decision:
        _verify_decided_id(roster, document.decision)
    return roster


def _list_uncertified_records(document: RosterDocument) -> Sequence[Record]:
    """Return the records whose own signatures a reader must check. 10,000 of them take seconds.

    An honest signer of a version has checked them all. A decision names the roster's ID, so it also exposes
    damage. So do the approvals of version 1, but they prove something only with valid keys of its members.
    """
    if document.draft.version == 1:
        return document.draft.members + document.draft.suspended
    return () if document.decision else list(document.draft.map_records().values())


def get_roster_path(directory: Path, version: int) -> Path:
    return directory / f"roster-{version:06d}.json"


def load_roster(path: Path) -> Roster:
    """Read a whole roster, or a delta and as many of the preceding files in its directory as it needs."""
    deltas: list[tuple[Path, RosterDelta]] = []
    try:
        while isinstance(content := _read_roster_file(path), RosterDelta):
            if deltas and content.version != deltas[-1][1].version - 1:
                raise InvalidInputError(f"it has version {content.version}")
            deltas.append((path, content))
            path = get_roster_path(path.parent, content.version - 1)
    except InvalidInputError as error:
        if not deltas:
            raise
        raise InvalidInputError(
            f"{deltas[0][0]} holds only changes, and needs {path.name}: {error}; "
            "`peermean roster export` writes a whole roster"
        ) from error.__cause__
    try:
        roster = content if isinstance(content, Roster) else verify_document(content)
        while deltas:
            path, delta = deltas.pop()
            roster = _loaded_deltas[delta] = apply_decision(roster, delta.decision)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return roster


def cache_delta(roster: Roster) -> None:
    """Let `load_roster` return the verified `roster` for its delta, instead of deriving it again."""
    if decision := roster.document.decision:
        _loaded_deltas[RosterDelta(roster.version, decision)] = roster


def _read_roster_file(path: Path) -> Roster | RosterDocument | RosterDelta:
    content: RosterDocument | RosterDelta = load_document(path, RosterDocument | RosterDelta, "roster")  # type: ignore[arg-type]
    return _loaded_deltas.get(content, content) if isinstance(content, RosterDelta) else content


def save_roster(roster: Roster, path: Path) -> None:
    save_document(roster.document, path)


def create_local_roster(
    identities: Sequence[Identity],
    addresses: Sequence[str | None],
    policy: Policy | None = None,
    seed: bytes | int = 0,
    light_identities: Sequence[Identity] = (),
) -> Roster:
    """Create version 1 when one process holds all keys. Without organizers, the first member is one."""
    policy = policy or Policy()
    if identities and not policy.organizers:
        policy = msgspec.structs.replace(policy, organizers=(identities[0].name,))
    members = tuple(
        identity.describe_member(address) for identity, address in zip(identities, addresses, strict=True)
    )
    draft = RosterDraft(f"local-{compute_digest('local alliance', seed)[:8].hex()}", 1, b"", policy, members)
    if light_identities or policy.membership:
        light_members = tuple(identity.describe_light_member() for identity in light_identities)
        draft = msgspec.structs.replace(draft, extension=DraftExtension(light_members))
    validate_draft(draft)
    statement = draft.compute_statement()
    signature = aggregate_signatures(identity.sign_vote(statement) for identity in identities)
    names = tuple(member.name for member in members)
    return Roster(derive_document(draft, names, signature, signature, None))
