"""Forgeries that only guests and ring masks make possible."""

from functools import partial, partialmethod

import msgspec
import pytest
from msgspec.structs import replace

from peermean.protocol.core.dealers import create_guest_id, is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import ROLE_BLOCKS, derive_block_keys
from peermean.protocol.dealing.records import HeldRole, OwnStart
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, encrypt_payload
from peermean.protocol.phases.contribution.guest_search import GuestSearch
from peermean.protocol.phases.contribution.guests import create_guest_context
from peermean.protocol.phases.contribution.late_bindings import BindingHolder, BindingIssuer
from peermean.protocol.phases.contribution.mask_issuer import MaskIssuer
from peermean.protocol.phases.contribution.messages import Dealing, GuestMessage
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.placement import place_cheaters
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.absence_support import LIVE, ROSTER, create_retry_engine, create_session
from tests.protocol.contribution_harness import Network
from tests.protocol.test_absence import GUEST, get_guest_id, get_instance

pytestmark = pytest.mark.dealing_only


def test_neighbor_takes_no_role_from_a_guest():
    session = create_session()
    simulation = session.simulation
    session.close()
    simulation.run_for(0.03)
    guest_id = get_guest_id(simulation)
    dealer = get_instance(simulation, GUEST).contribution.search.dealers[guest_id]
    neighbor = next(peer for peer in ROSTER.neighbors[GUEST] if peer in LIVE)
    instance = get_instance(simulation, neighbor)
    records = instance.contribution.records
    simulation.run_until(lambda: dealer.records.load_dealing(guest_id), step_seconds=0.001)
    block_keys = derive_block_keys(dealer.records.load_record(guest_id, OwnStart).master_seed)
    keys = b"".join(block_keys[block] for block in ROLE_BLOCKS[0])
    header = dealer.records.load_dealing(guest_id).header
    grant = Dealing(header, 0, encrypt_payload(dealer.context, KEYS_PURPOSE, neighbor, keys), b"", b"")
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


def get_contribution(simulation, member):
    return simulation.nodes[member].engine.chain.list_instances()[-1].contribution


def create_session_with_shared_issuers():
    parent = max(LIVE, key=lambda member: len(set(LIVE).intersection(ROSTER.neighbors[member])))
    guests = [member for member in ROSTER.neighbors[parent] if member in LIVE][:2]
    start = partialmethod(deal_at_every_parent, deals_at_own_vertex=False)
    return create_session(dict.fromkeys(guests, create_retry_engine(start=start)))


def test_guest_learns_the_index_of_its_spare_mask(monkeypatch):
    session, handle_offer, pairs = create_session_with_shared_issuers(), Dealer._handle_offer, []

    def record_offer(dealer, sender, message):
        if is_guest(ROSTER, guest_id := dealer.context.own_index):
            user = get_contribution(session.simulation, sender).dealer.masks.recipients[guest_id]
            pairs.append((message.spare_index, -1 - user))
        handle_offer(dealer, sender, message)

    monkeypatch.setattr(Dealer, "_handle_offer", record_offer)
    session.close()
    session.wait_for_result([0])
    assert any(expected for _, expected in pairs)
    assert [pair for pair in pairs if pair[0] != pair[1]] == []


def deal_at_every_parent(contribution, submissions, deals_at_own_vertex=True):
    if deals_at_own_vertex and contribution._own_index % 2:
        contribution.dealer.start(submissions)
    else:
        contribution.dealer.resume()
    contribution._router.start()
    context = contribution._context
    contribution.search.stop = lambda: None
    for parent in context.neighbors:
        guest_id = create_guest_id(context.roster, context.own_index, parent, b"\1")
        guest_context = create_guest_context(context, guest_id, range(context.roster.member_count))
        contribution.search.dealers[guest_id] = contribution.create_dealer(guest_context)
        contribution.search.dealers[guest_id].start(submissions)


