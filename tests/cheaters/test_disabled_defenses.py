"""Positive controls: each attack succeeds once its defense is disabled in the honest members."""

import pytest

from peermean.crypto.sharing.holder import repair_share
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.entry.verifier import Verifier
from peermean.protocol.register import snapshots
from peermean.protocol.repair.fraud import FraudRecovery
from peermean.protocol.repair.lost_shares import LostShareRecovery
from peermean.protocol.snapshot import signer
from peermean.protocol.snapshot.reporter import list_proposers
from peermean.protocol.summation.neighbor_filter import NeighborFilter
from peermean.protocol.summation.share_collector import ShareCollector
from peermean.testing.cheater_trial import Trial
from peermean.testing.cheaters import trials
from tests.cheaters.evidence import create_trial

TIMEOUT_SECONDS = 10


def list_failed_checks(trial):
    return {violation.check for violation in trial.run_sessions(timeout_seconds=TIMEOUT_SECONDS).violations}


@pytest.mark.parametrize(
    ("strategy", "expected_check"),
    [
        ("out-of-range", "membership"),
        ("value-without-presence", "exactness"),
        ("uncancelled-masks", "exactness"),
        ("false-lane-masks", "exactness"),
    ],
)
def test_sum_is_wrong_unless_the_verifiers_check_the_relation(monkeypatch, strategy, expected_check):
    monkeypatch.setattr(Verifier, "_verify_relation", lambda *_: None)
    assert expected_check in list_failed_checks(create_trial(strategy, 9))


def test_split_polynomials_block_the_opening_unless_the_holders_check_their_shares(monkeypatch):
    monkeypatch.setattr("peermean.crypto.sharing.fingerprints.Sharing.are_parts_valid", lambda *_: True)
    monkeypatch.setattr("peermean.protocol.entry.holder.accept_share", accept_unchecked_share)
    assert list_failed_checks(create_trial("split-polynomials", 9)) & {"progress", "membership"}


def accept_unchecked_share(sharing, index, seeds, offset, *_):
    return repair_share(sharing, index, seeds, offset, sharing.session_indexes)


def test_forged_certificate_blocks_the_session_unless_the_holders_verify_it(monkeypatch):
    monkeypatch.setattr("peermean.protocol.entry.header.verify_group_certificate", lambda *_: True)
    assert list_failed_checks(create_trial("false-certificates", 9)) & {"progress", "membership"}


def test_false_offsets_block_the_opening_without_the_recovery(monkeypatch):
    monkeypatch.setattr(FraudRecovery, "request_disclosures", lambda *_, **__: None)
    monkeypatch.setattr(LostShareRecovery, "add_sharing", lambda *_: None)
    assert list_failed_checks(create_trial("false-offsets")) == {"progress"}


def test_disclosures_repair_false_offsets_without_the_recovery_of_lost_shares(monkeypatch):
    monkeypatch.setattr(LostShareRecovery, "add_sharing", lambda *_: None)
    assert not list_failed_checks(create_trial("false-offsets"))


def test_proposer_omits_an_input_unless_the_signers_check_the_reports(monkeypatch):
    def accept_proposal(shard, proposal, resolvers):
        for session_id, session in proposal.sessions.items():
            resolvers[session_id].add_summary(session.snapshot)
        tables = {
            key: resolvers[key].find_table(item.snapshot.digest) for key, item in proposal.sessions.items()
        }
        return tables if all(tables.values()) else snapshots.verify_proposal(shard, proposal, resolvers)

    monkeypatch.setattr(signer, "verify_proposal", accept_proposal)
    cheaters = [member for member in list_proposers(trials.get_roster(9), 0) if member][:2]
    assert "request" in list_failed_checks(Trial(9, dict.fromkeys(cheaters, "omitting-proposer"), seed=1))


@pytest.mark.parametrize(
    ("strategy", "expected_check"),
    [("refusing-coordinator", "refusal"), ("isolating-coordinator", "threshold")],
)
def test_coordinator_decides_the_inputs_unless_the_voters_derive_them(monkeypatch, strategy, expected_check):
    monkeypatch.setattr(
        AgendaAgreement, "validate_value", lambda _, value, view, leader, on_valid: on_valid()
    )
    assert expected_check in list_failed_checks(create_trial(strategy))


def test_false_states_spread_unless_the_filter_needs_six_equal_copies(monkeypatch):
    """One copy suffices if it is a cheater's, as if it had arrived before every honest one."""
    trial, has_quorum = create_trial("single-lie"), NeighborFilter._has_quorum

    def accept_single_copy(self, peer, digest):
        return peer in trial.strategies or has_quorum(self, peer, digest)

    monkeypatch.setattr(NeighborFilter, "_has_quorum", accept_single_copy)
    assert list_failed_checks(trial) & {"exactness", "accusation", "equivocation"}


@pytest.mark.parametrize("seed", range(1, 4))
def test_false_shares_shift_the_sum_unless_36_lie_on_one_polynomial(monkeypatch, seed):
    """Every replica handles the shares in one order, in which the cheaters' come first."""
    trial, add_payload, held_payloads = (
        create_trial("false-shares", seed=seed),
        ShareCollector.add_payload,
        {},
    )

    def add_false_shares_first(self, peer, payload):
        payloads = held_payloads.setdefault(self, {})
        payloads[peer not in trial.strategies, payload.share_index] = peer, payload
        for key in sorted(payloads) if len(payloads) == SHARE_COUNT else ():
            if self.decoder.vector is None:
                add_payload(self, *payloads[key])

    monkeypatch.setattr(ShareCollector, "add_payload", add_false_shares_first)
    with monkeypatch.context() as patch:
        patch.setattr("peermean.crypto.sharing.opening.READ_QUORUM", 20)
        assert list_failed_checks(trial) & {"exactness", "accusation", "equivocation"}
    assert not list_failed_checks(create_trial("false-shares", seed=seed))
