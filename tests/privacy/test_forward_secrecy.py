"""Recorded TLS plaintext reveals no seed and no role to whoever gets every key file later."""

from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import pytest

from peermean.protocol.core.frames import decode_frame
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.instance.ephemeral_keys import MAX_KEYS_PER_PEER, KeyOffer
from peermean.protocol.phases.contribution.encryption import (
    KEYS_PURPOSE,
    SEEDS_PURPOSE,
    decrypt_backup,
    decrypt_payload,
)
from peermean.protocol.phases.contribution.messages import (
    BackupReply,
    Dealing,
    GuestMessage,
    MaskOffer,
    RoleBackup,
)
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.test_progress import wait_until_decided
from tests.privacy import recording
from tests.privacy.recording import call_on_first_message, decode_session_message

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 40
MEMBER = 5
SECRET_KINDS = {"MaskOffer", "Dealing", "RoleBackup", "BackupReply", "guest MaskOffer", "guest Dealing"}


def decrypt_secret(simulation, source, destination, data):
    """Return the kind of the frame's secret and whether long-term keys decrypt it, or None without one."""
    message, prefix, sender, receiver = decode_session_message(data), "", source, destination
    if isinstance(message, GuestMessage):
        guest_id, message, prefix = message.guest_id, decode_message(message.body), "guest "
        sender, receiver = (guest_id, destination) if isinstance(message, Dealing) else (source, guest_id)
    backups = (message,) if isinstance(message, RoleBackup) else getattr(message, "backups", ())
    if not (isinstance(message, MaskOffer | Dealing) or backups):
        return None
    context = SimpleNamespace(
        roster=simulation.roster,
        identity=simulation.identities[source if isinstance(message, RoleBackup) else destination],
        own_index=receiver,
        instance_id=decode_frame(data).instance_id,
    )
    plaintext = None
    with suppress(ProtocolViolationError):
        if isinstance(message, RoleBackup | BackupReply):
            plaintext = decrypt_backup(context, backups[0].dealing_digest, backups[0].encrypted_role)
        elif isinstance(message, MaskOffer):
            plaintext = decrypt_payload(context, SEEDS_PURPOSE, sender, message.encrypted_seeds)
        else:
            plaintext = decrypt_payload(context, KEYS_PURPOSE, sender, message.encrypted_keys)
    return prefix + type(message).__name__, plaintext is not None


@pytest.mark.parametrize("has_ephemeral_keys", [False, True])
def test_long_term_keys_decrypt_no_recorded_secret(has_ephemeral_keys):
    """The session has a guest, and a holder that restores its roles. The control also gets the other keys."""
    simulation, counts = Simulation(MEMBER_COUNT, seed=1), Counter()

    def record_frame(source, destination, data):
        if has_ephemeral_keys:
            data = recording.remove_ephemeral_layer(simulation, source, destination, data)
        counts[data and decrypt_secret(simulation, source, destination, data)] += 1

    session = FreightSession(simulation, dense=True)
    *_, holder = neighbors = simulation.roster.neighbors[MEMBER]
    for neighbor in neighbors[-5:-1]:
        simulation.crash(neighbor)
    simulation.run_for(10)
    simulation.frame_listeners.append(record_frame)
    session.close()
    wait_until_decided(simulation)
    simulation.run_until(lambda: any(key and key[0] == "guest Dealing" for key in counts), 30, 0.001)
    head_number = simulation.nodes[holder].engine.chain.head.number
    simulation.run_until(lambda: simulation.nodes[holder].engine.chain.head.number > head_number, 30, 0.0005)
    stop_dropping = simulation.drop_frames(lambda _, __, data: is_vote(data))
    simulation.crash(holder)
    simulation.nodes[holder].disk = {}
    simulation.restart(holder)
    simulation.run_for(10)
    stop_dropping()
    session.wait_for_result(simulation.list_live_members())
    assert set(filter(None, counts)) == {(kind, has_ephemeral_keys) for kind in SECRET_KINDS}


def is_vote(data):
    return type(decode_session_message(data)).__name__ == "Vote"


@pytest.mark.parametrize("message_type", [MaskOffer, Dealing, RoleBackup])
def test_receiver_that_restarts_gets_the_secrets_again_and_accuses_nobody(message_type):

    simulation = Simulation(12, seed=1)
    session = FreightSession(simulation, dense=True)
    *_, holder = neighbors = simulation.roster.neighbors[MEMBER]
    for neighbor in [item for item in neighbors[:-1] if item not in simulation.roster.neighbors[holder]][:2]:
        simulation.crash(neighbor)
    restarts = []

    def restart_holder(_):
        restarts.append(simulation.call_later(0, lambda: simulation.restart(holder)))

    call_on_first_message(simulation, message_type, restart_holder, MEMBER)
    session.close()
    members = simulation.list_live_members()
    counted = session.list_counted(session.wait_for_result(members))
    assert restarts
    assert set(members) - {holder} <= set(counted)
    assert not any(
        simulation.nodes[member].engine.owner.get_status(session.id).observations for member in members
    )


def test_stream_of_new_keys_causes_few_resends():
    simulation = Simulation(12, seed=1)
    session = FreightSession(simulation, dense=True)
    for member in range(7, 12):
        simulation.pause(member)
    session.close()
    simulation.run_for(5)
    peer = next(item for item in simulation.roster.neighbors[MEMBER] if item < 7)
    (instance,) = simulation.nodes[MEMBER].engine.chain.list_instances()
    context, messages = instance.context, []
    context.send(peer, MaskOffer(b"marked", b"seeds"))
    simulation.frame_listeners.append(lambda _, __, data: messages.append(decode_session_message(data)))
    for number in range(100):
        context.ephemeral_keys.handle_offer(peer, KeyOffer(bytes([9 + number]) + bytes(31)))
    context.outbox.rewind(peer)
    context.outbox.flush(peer)
    assert sum(getattr(item, "issuer_commitment", b"") == b"marked" for item in messages) == MAX_KEYS_PER_PEER
    for public_key in (b"", bytes(32)):
        with pytest.raises(ProtocolViolationError, match="invalid ephemeral key"):
            context.ephemeral_keys.handle_offer(11, KeyOffer(public_key))
