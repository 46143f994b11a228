"""Floors free the budget of superseded and failed versions, and a cheating owner gains nothing from them."""

import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.entry import frames
from peermean.protocol.entry.floor_rounds import FloorRounds
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.version_floors import FLOOR_PREFIX
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT, MAX_VERSIONS_ABOVE_FLOOR
from peermean.protocol.register.floors import SignedRow, compute_row_statement
from peermean.protocol.register.versions import NO_VERSION, Rank
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import (
    OWNER,
    alter_type,
    list_issuers,
    list_reasons,
    open_ready_session,
    record_type,
)

MEMBERS = range(9)


@pytest.fixture
def network():
    return EntryNetwork(len(MEMBERS))


def submit_versions(network, session_ids, version_count, rank=Rank.MANUAL):
    for _ in range(version_count):
        requests = [network.submit_input(OWNER, session_id, rank) for session_id in session_ids]
        assert set(network.wait_for_results(requests)) == {WriteResult.COMMITTED}
    return requests


def abandon_versions(network, session_id, version_count):
    for _ in range(version_count):
        request = network.submit_input(OWNER, session_id)
        network.simulation.run_for(0.5)
        network.run_on_member(OWNER, lambda entry, request=request: request.end_call())
        assert WriteResult.OVER_BUDGET not in request.results


def count_stored_versions(network, session_id, members=MEMBERS):
    """Return the most shares, masks, offsets or register records of the owner that one of `members` has."""
    counts = []
    for entry in map(network.get_component, members):
        for store in (entry.shares, entry.offset_server.store):
            roles = [sharing_id.role for sharing_id in store.list_sharings(session_id)]
            counts += [roles.count(Role.INPUT), roles.count(Role.MASK)]
        for holder in entry.registers.holders.values():
            counts.append(len(holder.get_registers(session_id).retained.get(OWNER, ())))
    return max(counts)


def restart_all_members(network):
    network.simulation.run_for(2)
    for member in MEMBERS:
        network.simulation.restart(member)


@pytest.mark.parametrize("rank", [Rank.STANDING, Rank.MANUAL])
def test_corrections_have_no_limit_and_use_bounded_storage_and_one_issuer(network, rank):
    session_id = open_ready_session(network)
    for _ in range(2 * BUDGET_VERSION_COUNT + 5):
        (request,) = submit_versions(network, [session_id], 1, rank)
        assert count_stored_versions(network, session_id) <= MAX_VERSIONS_ABOVE_FLOOR + 1
    network.check_committed(request)
    assert network.sum_counter("entry_failed_issuers") == 0
    network.finish_session(session_id)
    assert not any(node.host.list_keys(FLOOR_PREFIX) for node in network.simulation.nodes)


