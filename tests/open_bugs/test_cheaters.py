"""A cheating dealer lowers the tolerated absence."""

from peermean.protocol.entry.input_dealing import InputDealing
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.entry.test_cheaters import create_split_dealer

DEALER = 1


@parametrize_trigger("false_count", 0, 22, "a false share is recovered only from 20 true ones")
def test_cheating_dealer_does_not_lower_the_tolerated_absence(false_count):
    network = CheckedNetwork(120, seed=1)
    shard = network.roster.shard_assignment.get_home_shard(DEALER)
    single_holders = [item for item in shard.holders if len(shard.share_indexes[item]) == 1 and item > DEALER]
    deceived_members = single_holders[len(single_holders) - false_count :]
    false_indexes = [shard.share_indexes[member][0] for member in deceived_members]
    dealing_class = type(
        "CheatingDealing", (InputDealing,), {"dealer_class": create_split_dealer(false_indexes)}
    )
    network.get_engine(DEALER).chain.pipeline.entry.submitter.dealing_class = dealing_class
    session_id = network.open_session(range(5))
    absent_members = single_holders[:23]
    require_condition(set(absent_members).isdisjoint(deceived_members), "too few holders have one index")
    for member in absent_members:
        network.simulation.crash(member)
    network.close_session(session_id)
    network.simulation.run_for(10)
    assert network.get_status(0, session_id).status == "done"
