"""Corrections, retries, withdrawals, and sessions that are not opened, reveal nothing."""

from dataclasses import replace

import pytest

from peermean.crypto.sharing.commitment import Role, SharingContext
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.key_exchange import OneTimeKey
from peermean.protocol.entry.issuer import Issuer
from tests.privacy.equations import ColumnEquations, find_functions
from tests.privacy.recording import Observer, Recording
from tests.privacy.support import (
    VICTIM,
    capture_basis,
    find_cost_position,
    is_input_revealed,
    list_excess_functions,
    place_coalition,
)

MEMBER_COUNT = 12


def reuse_streams(monkeypatch):
    derive_seeds = SharingContext.derive_stream_seeds

    def derive_without_version(context, *arguments):
        return derive_seeds(replace(context, version=0), *arguments)

    monkeypatch.setattr(SharingContext, "derive_stream_seeds", derive_without_version)
    monkeypatch.setattr("peermean.crypto.sharing.dealer.OneTimeKey", lambda _: OneTimeKey(bytes(32)))


@pytest.mark.parametrize("is_control", [False, True])
def test_correction_reveals_neither_version_nor_their_difference(monkeypatch, is_control):
    """The control uses the first version's streams again."""
    if is_control:
        reuse_streams(monkeypatch)
    recording = Recording(monkeypatch, MEMBER_COUNT)
    session = recording.open_session(dense=True)
    for market in (session.market.advance_period(), session.market):
        recording.simulation.submit(VICTIM, session.id, market.get_submission(VICTIM))
    recording.finish_session(session)
    assert len(recording.list_input_dealings(VICTIM)) == 3
    functions = list_excess_functions(Observer(recording, place_coalition(recording)), session)
    assert bool(functions) == is_control
    assert all(key.member == VICTIM for form, _ in functions for key in form if key.revision)


def test_retries_after_cheating_issuers_reveal_nothing(monkeypatch):
    """Two issuers let the victim share its input, and then withhold their masks' shares."""
    recording = Recording(monkeypatch, MEMBER_COUNT)
    coalition = set(recording.assignment.placements[VICTIM].issuers[:2])
    handle_challenge = Issuer.handle_challenge

    def ignore_victim(issuer, owner, challenge):
        if owner != VICTIM or issuer._context.services.own_index not in coalition:
            handle_challenge(issuer, owner, challenge)

    monkeypatch.setattr(Issuer, "handle_challenge", ignore_victim)
    for member in coalition:
        recording.simulation.restart(member)
    session = recording.open_session(dense=True)
    recording.finish_session(session)
    assert len(recording.list_input_dealings(VICTIM)) >= 3
    assert list_excess_functions(Observer(recording, coalition), session) == []


def test_withdrawn_input_stays_private_unless_a_second_snapshot_is_opened(monkeypatch):
    recording = Recording(monkeypatch, MEMBER_COUNT)
    session = recording.open_session(dense=True)
    recording.simulation.withdraw(VICTIM, session.id)
    recording.finish_session(session)
    observer, position = (
        Observer(recording, place_coalition(recording)),
        find_cost_position(recording, session),
    )
    assert VICTIM not in session.counted
    assert list_excess_functions(observer, session) == []
    assert len(recording.summands[session.key]) == len(recording.assignment.shards) + 1
    # The control opens the home shard's snapshot from before the withdrawal too.
    (dealing,) = recording.list_input_dealings(VICTIM)
    shards = {item.sharing_id: item.context.shard for item in recording.dealings}
    summands = next(
        item
        for item in recording.summands[session.key]
        if shards[item[0]] == dealing.context.shard and item[0].role is not Role.UNPACKED_LANE_MASK
    )
    equations = ColumnEquations(observer, session, position // 4)
    equations.add_opening([*summands, dealing.sharing_id])
    expected = int(recording.encode_input(session, VICTIM)[position])
    assert ({(VICTIM, position, 0): 1}, expected) in equations.solve()


@pytest.mark.parametrize("ending", ["open", "cancelled", "too few inputs"])
def test_session_that_is_not_opened_reveals_nothing_although_its_batch_is(monkeypatch, ending):
    """Both sessions share the victim's header, one-time key and proof."""
    recording = Recording(monkeypatch, MEMBER_COUNT)
    simulation, others = recording.simulation, [member for member in recording.members if member != VICTIM]
    opened = recording.open_session(dense=True, submitters=others)
    unopened = recording.open_session(
        dense=True, submitters=others[: 2 if ending == "too few inputs" else None]
    )
    calls = [
        simulation.start_submission(VICTIM, item.id, item.market.get_submission(VICTIM))
        for item in (opened, unopened)
    ]
    simulation.wait_for_acknowledgement(*calls)
    assert [len(item.context.session_ids) for item in recording.list_input_dealings(VICTIM)] == [2]
    if ending == "cancelled":
        organizer = simulation.nodes[0]
        organizer.execute(organizer.host, lambda: organizer.engine.owner.cancel_session(unopened.id))
    elif ending == "too few inputs":
        unopened.close()
    recording.finish_session(opened)
    simulation.run_for(5)
    assert simulation.get_status(0, unopened.id) == ("open" if ending == "open" else "refused")
    observer = Observer(recording, place_coalition(recording))
    assert list_excess_functions(observer, opened) == []
    assert find_functions(observer, unopened, find_cost_position(recording, unopened)) == []
    holders = capture_basis(recording.assignment.get_home_shard(VICTIM), others)
    assert is_input_revealed(Observer(recording, {*observer.coalition, *holders}), unopened)


@pytest.mark.parametrize("role", [Role.MASK, Role.INPUT])
def test_fraud_proof_discloses_only_the_cheating_dealers_sharing(monkeypatch, role):
    """The issuer commits to a false share. In the control the victim does, and so exposes itself."""
    compute_offsets = Dealer._compute_offsets

    def falsify_offset(dealer, key, joint_vector):
        parts, context = compute_offsets(dealer, key, joint_vector), dealer.context
        if (context.role, context.owner) == (role, recording.roster.members[VICTIM].signing_key):
            holders = recording.assignment.shards[context.shard].holders
            index = max(index for index in parts if holders[index] == accuser)
            parts[index][0] = bytes(len(parts[index][0]))
        return parts

    monkeypatch.setattr(Dealer, "_compute_offsets", falsify_offset)
    recording = Recording(monkeypatch, MEMBER_COUNT)
    issuer = recording.assignment.placements[VICTIM].issuers[0]
    accuser = max(set(recording.members) - {VICTIM, issuer})
    session = recording.open_session(dense=True)
    recording.finish_session(session)
    assert VICTIM in session.counted
    assert any(node.engine.counters["repair_verified_fraud_proofs"] for node in recording.simulation.nodes)
    observer = Observer(recording, {issuer, accuser})
    assert is_input_revealed(observer, session) == (role is Role.INPUT)
    assert bool(list_excess_functions(observer, session)) == (role is Role.INPUT)
