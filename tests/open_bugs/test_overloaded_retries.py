"""Retries of unchanged files discard work, so a burst that outlasts its calls takes longer than it must."""

from collections import Counter

from peermean.protocol.entry.input_dealing import InputDealing
from peermean.protocol.entry.submitter import Submitter
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.session_series import create_slow_processors
from tests.open_bugs.support import MEMBER, parametrize_trigger, require_condition

MEMBER_COUNT = 9
SESSION_COUNT = 4
RETRY_DELAY_SECONDS = 2
MAX_CALL_COUNT = 8


def announce_sessions(network, session_count):
    markets = [generate_market(MEMBER_COUNT, 4, seed, dense=True) for seed in range(session_count)]
    session_ids = [network.announce_session(market=market, topic=str(market.seed)) for market in markets]
    network.simulation.run_for(30)
    return session_ids


def count_sharings(monkeypatch):
    """Return a counter of the input sharings that are dealt from now on, by owner and session ID."""
    sharing_counts, share_input = Counter(), InputDealing.share_input

    def record_sharing(dealing, *arguments):
        sharing_counts.update((dealing.scope.owner, key) for key in dealing.scope.session_ids)
        share_input(dealing, *arguments)

    monkeypatch.setattr(InputDealing, "share_input", record_sharing)
    return sharing_counts


@parametrize_trigger(
    "last_upload_delay_seconds", 0, 12, "a suspended dealing ends once another call has waited for 10 s"
)
def test_retries_on_slow_processors_share_each_input_once(monkeypatch, last_upload_delay_seconds):
    """As in `benchmarks.fault_load`, the clients retry when all their calls have ended."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1, resources=create_slow_processors(0.03))
    simulation, session_ids = network.simulation, announce_sessions(network, SESSION_COUNT)
    for node in simulation.nodes:
        node.machine.cost_factor = 0.4 / 0.03
    sharing_counts, remaining_counts = count_sharings(monkeypatch), []
    requests = [(member, session_id) for session_id in session_ids for member in network.members]
    while requests and len(remaining_counts) < MAX_CALL_COUNT:
        calls = {item: network.submit_input(*item) for item in requests if item[1] != session_ids[-1]}
        if last_upload_delay_seconds:
            simulation.run_for(last_upload_delay_seconds)
        calls |= {item: network.submit_input(*item) for item in requests if item not in calls}
        simulation.run_until(lambda calls=calls: all(call.has_ended for call in calls.values()), 300)
        requests = [item for item in requests if not calls[item].is_acknowledged]
        remaining_counts.append(len(requests))
        simulation.run_for(RETRY_DELAY_SECONDS)
    require_condition(remaining_counts[0] and not requests, f"remaining_counts is {remaining_counts}")
    require_condition(not network.find_violations(), "the history has violations")
    assert set(sharing_counts.values()) == {1}


@parametrize_trigger("has_offer", True, False, "only an attempt whose shares have left outlasts its call")
def test_retry_continues_the_attempt_of_a_call_that_timed_out(monkeypatch, has_offer):
    """If reading a burst's files takes most of a call, each attempt ends before its mask offer."""
    handle_offer, offer_count = Submitter.handle_offer, 0

    def end_call_at_first_offer(submitter, *arguments):
        nonlocal offer_count
        offer_count += 1
        if has_offer or offer_count > 1:
            handle_offer(submitter, *arguments)
        if offer_count == 1:
            engine.chain.inputs.end_call(bytes.fromhex(session_id))

    monkeypatch.setattr(Submitter, "handle_offer", end_call_at_first_offer)
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    (session_id,), engine = announce_sessions(network, 1), network.get_engine(MEMBER)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.run_for(RETRY_DELAY_SECONDS)
    require_condition(call.has_ended and not call.is_acknowledged, "the first call did not time out")
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id))
    assert engine.counters["entry_attempts"] == 1
