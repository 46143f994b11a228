"""Each attack fails against the product, and succeeds once its defense is removed."""

import sys
from functools import partial

import pytest

from peermean.crypto.field import encode_vector
from peermean.crypto.sharing.commitment import Role, SharingContext
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.summation.frames import Key, Kind, Subscription, SummationUpdate
from peermean.protocol.summation.session_sum import SessionSum
from peermean.testing.simulator import create_members
from tests.privacy.equations import find_functions
from tests.privacy.recording import Observer, Recording, observe_calls
from tests.privacy.support import (
    VICTIM,
    capture_shard,
    find_cost_position,
    is_withheld_sum_revealed,
    place_coalition,
)

REQUESTED_STAGE = 6


def subscribe_to_shares(recording, cheater, session):
    """Ask every holder for its share of each shard's sum, and of each stage of the lane masks."""
    node = recording.simulation.nodes[cheater]
    for shard_index, shard in enumerate(recording.assignment.shards):
        keys = [Key(Kind.SUM_SHARE, block=shard_index)]
        if shard is recording.assignment.lane_mask_shard:
            keys += [Key(Kind.MASK_SHARE, stage) for stage in range(REQUESTED_STAGE + 1)]
        update = SummationUpdate(0, True, [Subscription(session.key, key, True) for key in keys], [])
        node.execute(node.host, partial(node.engine.services.multicast_frame, shard.share_indexes, update))


@pytest.mark.parametrize("is_control", [False, True])
def test_one_stream_for_two_indexes(monkeypatch, is_control):
    """One cheater suffices: it issues the mask, and requests the offsets as a verifier."""
    if is_control:
        derive_seeds = SharingContext.derive_stream_seeds
        monkeypatch.setattr(
            SharingContext, "derive_stream_seeds", lambda self, _, secret: derive_seeds(self, 0, secret)
        )
    recording = Recording(monkeypatch, 9)
    session = recording.open_session(dense=True)
    observer = Observer(recording, recording.assignment.placements[VICTIM].issuers[:1])
    functions = find_functions(observer, session, find_cost_position(recording, session))
    assert any({key.member for key in form} == {VICTIM} for form, _ in functions) == is_control
    assert bool(functions) == is_control


@pytest.mark.parametrize("is_control", [False, True])
def test_positions_taken_from_a_request(monkeypatch, is_control):
    def serve_requested_stage(_, summation, shares):
        if (
            is_control
            and Key(Kind.MASK_SHARE, REQUESTED_STAGE) in summation._publisher.list_subscribed_keys()
        ):
            parts = {index: encode_vector(share) for index, share in shares.items()}
            summation._publisher.publish_shares(Key(Kind.MASK_SHARE, REQUESTED_STAGE), parts)

    observe_calls(monkeypatch, SessionSum, "set_mask_shares", serve_requested_stage)
    recording = Recording(monkeypatch, 12)
    session, coalition = recording.open_session(lane_count=24, market_seed=0), place_coalition(recording)
    subscribe_to_shares(recording, min(coalition), session)
    recording.finish_session(session)
    assert is_withheld_sum_revealed(Observer(recording, coalition), session) == is_control


@pytest.mark.parametrize("is_control", [False, True])
def test_opening_before_the_manifest_is_final(monkeypatch, is_control):
    """All snapshots are certified, but nobody votes. A cancellation could still replace the manifest."""
    recording = Recording(monkeypatch, 12)
    session, coalition = recording.open_session(dense=True), place_coalition(recording)
    monkeypatch.setattr(AgendaAgreement, "validate_value", lambda *_: None)

    def open_certified_snapshots(_, certificate, chain):
        if is_control and chain.pool.is_complete(session.key):
            certificates = sorted(
                chain.pool.list_certificates([session.key]), key=lambda item: item.shard_index
            )
            manifest = chain.sessions.find_session(session.key), tuple(certificates), frozenset()
            chain.pipeline.start_summation(chain.head.number, [manifest])

    for member in recording.members:
        chain = recording.simulation.nodes[member].engine.chain
        observe_calls(
            monkeypatch, chain.pool, "_on_certificate", partial(open_certified_snapshots, chain=chain)
        )
    subscribe_to_shares(recording, min(coalition), session)
    session.close()
    recording.simulation.run_for(2)
    assert all(node.engine.chain.pool.is_complete(session.key) for node in recording.simulation.nodes)
    functions = find_functions(
        Observer(recording, coalition), session, find_cost_position(recording, session)
    )
    assert bool(functions) == is_control


@pytest.mark.parametrize("is_control", [False, True])
def test_organizer_that_picks_the_lane_mask_shard(monkeypatch, is_control):
    """Beyond the bound, it holds 17 indexes of another shard. The control lets it choose that one."""
    shards, chosen_index = create_members(40, 8, 0)[1].shard_assignment.shards, LANE_MASK_SHARD_INDEX + 1
    coalition = {0, *capture_shard(shards[chosen_index], range(40))}
    assert shards[LANE_MASK_SHARD_INDEX].count_share_indexes(coalition) <= PRIVACY_THRESHOLD
    for name, module in list(sys.modules.items()):
        if is_control and name.startswith("peermean.") and hasattr(module, "LANE_MASK_SHARD_INDEX"):
            monkeypatch.setattr(module, "LANE_MASK_SHARD_INDEX", chosen_index)
    recording = Recording(monkeypatch, 40)
    session = recording.open_session(lane_count=24, market_seed=0)
    recording.finish_session(session)
    assert is_withheld_sum_revealed(Observer(recording, coalition), session) == is_control


def test_issuers_and_shards_do_not_rotate(monkeypatch):
    """The control takes the next issuer in each session, which gives the cheaters further members' masks."""
    recording = Recording(monkeypatch, 12)
    coalition, placements = place_coalition(recording), recording.assignment.placements
    for _ in range(3):
        recording.open_session(dense=True)
    dealings = [item for item in recording.dealings if item.context.role is Role.MASK]
    assert len({(item.owner, item.dealer_index, item.context.shard) for item in dealings}) == len(placements)
    exposed = {item.owner for item in dealings if item.dealer_index in coalition}
    assert exposed < {
        member for member, item in enumerate(placements) if coalition.intersection(item.issuers[:3])
    }
