"""The chain of the sharded engine (journal/sharded-sweep.md)."""

from msgspec.structs import replace

from peermean.protocol.core.frames import AnnouncementReply, encode
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.statistics.spec import encode_spec
from peermean.testing.sharded_network import ShardedNetwork
from tests.open_bugs.support import parametrize_trigger, require_condition

MEMBERS = list(range(9))


def finish_session(network, session_id):
    network.close_session(session_id)
    network.simulation.wait_until_final(session_id, MEMBERS)
    return network.simulation.get_result(0, session_id)


@parametrize_trigger(
    "is_repeat_closed_first", False, True, "only the input of the later manifest can allow a repeat"
)
def test_allowed_repeat_does_not_displace_the_first_input(is_repeat_closed_first):
    network = ShardedNetwork(len(MEMBERS), seed=1)
    first_id = network.open_session(period="may")
    repeat_id = network.announce_session(period="may")
    network.commit_inputs(repeat_id, MEMBERS, allow_repeat=True)
    if is_repeat_closed_first:
        finish_session(network, repeat_id)
    network.close_session(first_id)
    network.simulation.wait_until_final(first_id, MEMBERS)
    assert network.get_status(0, first_id).reason is None


@parametrize_trigger("is_announced_early", False, True, "the admission fixes a session's history")
def test_session_has_the_bands_of_a_result_that_precedes_its_inputs(is_announced_early):
    network = ShardedNetwork(len(MEMBERS), seed=1)
    first_id = network.open_session(mode="protected")
    if not is_announced_early:
        finish_session(network, first_id)
    second_id = network.announce_session(market=network.markets[first_id].advance_period(), mode="protected")
    network.simulation.run_for(1.0)
    finish_session(network, first_id)
    network.simulation.run_for(10.0)
    network.commit_inputs(second_id, MEMBERS)
    assert finish_session(network, second_id).history_session == first_id


@parametrize_trigger("fork_count", 2, 3, "a voter cannot tell that a fork beyond the limit counted nobody")
def test_forks_of_another_organizer_do_not_block_a_period(fork_count, monkeypatch):
    """Each member records two forks, and gets the third because most of its neighbors list it."""
    monkeypatch.setattr("peermean.protocol.sessions.registry.MAX_FORKED_SESSIONS", 4)
    network, cheater, forks = ShardedNetwork(len(MEMBERS), seed=1, organizer_count=2), 1, []
    simulation, session_id = network.simulation, network.open_session(period="may")
    encoded_spec = encode_spec(replace(network.history.sessions[session_id].spec, period="May"))
    for sequence in range(fork_count):
        consumed_id = network.announce_session(organizer=cheater)
        network.client.cancel_session(consumed_id)
        simulation.wait_until_final(consumed_id, MEMBERS)
        fork = sign_announcement(network.roster, simulation.identities[cheater], sequence, encoded_spec)
        forks.append(encode(fork))
    for index, member in enumerate(network.roster.neighbors[cheater]):
        for offset in range(2):
            reply = AnnouncementReply((forks[(index + offset) % fork_count],))
            simulation.transmit(cheater, member, encode(reply))
    simulation.run_for(20.0)
    require_condition(network.get_engine(0).lifecycle.registry.forked_ids, "member 0 has no fork")
    network.close_session(session_id)
    simulation.run_for(150.0)
    assert network.get_status(0, session_id).status == "done"
