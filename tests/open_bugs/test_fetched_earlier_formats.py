"""A member signs no confirmation while it has a result from `fetch-earlier`, and adopts no frozen format."""

from peermean.protocol.engine import lifecycle
from peermean.protocol.lineage.lineage import Lineage
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.amendments.test_awaited_signers import MEMBER, OTHERS, open_session, replace_key
from tests.protocol.amendments.test_joint_restores import create_backups, restore_backups


@parametrize_trigger("is_frozen", False, True, "the engine neither adopts that result nor signs")
def test_session_ends_if_only_a_fetched_copy_has_its_result(monkeypatch, is_frozen):
    """No released fixture has both a result and earlier backups, so the format check is replaced."""
    network, session_id = open_session()
    backups = create_backups(network, OTHERS)
    network.finish_session(session_id)
    outcome = network.get_member(0).get_owner(session_id).get_outcome(session_id)
    replace_key(network, MEMBER)
    network.run_for(30)
    restore_backups(network, backups)
    initialize_lineage = Lineage.__init__

    def initialize_with_result(lineage, identity, *arguments):
        initialize_lineage(lineage, identity, *arguments)
        if identity.name == network.get_name(MEMBER):
            lineage.read_earlier_result = {bytes.fromhex(session_id): outcome}.get

    monkeypatch.setattr(Lineage, "__init__", initialize_with_result)
    monkeypatch.setattr(lifecycle, "is_frozen_outcome", lambda data: is_frozen and data == outcome)
    network.restart(MEMBER)
    network.run_for(120)
    assert network.get_member(0).get_owner(session_id).get_status(session_id).status == "done"
