"""Inputs stay private and sums exact when over two neighbors of a member cheat or hand over their keys."""

from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import pytest

from peermean.crypto.expansions import add_expansions, subtract_expansions
from peermean.crypto.field import decode_vector
from peermean.protocol.core.frames import Direct, decode_frame
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS, derive_seeds, split_seeds
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, SEEDS_PURPOSE, decrypt_payload
from peermean.protocol.phases.contribution.messages import Dealing, MaskOffer
from peermean.statistics.layout import build_layout
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import create_members
from tests.open_bugs.support import (
    create_simulation,
    parametrize_trigger,
    pause_member,
    require_condition,
    wait_for_exclusions,
)
from tests.privacy import test_beyond_fault_bound as attack
from tests.privacy.recording import remove_ephemeral_layer

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 64
VICTIM = 5


def recover_input(simulation, instance_id, messages, key_owners, length):
    """Return the victim's input vector in one instance, using only the keys of `key_owners`, or None."""

    def create_context(member):
        identity = simulation.identities[member]
        return SimpleNamespace(
            roster=simulation.roster, identity=identity, own_index=member, instance_id=instance_id
        )

    def decrypt_offer(issuer, offer):
        victim_key = simulation.roster.members[VICTIM].exchange_key
        shared_key = simulation.identities[issuer].get_shared_key(victim_key)
        context = create_context(issuer)
        context.own_index, context.identity = VICTIM, SimpleNamespace(get_shared_key=lambda _: shared_key)
        return decrypt_payload(context, SEEDS_PURPOSE, issuer, offer.encrypted_seeds)

    issuers = simulation.roster.mask_issuers[VICTIM]
    block_keys, mask_seeds, dealing = {}, {}, None
    for source, destination, message in messages:
        if isinstance(message, Dealing) and source == VICTIM and destination in key_owners:
            keys = decrypt_payload(create_context(destination), KEYS_PURPOSE, VICTIM, message.encrypted_keys)
            block_keys.update(zip(ROLE_BLOCKS[message.role], split_seeds(keys), strict=True))
            dealing = message if message.difference else dealing
        elif isinstance(message, MaskOffer) and source in key_owners:
            mask_seeds[source] = decrypt_offer(source, message)
        elif isinstance(message, EntryRequest) and source == VICTIM:
            justifications = zip(issuers, message.mask_justification, strict=True)
            mask_seeds.update((issuer, item) for issuer, item in justifications if isinstance(item, bytes))
    if dealing is None or len(block_keys) < BLOCK_COUNT:
        return None
    commitment, vector = dealing.header.commitment, decode_vector(dealing.difference, length).copy()
    for key in block_keys.values():
        add_expansions(vector, b"".join(derive_seeds(key, len(commitment.seed_hashes))))
    for issuer, mask in zip(issuers, commitment.received_masks, strict=True):
        if mask is not None:
            if issuer not in mask_seeds:
                return None
            subtract_expansions(vector, mask_seeds[issuer])
    return vector


def record_messages(simulation):
    """Return a mapping that gains, per instance, the direct messages from and to `VICTIM`."""
    messages_by_instance = defaultdict(list)

    def record_frame(source, destination, data):
        data = VICTIM in (source, destination) and remove_ephemeral_layer(
            simulation, source, destination, data
        )
        if data and isinstance(frame := decode_frame(data), Direct):
            messages_by_instance[frame.instance_id].append((source, destination, decode_message(frame.body)))

    simulation.frame_listeners.append(record_frame)
    return messages_by_instance


def count_leaks(session, messages_by_instance, key_owners):
    """Return how many instances reveal the victim's input to the long-term keys of `key_owners`."""
    roster = session.simulation.roster
    layout = build_layout(session.spec, roster.member_count, roster.policy.contributor_threshold)
    expected = layout.circuit.compute_output(layout.build_witness(session.market.get_submission(VICTIM), b""))
    require_condition(expected.any() and messages_by_instance, "the victim dealt no input")
    data_length = layout.circuit.blinding_offset
    vectors = (
        recover_input(session.simulation, instance_id, messages, key_owners, layout.length)
        for instance_id, messages in messages_by_instance.items()
    )
    return sum(
        vector is not None and np.array_equal(vector[:data_length], expected[:data_length])
        for vector in vectors
    )


@pytest.mark.parametrize("key_count", [7, 6, 5])
@parametrize_trigger("pause_seconds", 0, 6, "an earlier attempt lacks the mask of the paused neighbor")
def test_counted_member_with_one_uncompromised_neighbor_stays_private(pause_seconds, key_count):
    simulation = create_simulation(MEMBER_COUNT)
    session = FreightSession(simulation, dense=True, grace_seconds=30)
    roster, recorder = simulation.roster, InstanceRecorder(simulation, VICTIM)
    hidden_neighbor = max(roster.neighbors[VICTIM])
    key_owners = set(sorted(roster.neighbors[VICTIM])[:key_count])
    require_condition(key_owners.isdisjoint(roster.neighbors[hidden_neighbor]), "the two share a neighbor")
    messages_by_instance = record_messages(simulation)
    for neighbor in sorted(roster.neighbors[VICTIM])[key_count:]:
        pause_member(simulation, neighbor, pause_seconds)
    session.close()
    require_condition(not wait_for_exclusions(session), "a member is excluded")
    manifest = recorder.list_instances(session.id)[-1].manifest
    mask_index = roster.mask_issuers[VICTIM].index(hidden_neighbor)
    require_condition(manifest.used_masks[VICTIM, mask_index] == 1, "the neighbor's mask is not used")
    assert count_leaks(session, messages_by_instance, key_owners) == 0


@parametrize_trigger("holder_count", 2, 3, "three cheating holders fill every role of one block")
def test_cheating_dealer_cannot_shift_a_sum(holder_count):
    holders = create_members(attack.MEMBER_COUNT, 8, 0)[1].neighbors[attack.DEALER][:holder_count]
    cheaters = dict.fromkeys(holders, attack.create_engine_class(holder_class=attack.UncheckingHolder))
    cheaters[attack.DEALER] = attack.create_engine_class(dealer_class=attack.ShiftingDealer)
    simulation = create_simulation(attack.MEMBER_COUNT, cheaters=cheaters)
    session = FreightSession(simulation, dense=True)
    session.close()
    wait_for_exclusions(session)
    result = simulation.get_result(0, session.id)
    assert result.lanes[0].mean == session.market.compute_expected(session.list_counted(result)).get_mean(0)
