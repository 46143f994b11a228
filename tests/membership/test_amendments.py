"""Roster format 2: proposals, their amendments, and the decisions that prove a version."""

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft, describe_changes
from peermean.errors import InvalidInputError
from peermean.membership import roster_directory
from peermean.membership.amendments import apply_amendment, apply_decision
from peermean.membership.identity import Identity
from peermean.membership.policy import MembershipPolicy, Policy
from peermean.membership.proposals import (
    OWN_ROTATION_INTERVAL_SECONDS,
    PROPOSAL_LIFETIME_SECONDS,
    Authority,
    apply_proposal,
    create_proposal,
    sign_proposal,
)
from peermean.membership.roster import (
    Roster,
    create_local_roster,
    load_roster,
    save_roster,
    verify_succession,
)
from peermean.membership.roster_directory import (
    get_roster_path,
    install_roster,
    load_latest_roster,
    load_roster_directory,
)
from peermean.testing.amendments import approve_proposal, decide_amendment, sign_jointly

NOW = 1_800_000_000
IDENTITIES = {f"m{index:02}": Identity.from_seed(f"m{index:02}", bytes([index]) * 32) for index in range(48)}
REQUESTS = {name: identity.describe_member(f"{name}.example:1") for name, identity in IDENTITIES.items()}
LIGHT = [
    Identity.from_seed(f"l{99 - index}", bytes([100 + index]) * 32).describe_light_member()
    for index in range(9)
]
BOARD_POLICY = Policy(membership=MembershipPolicy(board=("m01", "m02", "m03")))


def create_roster(member_count=40, policy=None, outbound_count=0):
    addresses = [
        None if index < outbound_count else REQUESTS[f"m{index:02}"].address for index in range(member_count)
    ]
    return create_local_roster(list(IDENTITIES.values())[:member_count], addresses, policy)


FIRST, WITH_BOARD = create_roster(), create_roster(policy=BOARD_POLICY)


def propose(roster, proposer="m00", created_at=NOW, **changes):
    return create_proposal(roster, IDENTITIES[proposer], RosterChanges(**changes), created_at)


def decide(roster, proposal, identities=IDENTITIES):
    amendment = approve_proposal(roster, identities, proposal)
    successor = apply_decision(roster, decide_amendment(roster, identities, amendment))
    verify_succession(roster, successor)
    return successor


def amend(roster, **changes):
    return decide(roster, propose(roster, **changes))


def amend_by_files(roster, **changes):
    draft = create_next_draft(roster, RosterChanges(**changes))
    approvals = [approve_draft(IDENTITIES[member.name], draft, roster) for member in roster.members]
    return assemble_roster(draft, approvals, roster)[0]


def map_shard_pairs(roster):
    placements = zip(roster.members, roster.shard_assignment.placements, strict=True)
    return {member.name: (item.home_shard_index, item.mask_shard_index) for member, item in placements}


@pytest.mark.parametrize("amend_roster", [amend, amend_by_files])
def test_format_1_is_amended_into_format_2_with_its_ids_and_home_shards(amend_roster):
    second = amend_roster(FIRST, added=[REQUESTS["m40"]], expelled=["m05"])
    assert FIRST.draft.extension is UNSET
    assert second.document.shards is not UNSET
    for name, pair in map_shard_pairs(FIRST).items():
        if name != "m05":
            assert map_shard_pairs(second)[name] == pair
            assert second.member_ids[second.get_index(name)] == FIRST.member_ids[FIRST.get_index(name)]
    draft = create_next_draft(second, RosterChanges(expelled=["m06"]))
    with pytest.raises(InvalidInputError, match="format 1 cannot succeed"):
        approve_draft(IDENTITIES["m00"], replace(draft, extension=UNSET), second)


@pytest.mark.parametrize(
    ("amend_roster", "message"), [(amend, "another roster"), (amend_by_files, "does not derive")]
)
def test_nobody_chooses_the_shards_or_a_light_placement(amend_roster, message):
    second = amend_roster(FIRST, added=[REQUESTS["m40"], LIGHT[0]])
    shards = second.shard_assignment
    for fields in ({"shards": replace(shards, shards=shards.shards[::-1])}, {"light_seeds": bytes(8)}):
        with pytest.raises(InvalidInputError, match=message):
            verify_succession(FIRST, Roster(replace(second.document, **fields)))


def test_an_added_light_member_moves_nobody():
    second = amend(FIRST, added=LIGHT[:8])
    third = amend(second, added=LIGHT[8:])
    assert (third.members, third.neighbors, third.shard_assignment) == (
        FIRST.members,
        FIRST.neighbors,
        FIRST.shard_assignment,
    )
    assert third.light_members == tuple(LIGHT)
    assert third.light_liar_bound == 2
    placements = list(second.placements)[second.member_count :]
    assert list(third.placements)[third.member_count :][:8] == placements
    assert all(item.home_shard_index != item.mask_shard_index for item in placements)
    fourth = amend(third, expelled=[LIGHT[0].name, "m07"], suspended=[LIGHT[1].name])
    assert fourth.light_members == tuple(LIGHT[2:])
    assert fourth.find_light_index(LIGHT[2].name) == 0
    assert fourth.placements[fourth.member_count].home_shard_index == placements[2].home_shard_index


