"""A cheating coordinator counts an expelled member, and a cheating dealer lowers the tolerated absence."""

from msgspec.structs import replace

from peermean.protocol.chain.values import RosterItems
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.entry.input_dealing import InputDealing
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import NEW_POLICY, Network
from tests.protocol.amendments.test_coordinators import get_rules, stop_chains  # noqa: F401
from tests.protocol.entry.test_cheaters import create_split_dealer

DEALER = 1


@parametrize_trigger(
    "delay_seconds", MAX_LAG_SECONDS, 0, "voters insist on a later chain's expulsion after 5 s"
)
def test_voter_rejects_a_manifest_that_counts_an_expelled_member(stop_chains, delay_seconds):  # noqa: F811
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    network.amend_roster(policy=NEW_POLICY)
    network.amend_roster(expelled=[network.get_name(11)])
    stop_chains()
    network.close_session(session_id)
    network.run_for(1 + delay_seconds)
    agenda = get_rules(network, member=0).build_agenda([bytes.fromhex(session_id)])
    assert get_rules(network).derive_value(0, replace(agenda, roster_items=RosterItems())) is None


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
