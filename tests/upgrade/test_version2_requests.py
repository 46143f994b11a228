"""A cancellation and the recent submissions that release 0.2.0 stored keep their effect."""

import msgspec
import pytest
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.frozen.interrupted.cancellations import Version2Close
from peermean.protocol.chain.refusals import CANCELLATION_REASON
from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.sessions.announcement import convert_cancellation, verify_close
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from peermean.testing.simulator import Simulation, create_members
from tests.cheaters import test_organizer_attacks as attacks
from tests.upgrade.support import create_stored_session, stop_for_upgrade
from tests.upgrade.test_interrupted_sessions import wait_for_reasons

MEMBERS = range(9)


def sign_version2_close(identity, session_id, is_cancellation=True):
    unsigned = (9, session_id, 0, b"", False, b"", is_cancellation)
    signature = identity.sign(compute_digest("close", unsigned))
    return msgspec.convert((*unsigned[:5], signature, is_cancellation), Version2Close)


def test_cancellation_that_one_member_holds_refuses_the_session_without_its_organizer():
    simulation = Simulation(len(MEMBERS), seed=1, protocol_version=6)
    session = create_stored_session(simulation, closes_at=UNIX_EPOCH_SECONDS + 30)
    stop_for_upgrade(simulation)
    disk, key = simulation.nodes[3].disk, f"unfinished/{session.id}"
    cancellation = sign_version2_close(simulation.identities[0], bytes.fromhex(session.id))
    disk[key] = encode(msgspec.msgpack.decode(disk[key]) | {"cancellation": cancellation})
    for member in MEMBERS[1:]:
        simulation.restart(member)
    assert wait_for_reasons(session, MEMBERS[1:]) == {CANCELLATION_REASON}


def test_only_the_organizers_cancellation_of_that_session_is_converted():
    (identities, roster), session_id = create_members(len(MEMBERS), 8, 0), bytes(32)
    valid = convert_cancellation(session_id, encode(sign_version2_close(identities[0], session_id)))
    verify_close(roster, 0, valid)
    for close in (
        convert_cancellation(session_id, encode(sign_version2_close(identities[1], session_id))),
        convert_cancellation(
            session_id, encode(sign_version2_close(identities[0], session_id, is_cancellation=False))
        ),
        replace(valid, session_id=b"\1" * 32),
        replace(valid, is_cancellation=False),
        replace(valid, signature=valid.signature + bytes(300)),
    ):
        with pytest.raises(ProtocolViolationError, match="not signed by the organizer"):
            verify_close(roster, 0, close)
    with pytest.raises(ProtocolViolationError, match="denial is not signed by the expected"):
        verify_close(roster, 0, replace(valid, denial=b"\1"))


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_recent_submission_counts_for_min_period_hours_unless_it_was_withdrawn(monkeypatch, is_withdrawn):
    members = attacks.create_members_with_policy(min_period_hours=144)
    monkeypatch.setattr("peermean.testing.simulator.create_members", lambda *_: members)
    simulation = Simulation(attacks.MEMBER_COUNT, seed=1, protocol_version=6)
    node, session_id = simulation.nodes[attacks.VICTIM], attacks.submit_file(simulation, attacks.PROTECTED)
    if is_withdrawn:
        node.execute(node.host, lambda: node.engine.owner.withdraw_input(session_id))
    simulation.run_for(1)
    simulation.crash(node.index)
    node.disk = {key: value for key, value in node.disk.items() if not key.startswith("lock/recent/")}
    node.disk[f"lock/recent/{session_id}"] = encode(("van", UNIX_EPOCH_SECONDS, UNIX_EPOCH_SECONDS, ""))
    node.disk["chain-started"] = b"1"
    simulation.restart(node.index)
    document = attacks.PROTECTED | {"period": "2027-02"}
    if is_withdrawn:
        attacks.submit_file(simulation, document, attacks.OTHER_COSTS)
    else:
        with pytest.raises(ConflictError, match="min_period_hours"):
            attacks.submit_file(simulation, document, attacks.OTHER_COSTS)