def test_proposals_apply_in_either_order_and_only_once():
    addition, expulsion = propose(FIRST, added=[REQUESTS["m40"]]), propose(FIRST, expelled=["m05"])
    one, other = decide(decide(FIRST, addition), expulsion), decide(decide(FIRST, expulsion), addition)
    assert one.members == other.members
    with pytest.raises(InvalidInputError, match="version 2 has applied"):
        apply_proposal(amend(one, expelled=["m40"]), addition)
    later = amend(one, created_at=NOW + 2 * PROPOSAL_LIFETIME_SECONDS, expelled=["m40"])
    assert len(later.draft.extension.applied_proposals) == 1
    with pytest.raises(InvalidInputError, match="has expired"):
        apply_proposal(later, addition)


def test_a_duplicate_proposal_cannot_undo_a_later_expulsion():
    addition, duplicate = (propose(FIRST, name, added=[REQUESTS["m40"]]) for name in ("m00", "m01"))
    with pytest.raises(InvalidInputError, match="version 2 has changed the same member"):
        apply_proposal(amend(decide(FIRST, addition), expelled=["m40"]), duplicate)


def test_neither_a_new_key_nor_a_suspension_voids_an_expulsion():
    expulsion = propose(FIRST, expelled=["m39"])
    record = Identity.from_seed("m39", b"n" * 32).describe_member("m39.example:1")
    for successor in (amend(FIRST, proposer="m39", updated=[record]), amend(FIRST, suspended=["m39"])):
        assert "m39" not in apply_proposal(successor, expulsion).map_records()


def test_concurrent_policy_changes_both_take_effect():
    first, second = propose(FIRST, policy={"max_volume": "7"}), propose(FIRST, policy={"max_grid_size": "9"})
    policy = decide(decide(FIRST, first), second).policy.session_policy
    assert (policy.max_volume, policy.max_grid_size, policy.allow_exact) == (7, 9, True)


