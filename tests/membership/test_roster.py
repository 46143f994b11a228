import contextlib
import random

import pytest
from msgspec.structs import replace

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.errors import InvalidInputError, NotFoundError
from peermean.membership.graph import generate_graph
from peermean.membership.identity import Identity
from peermean.membership.roster import Policy, create_local_roster, load_roster, save_roster, verify_document

IDENTITIES = [Identity.from_seed(f"member-{index}", bytes([index]) * 32) for index in range(20)]
ROSTER = create_local_roster(IDENTITIES, [None] * 20, Policy(), 1)


def test_round_trip_and_constants(tmp_path):
    save_roster(ROSTER, tmp_path / "roster.json")
    roster = load_roster(tmp_path / "roster.json")
    assert (roster.roster_id, roster.neighbors) == (ROSTER.roster_id, ROSTER.neighbors)
    assert (roster.byzantine_bound, roster.quorum, roster.organizers) == (5, 13, {0})
    assert roster.get_index("member-7") == 7
    assert load_roster(tmp_path / "roster.json") is roster
    with pytest.raises(NotFoundError):
        roster.get_index("nobody")


def test_local_roster_is_a_function_of_its_seed():
    assert create_local_roster(IDENTITIES, [None] * 20, Policy(), 1).roster_id == ROSTER.roster_id
    assert create_local_roster(IDENTITIES, [None] * 20, Policy(), 2).neighbors != ROSTER.neighbors


@pytest.mark.parametrize(
    ("member_count", "policy", "message"),
    [
        (8, Policy(), "needs 9 to"),
        (12, Policy(degree=7), "degree is 7"),
        (11, Policy(degree=9), "even member count"),
        (12, Policy(contributor_threshold=1), "contributor_threshold is 1"),
        (12, Policy(minimum_inputs=13), "minimum_inputs is 13"),
        (12, Policy(organizers=("nobody",)), "nobody are not active"),
    ],
)
def test_invalid_policy(member_count, policy, message):
    with pytest.raises(InvalidInputError, match=message):
        create_local_roster(IDENTITIES[:member_count], [None] * member_count, policy)


def test_one_key_cannot_hold_two_names():
    with pytest.raises(InvalidInputError, match="member-0, clone have the same signing_key"):
        create_local_roster([*IDENTITIES, Identity.from_seed("clone", bytes(32))], [None] * 21)


def test_tampered_documents_are_rejected():
    document = ROSTER.document
    partial = aggregate_signatures(
        identity.sign_vote(ROSTER.draft.compute_statement()) for identity in IDENTITIES[1:]
    )
    cases = {
        "invalid approval_signature": {
            "draft": replace(ROSTER.draft, policy=replace(ROSTER.policy, minimum_inputs=2))
        },
        "19 approvals, expected 20": {"approvers": document.approvers[1:], "approval_signature": partial},
        "invalid seed_signature": {"seed_signature": partial},
        "does not derive from its seed": {"neighbors": generate_graph(20, 8, 0)},
        "not a regular graph": {"neighbors": document.neighbors[::-1]},
    }
    for message, fields in cases.items():
        with pytest.raises(InvalidInputError, match=message):
            verify_document(replace(document, **fields))
    repeated = replace(document, approvers=("member-1", *document.approvers[1:]), approval_signature=partial)
    with pytest.raises(InvalidInputError, match="invalid approval_signature"):
        verify_document(repeated)


def test_a_corrupt_file_gives_the_same_roster_or_an_input_error(tmp_path):
    path, generator = tmp_path / "roster.json", random.Random(1)
    save_roster(ROSTER, path)
    original = path.read_bytes()
    for _ in range(300):
        data = bytearray(original)
        data[generator.randrange(len(data))] = generator.choice(b'09Az-" \xff')
        path.write_bytes(data)
        with contextlib.suppress(InvalidInputError):
            assert load_roster(path).roster_id == ROSTER.roster_id
