"""The proposer can withdraw an activation that has not applied. A crash simulates a downgrade."""

from functools import partial

from peermean.errors import ConflictError
from peermean.protocol.proposals.frames import Verdict
from tests.open_bugs.support import describe_error, parametrize_trigger, require_condition
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_protocol_activation import ACTIVATION, propose_settings


@parametrize_trigger("is_approved", False, True, "an approved activation cannot be withdrawn")
def test_withdrawn_activation_does_not_apply_with_a_bare_quorum(is_approved):
    """10 of 12 approve, and 4 of them stop. With `is_approved`, member 10 approves before the withdrawal."""
    network = Network()
    for member in (10, 11):
        network.crash(member)
    tally = propose_settings(network, ACTIVATION)
    network.run_for(5)
    for member in range(6, 10):
        network.crash(member)
    if is_approved:
        network.restart(10)
    network.run_for(30)
    require_condition((tally.certificate is not None) == is_approved, f"is_approved is not {is_approved}")
    require_condition(network.get_roster().version == 1, "the activation applied without a quorum")
    withdraw = partial(network.get_member(0).current_engine.proposals.give_verdict, tally, Verdict.VETO)
    describe_error(ConflictError, network.run_on_member, 0, withdraw)
    network.run_for(1)
    for member in (6, 7) if is_approved else (6, 7, 10):
        network.restart(member)
    network.run_for(60)
    assert network.get_roster().protocol.version == 6
