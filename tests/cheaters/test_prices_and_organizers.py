"""Attacks by the coordinator of the prices, by a slot's coordinator on a batch, and by an organizer."""

from functools import partial

import numpy as np
import pytest
from msgspec import Raw

from peermean.crypto.hashing import compute_digest
from peermean.protocol.core.frames import Direct, encode
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_consensus_id
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.certificate import ResultAnnouncement
from peermean.protocol.instance.price_agreement import PRICES_ROLE, WITHHELD_PRICES, PriceAgreement
from peermean.statistics.layout import Layout
from peermean.testing.cheater_trial import Trial
from peermean.testing.cheaters import ATTACK_COUNTER, trials
from peermean.testing.cheaters.false_prices import ForgingPriceAgreement
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.recorded_network import RecordedNetwork
from tests.cheaters.evidence import OBSERVATIONS, list_observed_members, run_checked_sessions
from tests.protocol.engine import support

MEMBER_COUNT = 9
MEMBERS = list(range(MEMBER_COUNT))
CHEATER = 1
FORGERIES = {
    "feasible but not optimal": ForgingPriceAgreement.forge_prices,
    "infeasible": lambda _, prices: (np.frombuffer(prices, "<f8") * [1.01, 1, 1]).tobytes(),
    "not a number": lambda _, prices: b"\xff" * len(prices),
    "truncated": lambda _, prices: prices[:-8],
    "withheld": lambda *_: WITHHELD_PRICES,
}


@pytest.fixture
def price_trial():
    """The session's ID selects the coordinators of its prices, so a first trial announces that session."""
    trial = Trial(MEMBER_COUNT, {CHEATER: "false-prices"}, seed=0)
    session_id, consensus_id = (
        bytes.fromhex(trial.announce_next_session()),
        compute_consensus_id(trial.roster, 1),
    )
    role = f"{PRICES_ROLE} {compute_digest('result run', consensus_id, (session_id,)).hex()}"
    return Trial(MEMBER_COUNT, {get_slot_leader(trial.roster, 1, role): "false-prices"}, seed=0)


def list_linked_prices(trial):
    (session_id,) = trial.markets
    return [
        lane.price
        for lane in trial.simulation.get_result(0, session_id).lanes
        if lane.lane in trials.LINKED_LANES
    ]


@pytest.mark.parametrize("forgery", FORGERIES)
def test_forged_prices_are_rejected_and_the_next_coordinator_proposes_the_optimum(
    monkeypatch, price_trial, forgery
):
    monkeypatch.setattr(ForgingPriceAgreement, "forge_prices", FORGERIES[forgery])
    run_checked_sessions(price_trial)
    assert None not in list_linked_prices(price_trial)
    assert list_observed_members(price_trial, OBSERVATIONS["false-prices"]) == list(price_trial.strategies)


def test_forged_prices_are_published_unless_the_voters_check_them(monkeypatch, price_trial):
    monkeypatch.setattr(PriceAgreement, "validate_value", lambda _, value, view, leader, on_valid: on_valid())
    assert "exactness" in {violation.check for violation in price_trial.run_sessions().violations}


def test_prices_are_withheld_if_every_solver_fails(monkeypatch):
    monkeypatch.setattr(Layout, "prepare_solver", lambda *_: partial(bytes, b"not a solution"))
    trial = Trial(MEMBER_COUNT, {}, seed=0)
    trial.spec_fields = {name: trials.PRICE_FIELDS[name] for name in ("objective", "max_volume")}
    assert {violation.check for violation in trial.run_sessions().violations} <= {"exactness"}
    assert list_linked_prices(trial) == [None, None]
    assert not trial.count_observations()


@pytest.mark.parametrize(
    "strategy", ["censoring-coordinator", "equivocating-coordinator", "forging-coordinator"]
)
@pytest.mark.parametrize("seed", range(2))
def test_coordinator_of_a_batch_omits_no_session_and_closes_no_open_one(strategy, seed):
    leader = get_slot_leader(trials.get_roster(MEMBER_COUNT), 3, MANIFEST_ROLE)
    network = RecordedNetwork(MEMBER_COUNT, seed, strategies={leader: strategy})
    *session_ids, open_id = (network.open_session() for _ in range(3))
    counters = network.get_engine(leader).counters
    earlier_count = counters[ATTACK_COUNTER]
    for session_id in session_ids:
        network.close_session(session_id)
    assert [network.wait_for_result(session_id) for session_id in session_ids] == [MEMBERS] * 2
    assert counters[ATTACK_COUNTER] > earlier_count
    assert {network.get_status(member, open_id).status for member in MEMBERS} == {"open"}


@pytest.mark.parametrize("seed", range(3))
def test_both_sessions_of_a_forking_organizer_end_once(seed):
    network = RecordedNetwork(
        MEMBER_COUNT, seed, strategies={CHEATER: "forking-organizer"}, organizer_count=2
    )
    session_id = network.open_session(organizer=CHEATER)
    (fork_id,) = {status.id for status in network.get_engine(0).owner.list_sessions()} - {session_id}
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
    assert network.wait_for_result(fork_id) == []


def test_close_that_reaches_only_three_members_loses_no_acknowledged_input():
    network = RecordedNetwork(
        MEMBER_COUNT, 1, strategies={CHEATER: "equivocating-organizer"}, organizer_count=2
    )
    session_id = network.open_session(MEMBERS[:6], organizer=CHEATER)
    calls = {}
    for member in MEMBERS[6:]:
        calls[member] = network.submit_input(member, session_id)
        network.simulation.run_for(0.03)
    network.close_session(session_id)
    counted = network.wait_for_result(session_id)
    assert network.get_engine(CHEATER).counters[ATTACK_COUNTER]
    assert {member for member, call in calls.items() if call.is_acknowledged} <= set(counted)


class CertificateReplayer(Engine):
    """Announces each result certificate of a slot in the slot's other runs."""

    has_replayed = False

    def run_job(self):
        has_run = super().run_job()
        for runs in (slot.runs for slot in self.chain.slots.values()):
            certificates = [run.certification.certificate for run in runs if run.certification.certificate]
            if certificates and len(runs) > len(certificates) and not self.has_replayed:
                self.has_replayed = True
                for run in runs:
                    frame = Direct(
                        run.context.instance_id, Raw(encode(ResultAnnouncement(CHEATER, certificates[0])))
                    )
                    self.services.multicast_frame(self.services.neighbors, frame)
        return has_run


def test_replayed_refusal_certificate_does_not_stop_the_batch():
    network = RecordedNetwork(
        len(support.MEMBERS), 1, engines={CHEATER: CertificateReplayer}, strategies={CHEATER: "replay"}
    )
    session_id, empty_id = network.open_session(), network.open_session(submitters=[0])
    support.close_without_decision(network, session_id, empty_id)()
    assert (network.wait_for_result(session_id), network.wait_for_result(empty_id)) == (support.MEMBERS, [])
    assert network.get_engine(CHEATER).has_replayed
