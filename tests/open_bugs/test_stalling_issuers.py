"""An issuer that answers probes and withholds its evidence looks like one with several uploads."""

from functools import partial

from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.protocol.entry import frames
from peermean.protocol.register.attempts import WriteResult
from peermean.testing.entry_network import EntryNetwork
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.entry.support import OWNER, drop_type, list_issuers
from tests.protocol.entry.test_stopped_issuers import open_sessions


@parametrize_trigger("receipt_seconds", 1.5, 2.5, "each gets up to five times as long as the owner's sharing")
def test_two_stalling_issuers_delay_a_loaded_owner_by_less_than_a_call(receipt_seconds):
    network = EntryNetwork(9, lane_count=2000)
    simulation, session_ids = network.simulation, open_sessions(network, 16)
    for issuer in list_issuers(network)[:2]:
        drop_type(network, issuer, frames.Certify)
    distributions = network.get_component(OWNER).distributions
    call_later = network.get_component(OWNER).services.host.call_later
    distributions.handle_receipt = lambda *arguments, handle=distributions.handle_receipt: call_later(
        receipt_seconds, partial(handle, *arguments)
    )
    started_at_seconds = simulation.now_seconds
    requests = [network.submit_input(OWNER, session_id) for session_id in session_ids]
    require_condition(set(network.wait_for_results(requests)) == {WriteResult.COMMITTED}, "a call failed")
    assert simulation.now_seconds - started_at_seconds < INPUT_CALL_SECONDS
