"""Forgeries that only guests and ring masks make possible."""

import msgspec
import pytest

from peermean.protocol.core.dealers import get_vertex
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import ROLE_BLOCKS, derive_block_keys
from peermean.protocol.dealing.records import HeldRole, OwnStart
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, encrypt_payload
from peermean.protocol.phases.contribution.messages import Dealing, GuestMessage
from tests.protocol.absence_support import ROSTER, create_session
from tests.protocol.contribution_harness import Network
from tests.protocol.test_absence import GUEST, get_guest_id, get_instance


def test_parent_takes_no_role_from_its_guest():
    session = create_session()
    simulation = session.simulation
    session.close()
    simulation.run_for(0.03)
    guest_id, dealer = get_guest_id(simulation), get_instance(simulation, GUEST).contribution.guests.dealer
    parent = get_vertex(ROSTER, guest_id)
    instance = get_instance(simulation, parent)
    records = instance.contribution.records
    simulation.run_until(lambda: dealer.records.load_dealing(guest_id), step_seconds=0.001)
    block_keys = derive_block_keys(dealer.records.load_record(guest_id, OwnStart).master_seed)
    keys = b"".join(block_keys[block] for block in ROLE_BLOCKS[0])
    header = dealer.records.load_dealing(guest_id).header
    grant = Dealing(header, 0, encrypt_payload(dealer.context, KEYS_PURPOSE, parent, keys), b"", b"")
    with pytest.raises(ProtocolViolationError, match="takes part"):
        instance.dispatch(GUEST, GuestMessage(guest_id, msgspec.msgpack.encode(grant)))
    assert records.load_record(guest_id, HeldRole) is None


def test_issuer_cannot_reassign_its_masks_after_the_users_challenges():
    """Each order of the users would be one more try at a fingerprint collision, without a new challenge."""
    scheme = Network().members[0].contribution.records.scheme
    commitments = {
        DealingBuilder(scheme, 0, bytes(32), False, extra_users).commit_masks()
        for extra_users in ((100, 101), (101, 100))
    }
    assert len(commitments) == 2