@pytest.mark.parametrize("absent_count", [3, 4], ids=["pending", "uncertified"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_retries_with_changed_inputs_in_an_outage_use_no_budget(network, absent_count, is_restarted):
    session_id = open_ready_session(network)
    absent_members = [member for member in MEMBERS if member != OWNER][-absent_count:]
    for member in absent_members:
        network.simulation.crash(member)
    for _ in range(BUDGET_VERSION_COUNT // 2):
        abandon_versions(network, session_id, 3)
        if is_restarted:
            network.simulation.restart(OWNER)
    live_members = network.simulation.list_live_members()
    assert 0 < count_stored_versions(network, session_id, live_members) <= MAX_VERSIONS_ABOVE_FLOOR
    for member in absent_members:
        network.simulation.restart(member)
    network.check_committed(network.submit_input(OWNER, session_id))


def test_budget_that_an_earlier_release_has_used_up_is_freed(network, monkeypatch):
    session_id = open_ready_session(network)
    with monkeypatch.context() as patch:
        patch.setattr(FloorRounds, "request_attempt", lambda *_: True)
        submit_versions(network, [session_id], BUDGET_VERSION_COUNT)
    restart_all_members(network)
    network.check_committed(network.submit_input(OWNER, session_id))


def fail_attempts_while_quorums_answer(network, session_id):
    is_healed = False
    alter_type(network, OWNER, frames.Certify, lambda peer, frame: frame if is_healed else None)
    abandon_versions(network, session_id, BUDGET_VERSION_COUNT)
    is_healed = True


def test_withdrawal_frees_the_storage_of_failed_attempts(network):
    session_id = open_ready_session(network)
    fail_attempts_while_quorums_answer(network, session_id)
    network.check_committed(network.withdraw_input(OWNER, session_id))
    network.check_committed(network.submit_input(OWNER, session_id))
    assert count_stored_versions(network, session_id) == 1


def test_floor_of_one_session_keeps_the_other_parts_of_a_batch_also_after_a_restart(network):
    first_id, second_id = open_ready_session(network), open_ready_session(network)
    _, second_request = submit_versions(network, [first_id, second_id], 1)
    assert network.sum_counter("entry_attempts") == 1
    batch_id = SharingId(network.find_committed_version(OWNER, first_id).digest, Role.INPUT)
    (first_request,) = submit_versions(network, [first_id], MAX_VERSIONS_ABOVE_FLOOR)
    for _ in range(2):
        network.check_committed(first_request, second_request)
        assert not network.collect_shares(first_id, batch_id)
        assert count_stored_versions(network, first_id) == 2
        restart_all_members(network)


def test_replayed_version_below_the_floor_is_not_stored_again(network):
    session_id = open_ready_session(network)
    shares, entries = record_type(network, OWNER, frames.Share), record_type(network, OWNER, frames.Register)
    submit_versions(network, [session_id], MAX_VERSIONS_ABOVE_FLOOR + 1)
    restart_all_members(network)
    network.simulation.run_for(5)
    owner = network.get_component(OWNER)
    for peer, frame in entries:
        network.run_on_member(OWNER, lambda _, peer=peer, frame=frame: owner.services.send_frame(peer, frame))
    network.simulation.run_for(1)
    holder, share = next(item for item in shares if item[0] != OWNER)
    reply = frames.OffsetReply(share.header, share.role, share.commitment, share.offsets)
    network.run_on_member(holder, lambda entry: entry.holder.handle_offset_reply(OWNER, reply))
    assert count_stored_versions(network, session_id) == 2


def test_holder_from_which_the_owner_withholds_its_proofs_gets_them_from_others(network):
    session_id, victim = open_ready_session(network), list_issuers(network)[-1]
    withheld = alter_type(
        network, OWNER, frames.FloorNotice, lambda peer, frame: None if peer == victim else frame
    )
    submit_versions(network, [session_id], BUDGET_VERSION_COUNT + 1)
    assert withheld
    assert count_stored_versions(network, session_id, [victim]) < BUDGET_VERSION_COUNT


def test_holders_that_sign_low_rows_cannot_keep_the_floor_down(network):
    session_id, signed_rows = open_ready_session(network), []
    shard = network.get_component(OWNER).submitter.writer.shard
    for cheater in list_issuers(network)[-2:]:
        statement = compute_row_statement(shard, session_id, OWNER, NO_VERSION)
        row = SignedRow(NO_VERSION, network.get_component(cheater).services.identity.sign(statement))
        signed_rows.append(
            alter_type(network, cheater, frames.RowAnswer, lambda _, frame, row=row: replace(frame, row=row))
        )
    submit_versions(network, [session_id], 3 * MAX_VERSIONS_ABOVE_FLOOR + 1)
    assert all(signed_rows)
    assert count_stored_versions(network, session_id) == 2


def test_row_without_its_signature_does_not_enter_a_proof(network):
    session_id, cheater = open_ready_session(network), list_issuers(network)[-1]
    forged = alter_type(
        network,
        cheater,
        frames.RowAnswer,
        lambda _, frame: replace(frame, row=frame.row._replace(signature=b"")),
    )
    submit_versions(network, [session_id], 3 * MAX_VERSIONS_ABOVE_FLOOR + 1)
    assert forged
    assert count_stored_versions(network, session_id) == 2


def raise_versions(proof):
    return proof._replace(
        signatures=tuple((replace(version, number=1000), tags) for version, tags in proof.signatures)
    )


def repeat_one_signer(proof):
    ((version, signatures),) = proof.signatures
    return proof._replace(signatures=((version, dict([signatures.popitem()])),) * 64)


def drop_one_signer(proof):
    ((version, signatures),) = proof.signatures
    return proof._replace(signatures=((version, dict(list(signatures.items())[:-1])),))


@pytest.mark.parametrize(
    ("forge_proof", "expected_reason"),
    [
        (raise_versions, "a row lacks the signature"),
        (lambda proof: proof._replace(member=OWNER + 1), "a row lacks the signature"),
        (lambda proof: proof._replace(member=len(MEMBERS)), "a floor notice must"),
        (repeat_one_signer, "a floor needs 45"),
        (drop_one_signer, "a floor needs 45"),
        (lambda proof: proof._replace(signatures=()), "a floor needs 45"),
    ],
)
def test_forged_proof_deletes_nothing(network, forge_proof, expected_reason):
    session_id, forged_proofs = open_ready_session(network), []

    def forge_notice(peer, notice):
        forged_proofs[:] = forged_proofs or [forge_proof(notice.proof)]
        return replace(notice, proof=forged_proofs[0])

    submit_versions(network, [session_id], MAX_VERSIONS_ABOVE_FLOOR)
    network.simulation.run_for(1)
    alter_type(network, OWNER, frames.FloorNotice, forge_notice)
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(1)
    assert any(reason.startswith(expected_reason) for reason in list_reasons(network))
    assert network.sum_counter("entry_raised_floors") == 0
