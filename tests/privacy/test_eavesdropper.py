"""Promise 4: an eavesdropper on all links of a node but one incoming link cannot narrow its input."""

import numpy as np
import pytest

from benchmarks.textbook.simulation import SCENARIOS, generate_inputs, recover_input, run_simulation
from tests.privacy.equations import find_functions
from tests.privacy.recording import Observer, Recording
from tests.privacy.support import (
    VICTIM,
    capture_basis,
    find_cost_position,
    is_input_revealed,
    list_excess_functions,
)


@pytest.fixture(scope="module", params=[9, 40])
def recorded(request):
    with pytest.MonkeyPatch.context() as monkeypatch:
        recording = Recording(monkeypatch, request.param)
        session = recording.open_session(dense=True)
        prekey_secrets = recording.read_prekey_secrets()
        recording.finish_session(session)
    return recording, session, prekey_secrets


def get_issuer(recording):
    return recording.assignment.placements[VICTIM].issuers[0]


def test_control_observer_recovers_every_input_from_the_textbook_protocol():
    inputs = generate_inputs(node_count=24, lane_count=8, seed=1)
    trace = run_simulation(inputs, SCENARIOS["masks, filter"], seed=1)
    for node, neighbors in enumerate(trace.neighbors):
        recovered = recover_input(trace.messages[:, node], trace.messages[:, neighbors], is_filtered=True)
        assert np.abs(recovered - inputs[node]).max() < 1e-6


def test_plaintext_of_all_links_reveals_only_the_total(recorded):
    recording, session, _ = recorded
    observer = Observer(recording)
    assert find_functions(observer, session, find_cost_position(recording, session))
    assert list_excess_functions(observer, session) == []


def test_any_hidden_link_suffices_even_against_the_victims_own_keys(recorded):
    """No link is hidden, which covers each choice. The mask is known, but no stream is."""
    recording, session, _ = recorded
    observer = Observer(
        recording,
        links=recording.list_links(VICTIM),
        channel_owners=[VICTIM],
        stolen_values=recording.list_key_file_secrets(),
    )
    (dealing,) = recording.list_input_dealings(VICTIM)
    assert observer.knows_mask(dealing, dealing.dealer._mask)
    assert list_excess_functions(observer, session) == []


@pytest.mark.parametrize("is_issuer_hidden", [True, False])
def test_only_the_issuers_link_also_protects_against_the_holders_keys(recorded, is_issuer_hidden):
    """The eavesdropper decrypts every link that it has, and so knows `x + m`."""
    recording, session, prekey_secrets = recorded
    issuer = get_issuer(recording)
    hidden_peer = issuer if is_issuer_hidden else max(set(recording.roster.neighbors[VICTIM]) - {issuer})
    shard = recording.assignment.get_home_shard(VICTIM)
    holders = capture_basis(shard, shard.share_indexes.keys() - {VICTIM, issuer, hidden_peer})
    links = recording.list_links(VICTIM, hidden_peer)
    secrets = [secret for holder in holders for secret in prekey_secrets[holder]]
    observer = Observer(recording, links=links, channel_owners=[VICTIM], stolen_values=secrets)
    assert is_input_revealed(observer, session) != is_issuer_hidden
    assert bool(list_excess_functions(observer, session)) != is_issuer_hidden
