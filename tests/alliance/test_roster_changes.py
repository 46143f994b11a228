import errno
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_first_draft, create_next_draft, describe_changes
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError
from peermean.membership.derivation import derive_document
from peermean.membership.identity import Identity
from peermean.membership.roster import (
    Policy,
    Roster,
    derive_graph,
    save_roster,
    verify_succession,
)
from peermean.membership.roster_directory import (
    get_roster_path,
    install_roster,
    load_roster_directory,
    repair_roster,
)

IDENTITIES = {f"m{index:02}": Identity.from_seed(f"m{index:02}", bytes([index]) * 32) for index in range(25)}
REQUESTS = [identity.describe_member(f"{name}.example:7400") for name, identity in IDENTITIES.items()]
POLICY = Policy(organizers=("m00", "m01"))


def collect_approvals(draft, previous, names=None):
    names = names or [member.name for member in (previous or draft).members]
    return [approve_draft(IDENTITIES[name], draft, previous) for name in names]


def adopt_draft(draft, previous, names=None):
    return assemble_roster(draft, collect_approvals(draft, previous, names), previous)[0]


def list_quorum(draft, names):
    return list(dict.fromkeys([*draft.seed_signers, *names]))[: FIRST.quorum]


FIRST = adopt_draft(create_first_draft("carriers", REQUESTS[:24], POLICY), None)
NAMES = [member.name for member in FIRST.members]
DRAFT = create_next_draft(FIRST, RosterChanges(added=REQUESTS[24:], expelled=["m01"], suspended=["m02"]))
SECOND = adopt_draft(DRAFT, FIRST)


def test_first_version_needs_every_member():
    with pytest.raises(InvalidInputError, match="approvals of 23 members and needs 24; missing: m00"):
        adopt_draft(FIRST.draft, None, NAMES[1:])


def test_changes_are_applied_and_described():
    assert [member.name for member in SECOND.members] == ["m00", *NAMES[3:], "m24"]
    assert describe_changes(FIRST, DRAFT) == [
        "expel m01",
        f"add m24 (m24.example:7400) with key {REQUESTS[24].compute_fingerprint()}",
        "suspend m02",
        "set organizers to m00",
    ]


def test_reinstatement_rotation_address_and_degree():
    rotated = Identity.from_seed("m03", b"r" * 32).describe_member("m03.example:7400")
    changes = RosterChanges(updated=[rotated, IDENTITIES["m04"].describe_member("new.example:1")])
    third = adopt_draft(create_next_draft(SECOND, changes), SECOND)
    assert third.neighbors == SECOND.neighbors
    assert describe_changes(SECOND, third.draft) == [
        f"rotate the key of m03 to {rotated.compute_fingerprint()}",
        "change the address of m04 to new.example:1",
    ]
    draft = create_next_draft(third, RosterChanges(reinstated=["m02"], policy={"degree": 9}))
    with pytest.raises(ForbiddenError, match="m03 cannot approve"):
        collect_approvals(draft, third, ["m03"])
    other_third = adopt_draft(
        create_next_draft(SECOND, RosterChanges(reinstated=["m02"], policy={"degree": 9})), SECOND
    )
    assert (other_third.members[1], len(other_third.neighbors[0])) == (REQUESTS[2], 9)


def test_the_assembler_cannot_influence_the_graph():
    rosters = [adopt_draft(DRAFT, FIRST, list_quorum(DRAFT, names)) for names in (NAMES, NAMES[::-1])]
    assert rosters[0].document.approvers != rosters[1].document.approvers
    assert rosters[0].roster_id == rosters[1].roster_id == SECOND.roster_id


def test_a_quorum_and_every_seed_signer_must_approve():
    with pytest.raises(InvalidInputError, match="approvals of 15 members and needs 16"):
        adopt_draft(DRAFT, FIRST, list_quorum(DRAFT, NAMES)[:-1])
    with pytest.raises(
        InvalidInputError, match=f"2 seed signers and needs 3; missing: {DRAFT.seed_signers[0]}"
    ):
        adopt_draft(DRAFT, FIRST, [name for name in NAMES if name != DRAFT.seed_signers[0]])
    with pytest.raises(ForbiddenError, match="m24 cannot approve"):
        collect_approvals(DRAFT, FIRST, ["m24"])


def test_invalid_approvals_are_ignored_and_named():
    approvals = collect_approvals(DRAFT, FIRST, list_quorum(DRAFT, NAMES))
    forged = [
        replace(approvals[0], name="m23"),
        replace(approvals[0], signature=b""),
        replace(approvals[0], name="x"),
    ]
    roster, ignored_names = assemble_roster(DRAFT, approvals + forged, FIRST)
    assert (roster.roster_id, ignored_names) == (SECOND.roster_id, ["m23", "x"])


def sign_without_checks(draft, names):
    def aggregate(signers):
        return aggregate_signatures(IDENTITIES[name].sign_vote(draft.compute_statement()) for name in signers)

    seed = aggregate(draft.seed_signers)
    return Roster(derive_document(draft, tuple(names), aggregate(names), seed, FIRST))