def test_invalid_amendments_and_decisions_are_rejected():
    proposal, other = propose(FIRST, expelled=["m05"]), propose(FIRST, expelled=["m06"])
    amendment = approve_proposal(FIRST, IDENTITIES, proposal)
    bitmap, signature = sign_jointly(FIRST, IDENTITIES, proposal.proposal_id, range(FIRST.quorum - 1))
    for fields, message in [
        ({"approvers": bitmap, "approval_signature": signature}, "no quorum"),
        ({"approvers": amendment.approvers + b"\0"}, "no quorum"),
        ({"proposal": other}, "no quorum"),
        ({"seed_set_index": 1}, "invalid seed_signature"),
        ({"seed_set_index": -1}, "seed_set_index"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            apply_amendment(FIRST, replace(amendment, **fields))
    decision = decide_amendment(FIRST, IDENTITIES, amendment)
    with pytest.raises(InvalidInputError, match="no quorum"):
        apply_decision(FIRST, replace(decision, view=1))
    with pytest.raises(InvalidInputError, match="no quorum"):
        verify_succession(
            FIRST,
            Roster(replace(apply_amendment(FIRST, amendment).document, decision=replace(decision, view=1))),
        )
    with pytest.raises(InvalidInputError, match="0 approvals"):
        verify_succession(FIRST, apply_amendment(FIRST, amendment))


def test_a_member_rotates_its_own_key_once_a_week():
    new_identity = Identity.from_seed("m39", b"n" * 32)
    record = new_identity.describe_member("m39.example:1")
    stale_address = propose(FIRST, updated=[IDENTITIES["m39"].describe_member("moved.example:1")])
    rotation = propose(FIRST, "m39", updated=[record])
    assert rotation.authority is Authority.OWN_KEY
    assert propose(FIRST, "m00", updated=[record]).authority is Authority.MEMBERS
    for forged in (
        sign_proposal(rotation, new_identity),
        sign_proposal(replace(rotation, expelled=("m05",)), IDENTITIES["m39"]),
    ):
        with pytest.raises(InvalidInputError, match="may only replace its key"):
            apply_proposal(FIRST, forged)
    second = decide(FIRST, rotation)
    assert [second.get_key_generation(name) for name in ("m38", "m39")] == [0, 1]
    assert second.shard_assignment == FIRST.shard_assignment
    with pytest.raises(InvalidInputError, match="it has another key"):
        apply_proposal(second, stale_address)
    changes = RosterChanges(updated=[Identity.from_seed("m39", b"o" * 32).describe_member("m39.example:1")])
    authorities = [
        create_proposal(second, new_identity, changes, NOW + seconds).authority
        for seconds in (OWN_ROTATION_INTERVAL_SECONDS - 1, OWN_ROTATION_INTERVAL_SECONDS)
    ]
    assert authorities == [Authority.MEMBERS, Authority.OWN_KEY]


@pytest.mark.parametrize(
    "changes",
    [
        {"expelled": ["m05"]},
        {"suspended": ["m00"], "policy": {"organizers": ["m09"]}},
        {"suspended": ["m01"]},
        {"policy": {"board_veto_hours": "0"}},
        {"updated": [Identity.from_seed("m05", b"n" * 32).describe_member("m05.example:1")]},
        {"added": [REQUESTS["m40"], REQUESTS["m41"]], "suspended": ["m05"]},
        {"added": [REQUESTS["m40"]], "renews_board": True},
        {"added": LIGHT[:3]},
    ],
)
def test_changes_beyond_the_powers_of_the_board_need_the_members(changes):
    proposal = propose(WITH_BOARD, **changes)
    assert proposal.authority is Authority.MEMBERS
    with pytest.raises(InvalidInputError, match="the board may"):
        apply_proposal(WITH_BOARD, replace(proposal, authority=Authority.BOARD))


def test_the_allowance_of_the_board_adds_up_until_the_members_renew_it():
    assert propose(FIRST, added=[REQUESTS["m40"]]).authority is Authority.MEMBERS
    proposals = [propose(WITH_BOARD, suspended=[name]) for name in ("m37", "m38", "m39")]
    assert {proposal.authority for proposal in proposals} == {Authority.BOARD}
    third = decide(decide(WITH_BOARD, proposals[0]), proposals[1])
    with pytest.raises(InvalidInputError, match="may change 2 full"):
        apply_proposal(third, proposals[2])
    assert decide(amend(third, renews_board=True), proposals[2]).member_count == 37


def test_a_board_that_falls_below_its_threshold_ends():
    strict = amend(WITH_BOARD, policy={"board_threshold": "3"})
    assert amend(strict, expelled=["m02"]).policy.membership_policy.board == ()


@pytest.mark.parametrize("member_count", [12, 16, 20, 40])
def test_the_outbound_limit_blocks_no_expulsion(member_count):
    roster = create_roster(member_count, outbound_count=member_count // 4)
    smaller = amend_by_files(roster, expelled=[roster.members[-1].name])
    outbound_only = smaller.draft.find_outbound_only_members()
    assert all(outbound_only.isdisjoint(smaller.neighbors[index]) for index in outbound_only)
    with pytest.raises(InvalidInputError, match="are outbound-only"):
        propose(smaller, added=[IDENTITIES["m47"].describe_member(None)])
    for name in [member.name for member in smaller.members[9:]]:
        if smaller.member_count > max(9, member_count - 8):
            smaller = amend(smaller, expelled=[name])
    assert smaller.member_count == max(9, member_count - 8)


def test_decided_versions_are_stored_as_deltas(tmp_path):
    second = amend(FIRST, added=[REQUESTS["m40"]])
    rosters = [FIRST, second, amend(second, expelled=["m05"])]
    for roster in rosters:
        install_roster(tmp_path, roster)
    paths = [get_roster_path(tmp_path, version) for version in (1, 2, 3)]
    assert paths[2].stat().st_size < 2000
    assert [item.document for item in load_roster_directory(tmp_path)] == [item.document for item in rosters]
    save_roster(load_roster(paths[2]), tmp_path / "whole.json")
    assert load_roster(tmp_path / "whole.json").document == rosters[2].document
    save_roster(amend(FIRST, expelled=["m09"]), paths[1])
    with pytest.raises(InvalidInputError, match=r"roster-000003\.json: no quorum"):
        load_roster(paths[2])
    paths[1].unlink()
    with pytest.raises(InvalidInputError, match=r"holds only changes, and needs roster-000002\.json"):
        load_roster(paths[2])


def test_min_data_age_days_is_described_and_encoded_only_if_set():
    second = amend(FIRST, policy={"max_volume": "7"})
    third = amend(second, policy={"min_data_age_days": "90"})
    assert [b"min_data_age" in msgspec.json.encode(item.policy) for item in (second, third)] == [False, True]
    assert describe_changes(second, third.draft) == ["set min_data_age_days to 90"]


def test_the_latest_version_needs_only_the_files_since_the_last_whole_one(tmp_path, monkeypatch):
    monkeypatch.setattr(roster_directory, "WHOLE_FILE_INTERVAL", 3)
    install_roster(tmp_path, roster := FIRST)
    for record in LIGHT[:4]:
        install_roster(tmp_path, roster := amend(roster, added=[record]))
    save_roster(FIRST, tmp_path / "roster-copy.json")
    get_roster_path(tmp_path, 2).write_text("damaged")
    assert load_latest_roster(tmp_path).roster_id == roster.roster_id
    get_roster_path(tmp_path, 4).unlink()
    with pytest.raises(InvalidInputError, match="needs roster-000004"):
        load_latest_roster(tmp_path)
