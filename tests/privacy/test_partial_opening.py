"""An input stays private when its batch opens another session, and defers that of the input."""

from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import pytest

from peermean.crypto.expansions import add_expansions, subtract_expansions
from peermean.crypto.field import decode_vector
from peermean.protocol.core.frames import Direct, decode_frame
from peermean.protocol.dealing.items import ROLE_BLOCKS, derive_seeds, hash_secret, split_seeds
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, decrypt_payload
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.protocol.phases.opening.messages import ValueShares
from peermean.statistics.layout import build_layout
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import pause_member
from tests.open_bugs.test_compromised_neighbors import MEMBER_COUNT, VICTIM, record_messages

pytestmark = pytest.mark.dealing_only

KEY_COUNT = 3
PAUSE_SECONDS = 6


def run_attack(session, other_sessions):
    """Pause `VICTIM` after its dealing. Return the final manifest, and whether 3 keys reveal its input."""
    simulation = session.simulation
    recorder, messages = InstanceRecorder(simulation), record_messages(simulation)
    opened_seeds, pauses = defaultdict(dict), [partial(pause_member, simulation, VICTIM, PAUSE_SECONDS)]

    def handle_frame(source, destination, data):
        message = isinstance(frame := decode_frame(data), Direct) and decode_message(frame.body)
        if isinstance(message, Dealing) and source == VICTIM and pauses:
            simulation.call_later(0, pauses.pop())
        for dealing in message.dealings if isinstance(message, ValueShares) else ():
            for share in dealing.shares:
                opened_seeds[dealing.dealing_digest, share.item][share.block] = share.seed

    simulation.frame_listeners.append(handle_frame)
    for item in (session, *other_sessions):
        item.close()
    for item in (session, *other_sessions):
        item.wait_for_result(range(MEMBER_COUNT))
    instances = recorder.list_instances(session.id)
    assert len(instances[0].parts) == 1 + len(other_sessions)
    context = instances[0].context
    dealings = {
        holder: message
        for source, holder, message in messages[context.instance_id]
        if source == VICTIM and isinstance(message, Dealing)
    }
    block_keys = {}
    for holder, dealing in list(dealings.items())[:KEY_COUNT]:
        holder_context = SimpleNamespace(
            roster=simulation.roster,
            identity=simulation.identities[holder],
            own_index=holder,
            instance_id=context.instance_id,
        )
        keys = decrypt_payload(holder_context, KEYS_PURPOSE, VICTIM, dealing.encrypted_keys)
        block_keys.update(zip(ROLE_BLOCKS[dealing.role], split_seeds(keys), strict=True))
    masks = [b"".join(seed for _, seed in sorted(seeds.items())) for seeds in opened_seeds.values()]
    masks = {hash_secret(seeds): seeds for seeds in masks}
    commitment, vector = (
        dealing.header.commitment,
        decode_vector(dealing.difference, context.layout.length).copy(),
    )
    for key in block_keys.values():
        add_expansions(vector, b"".join(derive_seeds(key, len(commitment.seed_hashes))))
    for mask in filter(None, commitment.received_masks):
        if mask.seeds_hash in masks:
            subtract_expansions(vector, masks[mask.seeds_hash])
    layout = build_layout(session.spec, MEMBER_COUNT, simulation.roster.policy.contributor_threshold)
    expected = layout.circuit.compute_output(layout.build_witness(session.market.get_submission(VICTIM), b""))
    elements = set(expected[: layout.circuit.blinding_offset].tolist()) - {0, 1}
    assert len(elements) >= 6
    return instances[-1].manifest, elements <= set(vector.tolist())


@pytest.mark.parametrize("other_count", [0, 1])
@pytest.mark.parametrize(
    "fields", [{"grace_seconds": 30}, {"submitters": range(1, VICTIM + 1)}], ids=["deferral", "shortfall"]
)
def test_input_that_is_counted_later_stays_private_from_three_neighbors(fields, other_count):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True, **fields)
    manifest, is_revealed = run_attack(session, [FreightSession(simulation, 1) for _ in range(other_count)])
    assert (manifest.used_masks[VICTIM, :8] == 1).all()
    assert not is_revealed


def test_positive_control_three_neighbors_recover_an_excluded_input():
    manifest, is_revealed = run_attack(FreightSession(Simulation(MEMBER_COUNT, seed=1), dense=True), [])
    assert not manifest.input_mask[VICTIM]
    assert is_revealed
