"""The trials and the cheaters' building blocks work on every workload of the sweeps."""

import pytest

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.testing.cheaters import trials
from peermean.testing.scenario import FreightSession
from tests.cheaters.support import COORDINATOR, MEMBER_COUNT, ROSTER, record_messages, run_exact_session

pytestmark = pytest.mark.dealing_only


def test_each_price_session_has_new_data():
    trial = trials.Trial(12, {5: "false-prices"}, seed=0)
    run_exact_session(trial)
    run_exact_session(trial)
    assert trial.sessions[0].market.seed != trial.sessions[1].market.seed


@pytest.mark.parametrize("strategy", ["equivocating-coordinator", "false-reports"])
def test_coordinator_omits_a_victim_if_the_first_session_of_its_batch_has_no_input(strategy):
    trial = trials.Trial(MEMBER_COUNT, {COORDINATOR: strategy}, seed=0)
    proposals = record_messages(trial, Proposal)
    empty_session = FreightSession(trial.simulation, 0, submitters=())
    session = FreightSession(trial.simulation, 1)
    empty_session.close()
    session.close()
    session.wait_for_result(trial.list_honest_members())
    manifests = [decode_manifest(ROSTER, item.value) for _, _, item in proposals if item.view == 0]
    assert min(manifest.entry_count for manifest in manifests) == MEMBER_COUNT - 1
