"""A member cannot block a pending addition by rotating to one of its public keys."""

import pytest
from msgspec.structs import replace

from peermean.alliance.drafts import _choose_seed_signers
from peermean.membership.identity import Identity
from peermean.membership.proposals import Authority
from peermean.membership.roster import Roster
from peermean.protocol.proposals.tally import Tally
from tests.membership.test_amendments import FIRST, REQUESTS, decide, propose


@pytest.mark.parametrize("fields", [("exchange_key",), ("vote_key", "possession_proof")])
def test_rotation_blocks_no_addition(fields):
    addition, identity = propose(FIRST, added=[REQUESTS["m40"]]), Identity.from_seed("m07", b"n" * 32)
    record = identity.describe_member(REQUESTS["m07"].address)
    record = replace(record, **{field: getattr(REQUESTS["m40"], field) for field in fields})
    record = replace(record, signature=identity.sign(record.compute_statement()))
    rotation = propose(FIRST, "m07", updated=[record])
    assert rotation.authority is Authority.OWN_KEY
    assert Tally(decide(FIRST, rotation), addition).review_proposal()[1] is None


def test_copier_is_no_seed_signer_of_its_own_expulsion():
    copier = _choose_seed_signers(FIRST, FIRST.members)[0]
    owner = next(item for item in FIRST.members if item.name != copier)
    members = [
        replace(item, vote_key=owner.vote_key) if item.name == copier else item for item in FIRST.members
    ]
    previous = Roster(
        replace(FIRST.document, draft=replace(FIRST.draft, members=tuple(members))), FIRST.roster_id
    )
    assert copier not in _choose_seed_signers(previous, [item for item in members if item.name != copier])
