"""A member can block a pending addition or key replacement, by rotating to one of its public keys."""

from msgspec.structs import replace

from peermean.membership.identity import Identity
from peermean.membership.proposals import Authority
from peermean.protocol.proposals.tally import Tally
from tests.membership.test_amendments import FIRST, REQUESTS, decide, propose
from tests.open_bugs.support import parametrize_trigger, require_condition


@parametrize_trigger("is_copied", False, True, "nothing proves that a member owns its exchange_key")
def test_rotation_blocks_no_addition(is_copied):
    addition, identity = propose(FIRST, added=[REQUESTS["m40"]]), Identity.from_seed("m07", b"n" * 32)
    record = identity.describe_member(REQUESTS["m07"].address)
    if is_copied:
        record = replace(record, exchange_key=REQUESTS["m40"].exchange_key)
        record = replace(record, signature=identity.sign(record.compute_statement()))
    rotation = propose(FIRST, "m07", updated=[record])
    require_condition(rotation.authority is Authority.OWN_KEY, "the rotation needs approvals")
    assert Tally(decide(FIRST, rotation), addition).review_proposal()[1] is None