@pytest.mark.parametrize("seed", range(4))
def test_cheaters_that_deal_at_every_parent_are_counted_at_most_once(seed):
    cheaters = sorted(set(place_cheaters(ROSTER.neighbors, None, seed=seed)) - {0})[: 3 + 3 * seed]
    engines = dict.fromkeys(range(64), create_retry_engine())
    engines |= dict.fromkeys(cheaters, create_retry_engine(start=deal_at_every_parent))
    simulation = Simulation(64, seed, cheaters=engines)
    session = FreightSession(simulation, dense=True)
    session.close()
    assert set(session.list_counted(session.wait_for_result([0]))) >= set(range(64)) - set(cheaters)


class ForgingAgreement(ManifestAgreement):
    def create_plan(self, entries, accusations):
        forged = [
            replace(entry, spare_indexes=bytes([2] * 7)) if is_guest(ROSTER, entry.member) else entry
            for entry in entries
        ]
        return super().create_plan(forged, accusations)


def test_coordinator_cannot_change_the_spare_indexes_of_a_guest_with_an_absent_parent(monkeypatch):
    rank_parents = GuestSearch._rank_parents
    monkeypatch.setattr(
        GuestSearch,
        "_rank_parents",
        lambda search: [rank for rank in rank_parents(search) if rank[-1] not in LIVE],
    )
    leader = next(
        filter(LIVE.__contains__, (get_first_leader(ROSTER, "manifest", view) for view in range(9)))
    )
    session = create_session({leader: create_retry_engine({"agreement_class": ForgingAgreement})})
    recorder = InstanceRecorder(session.simulation)
    session.close()
    session.wait_for_result([0], timeout_seconds=60)
    manifest = recorder.list_instances(session.id)[-1].manifest
    assert manifest.guests
    assert manifest.coordinator != leader


def test_spare_mask_with_several_guests_cancels(monkeypatch):
    """Each issuer gives spare mask 0 to every guest, and its holders sign every binding."""
    handle_challenge, handle_receipt = Dealer._handle_challenge, Dealer._handle_binding_receipt

    def assign_spare_mask(issuer, guest_id):
        issuer.recipients[guest_id] = -1
        if issuer._seeds:
            issuer._send_offer(guest_id)

    def bind_guest(dealer, sender, message):
        if not is_guest(ROSTER, sender):
            return handle_challenge(dealer, sender, message)
        certified = dealer.masks._certified_message
        if dealer._is_stopped or message.challenge_seed is None:
            return None
        if certified is None:
            return dealer.context.call_later(0.005, partial(bind_guest, dealer, sender, message))

        def send_binding(_user, binding):
            dealer.context.send(
                sender, replace(certified, excerpt=replace(certified.excerpt, late_binding=binding))
            )

        binder = BindingIssuer(dealer.context, dealer._binder._holding, dealer._binder._roles, send_binding)
        vars(dealer).setdefault("binders", []).append(binder)
        return binder.bind_mask(-1, message.challenge_seed)

    def add_receipt(dealer, sender, message):
        for binder in vars(dealer).get("binders", ()):
            try:
                binder.add_receipt(sender, message)
            except ProtocolViolationError:
                continue
        handle_receipt(dealer, sender, message)

    def sign_every_request(holder, sender, request):
        holder._requests[sender][request.user] = request
        holder._answer_requests(sender)

    monkeypatch.setattr(MaskIssuer, "assign_spare_mask", assign_spare_mask)
    monkeypatch.setattr(Dealer, "_handle_challenge", bind_guest)
    monkeypatch.setattr(Dealer, "_handle_binding_receipt", add_receipt)
    monkeypatch.setattr(BindingHolder, "_handle_request", sign_every_request)
    session = create_session_with_shared_issuers()
    recorder = InstanceRecorder(session.simulation)
    session.close()
    session.wait_for_result([0])
    counts = recorder.list_instances(session.id)[-1].manifest._spare_use_counts
    assert max(count for key, count in counts.items() if key[1]) > 1
