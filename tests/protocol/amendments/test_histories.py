"""A result of a sealed chain is the history of the next chain's sessions."""

from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network


def test_result_of_a_sealed_chain_is_the_newest_history_as_soon_as_it_is_reported():
    network = Network()
    session_id = network.announce_session("1")
    network.submit_inputs(session_id)
    network.amend_roster(policy=NEW_POLICY)
    member = MEMBERS[-1]
    network.close_session(session_id)
    network.run_until(lambda: network.find_status(member, session_id).is_final, step_seconds=0.002)
    histories = network.get_member(member).current_engine.lifecycle.histories
    assert histories.get_latest_id("freight").hex() == session_id


def test_result_just_before_a_seal_is_the_history_of_the_next_chains_first_session():
    network = Network()
    first_id = network.announce_session("1")
    network.submit_inputs(first_id)
    network.propose_changes(policy=NEW_POLICY)
    network.run_for(0.9)
    network.finish_session(first_id)
    assert network.get_roster().version == 1, "the result must precede the seal"
    network.run_until(lambda: network.get_member(0).latest_roster.version == 2, step_seconds=0.002)
    network.submit_inputs(second_id := network.announce_session("2"))
    network.close_session(second_id)
    assert network.wait_for_result(second_id).history_session == first_id
