"""A maximal coalition attacks the prekeys, the tunnels or a roster amendment."""

import pytest

from peermean.testing.cheaters import ATTACK_COUNTER, get_engine_class, trials
from peermean.testing.placement import place_cheaters
from tests.cheaters.evidence import assert_attack, create_trial, run_checked_sessions
from tests.protocol.amendments.support import MEMBER_COUNT, MEMBERS, NEW_POLICY, Network


def test_false_prekeys_cost_only_their_holders_shares():
    trial = create_trial("false-prekeys")
    for _ in range(2):
        assert_attack(trial, "false-prekeys", run_checked_sessions(trial))
    bundles = trial.get_engine(0).chain.pipeline.entry.context.prekey_directory.bundles
    assert {holder for holder, item in bundles.items() if item.generation > 2**50} == trial.strategies.keys()
    assert not trial.count_observations()


@pytest.mark.parametrize("member_count", [12, 20])
def test_false_relays_only_delay_outbound_only_members(member_count):
    trial = create_trial("false-relay", member_count, outbound_only_share=0.25)
    assert_attack(trial, "false-relay", run_checked_sessions(trial))
    assert trial.count_honest_events("protocol_violations")


@pytest.mark.parametrize("seed", range(2))
def test_false_approvals_and_seeds_do_not_stop_an_amendment(seed):
    cheaters = place_cheaters(trials.get_roster(MEMBER_COUNT).neighbors, None, seed)
    network = Network(seed=seed, member_classes=dict.fromkeys(cheaters, get_engine_class("false-amendments")))
    network.submit_inputs(session_id := network.announce_session("1"))
    roster = network.amend_roster(policy=NEW_POLICY)
    assert {network.get_roster(member).roster_id for member in MEMBERS} == {roster.roster_id}
    assert network.sum_counter(ATTACK_COUNTER)
    assert network.sum_counter("protocol_violations")
    assert network.finish_session(session_id) == MEMBERS
