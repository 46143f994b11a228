"""One test for each finding of journal/security-review.md that changed the product."""

import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.hashing import compute_digest
from peermean.protocol.dealing.items import ITEM_SEEDS_SIZE
from peermean.protocol.manifest import spectrum
from peermean.protocol.phases.contribution.encryption import NONCE_SIZE, SEEDS_PURPOSE
from peermean.protocol.phases.contribution.messages import MaskChallenge, MaskOffer
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.privacy.recording import Recording, call_on_first_message

pytestmark = pytest.mark.dealing_only

MEMBERS = range(16)


def test_verifiers_of_the_privacy_rule_use_start_vectors_that_the_coordinator_cannot_compute(monkeypatch):
    start_vectors = []
    tridiagonalize = spectrum._tridiagonalize

    def record_start_vector(edges, start):
        start_vectors.append(start.tobytes())
        return tridiagonalize(edges, start)

    monkeypatch.setattr(spectrum, "_tridiagonalize", record_start_vector)
    session = FreightSession(Simulation(len(MEMBERS), seed=1))
    session.close()
    assert not session.wait_for_result(MEMBERS).excluded
    # H is the whole graph, so a start vector that depends only on the graph would be the same in every call.
    assert len(set(start_vectors)) > session.simulation.roster.policy.degree


@pytest.mark.parametrize("seed", range(3))
def test_restart_with_a_slow_disk_sends_no_second_offer_and_blames_nobody(seed):
    simulation, member = Simulation(len(MEMBERS), seed), 5
    session = FreightSession(simulation)
    recording = Recording(session)
    simulation.nodes[member].max_commit_seconds = 0.3

    def restart_member():
        simulation.nodes[member].max_commit_seconds = 0.002
        simulation.restart(member)

    call_on_first_message(
        simulation, MaskChallenge, lambda _: simulation.call_later(0.006, restart_member), sender=member
    )
    session.close()
    session.wait_for_result(MEMBERS)
    issuer_commitments = {
        message.issuer_commitment
        for neighbor in simulation.roster.neighbors[member]
        for message in recording.messages[member, neighbor]
        if isinstance(message, MaskOffer)
    }
    assert len(issuer_commitments) == 1
    assert [node.engine.owner.get_status(session.id).observations for node in simulation.nodes] == [[]] * len(
        MEMBERS
    )


def test_payload_key_is_specific_to_the_session_and_the_direction():
    session = FreightSession(Simulation(len(MEMBERS), seed=1))
    recording, roster = Recording(session), session.simulation.roster
    session.close()
    session.wait_for_result(MEMBERS)
    sender, receiver = 0, roster.neighbors[0][0]
    offer = next(
        message for message in recording.messages[sender, receiver] if isinstance(message, MaskOffer)
    )
    shared_key = session.simulation.identities[sender].get_shared_key(roster.members[receiver].exchange_key)

    def decrypt_seed(*key_parts):
        cipher = AESGCM(compute_digest("payload key", shared_key, SEEDS_PURPOSE, *key_parts))
        return cipher.decrypt(offer.encrypted_seeds[:NONCE_SIZE], offer.encrypted_seeds[NONCE_SIZE:], None)

    assert len(decrypt_seed(recording.scheme.instance_id, sender, receiver)) == ITEM_SEEDS_SIZE
    for key_parts in ((recording.scheme.instance_id, receiver, sender), (bytes(32), sender, receiver)):
        with pytest.raises(InvalidTag):
            decrypt_seed(*key_parts)
