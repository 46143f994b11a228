"""A member's request is overridden or voided without a notice."""

from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_joint_restores import collect_answers, create_backups, restore_backups

MEMBER = 3


@parametrize_trigger("is_file_copy", False, True, "a file copy has no mark, and no witness exposes it")
def test_member_learns_that_a_joint_restore_has_voided_its_input(is_file_copy):
    network = Network()
    session_id = network.announce_session("January")
    backups = create_backups(network, MEMBERS)
    if is_file_copy:
        backups[MEMBER] = dict(network.nodes[MEMBER].disk)
    network.submit_inputs(session_id)
    restore_backups(network, backups)
    network.run_for(60)
    require_condition(
        {status for status, _ in collect_answers(network, session_id)} == {"refused"}, "not refused"
    )
    record = network.get_member(MEMBER).engines[0].lifecycle.registry.get_record(bytes.fromhex(session_id))
    assert record.may_have_lost_input