def test_nodes_reject_unauthorized_successors():
    distant_names = next(
        (NAMES[0], NAMES[1], name)
        for index, name in enumerate(NAMES[2:], 2)
        if not any({0, 1, index} <= set(row) for row in FIRST.neighbors)
    )
    cases = [
        (sign_without_checks(DRAFT, NAMES[:15]), "15 approvals, expected 16"),
        (sign_without_checks(DRAFT, [*NAMES[:15], "m24"]), "invalid approval_signature"),
        (sign_without_checks(replace(DRAFT, version=3), NAMES), "does not succeed"),
        (sign_without_checks(replace(DRAFT, previous_id=bytes(32)), NAMES), "does not succeed"),
        (sign_without_checks(replace(DRAFT, seed_signers=distant_names), NAMES), "common neighbor"),
        (sign_without_checks(replace(DRAFT, seed_signers=("m00",) * 3), NAMES), "common neighbor"),
        (
            Roster(replace(SECOND.document, neighbors=derive_graph(DRAFT, bytes(96), FIRST))),
            "does not derive",
        ),
    ]
    verify_succession(FIRST, sign_without_checks(DRAFT, NAMES[:16]))
    for roster, message in cases:
        with pytest.raises(InvalidInputError, match=message):
            verify_succession(FIRST, roster)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        (RosterChanges(), "does not differ"),
        (RosterChanges(added=REQUESTS[:1]), "cannot add m00: it is a member already"),
        (RosterChanges(added=REQUESTS[24:] * 2), "cannot add m24 twice"),
        (RosterChanges(updated=REQUESTS[24:]), "cannot update m24"),
        (RosterChanges(expelled=["m24"]), "cannot expel m24"),
        (RosterChanges(reinstated=["m03"]), "it is not suspended"),
        (RosterChanges(suspended=["m00", "m01"]), "at least one organizer"),
        (RosterChanges(expelled=NAMES[8:]), "needs 9 to"),
        (RosterChanges(added=[IDENTITIES["m24"].describe_member("m00.example:7400")]), "have the address"),
        (RosterChanges(added=[IDENTITIES["m24"].describe_member("0.0.0.0:7400")]), "cannot dial"),
        (RosterChanges(added=[replace(REQUESTS[24], name="renamed")]), "invalid signature"),
        (RosterChanges(updated=[IDENTITIES[name].describe_member(None) for name in NAMES[:7]]), "at most 6"),
    ],
)
def test_invalid_changes(changes, message):
    with pytest.raises(InvalidInputError, match=message):
        create_next_draft(FIRST, changes)


def test_outbound_only_members_stop_being_neighbors():
    indexes = {0, *FIRST.neighbors[0][:5]}
    changes = RosterChanges(updated=[IDENTITIES[NAMES[index]].describe_member(None) for index in indexes])
    roster = adopt_draft(create_next_draft(FIRST, changes), FIRST)
    assert all(indexes.isdisjoint(roster.neighbors[index]) for index in indexes)


def test_roster_directory_accepts_only_the_chain(tmp_path):
    fork = adopt_draft(create_next_draft(FIRST, RosterChanges(expelled=["m09"])), FIRST)
    third = adopt_draft(create_next_draft(SECOND, RosterChanges(expelled=["m09"])), SECOND)
    assert install_roster(tmp_path, FIRST)
    with pytest.raises(InvalidInputError, match=r"the next version in .* is 2"):
        install_roster(tmp_path, third)
    assert [install_roster(tmp_path, roster) for roster in (SECOND, SECOND, third)] == [True, False, True]
    with pytest.raises(ConflictError, match="different roster with version 2"):
        install_roster(tmp_path, fork)
    assert [roster.version for roster in load_roster_directory(tmp_path)] == [1, 2, 3]
    save_roster(fork, get_roster_path(tmp_path, 2))
    with pytest.raises(InvalidInputError, match="does not succeed"):
        load_roster_directory(tmp_path)


def test_roster_directory_accepts_only_the_predecessor_before_its_first_version(tmp_path):
    third = adopt_draft(create_next_draft(SECOND, RosterChanges(expelled=["m09"])), SECOND)
    install_roster(tmp_path, third)
    with pytest.raises(InvalidInputError, match="install version 2 first"):
        install_roster(tmp_path, FIRST)
    fork = adopt_draft(create_next_draft(FIRST, RosterChanges(expelled=["m09"])), FIRST)
    with pytest.raises(InvalidInputError, match="does not succeed"):
        install_roster(tmp_path, fork)
    with pytest.raises(InvalidInputError, match="does not succeed"):
        repair_roster(tmp_path, fork)


def test_roster_file_with_a_read_error_is_repaired(tmp_path, monkeypatch):
    for roster in (FIRST, SECOND):
        install_roster(tmp_path, roster)
    path, read_bytes = get_roster_path(tmp_path, 1), Path.read_bytes
    damaged_inode = path.stat().st_ino

    def read_damaged_file(file):
        if file.stat().st_ino == damaged_inode:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(file)

    monkeypatch.setattr(Path, "read_bytes", read_damaged_file)
    assert repair_roster(tmp_path, FIRST)
    assert [roster.version for roster in load_roster_directory(tmp_path)] == [1, 2]
