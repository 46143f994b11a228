"""The attack of an observer who records every message into and out of a node, and has no keys.

It repeats the node's updates. What the node sent beyond them is its perturbation, which gives its input.
"""

import numpy as np
import pytest
from scipy import stats

from benchmarks.textbook.simulation import SCENARIOS, generate_inputs, recover_input, run_simulation
from peermean.crypto.field import MODULUS, combine_vectors, sum_vectors
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.protocol.phases.opening.assembler import list_opened_items
from peermean.statistics.layout import BLINDING_GROUP

pytestmark = pytest.mark.dealing_only


def add_known_secrets(recording, view, member):
    """Return the observer's best estimate: the input, less the secrets that `view` leaves uniform."""
    terms = recording.list_input_terms(member)
    known = {key: secret for key in terms if (secret := view.find_secret(*key)) is not None}
    return combine_vectors([1, *map(terms.get, known)], [recording.differences[member], *known.values()])


def compute_errors(recording, has_keys):
    """Return per counted member the estimate minus the input, from the traffic of that member's links."""
    is_data = recording.layout.position_groups != BLINDING_GROUP
    errors = []
    for member in recording.manifest.list_counted():
        view = recording.create_view([member] if has_keys else [], recording.list_links(member))
        estimate = add_known_secrets(recording, view, member).astype(np.int64)
        errors.append((estimate - recording.get_input_vector(member))[is_data] % MODULUS)
    return np.array(errors)


def test_control_observer_recovers_every_input_from_the_textbook_protocol():
    inputs = generate_inputs(node_count=24, lane_count=8, seed=1)
    trace = run_simulation(inputs, SCENARIOS["masks, filter"], seed=1)
    for node, neighbors in enumerate(trace.neighbors):
        recovered = recover_input(trace.messages[:, node], trace.messages[:, neighbors], is_filtered=True)
        assert np.abs(recovered - inputs[node]).max() < 1e-6


def test_control_observer_with_the_victims_key_recovers_every_input(recording):
    assert not compute_errors(recording, has_keys=True).any()


def test_observer_is_left_with_an_error_that_is_uniform_over_the_field(recording):
    errors = compute_errors(recording, has_keys=False).ravel()
    assert errors.all()
    assert len(set(errors.tolist())) == len(errors) > 500
    assert stats.kstest(errors / MODULUS, "uniform").pvalue > 1e-4


def test_mixing_states_follow_from_the_opened_secrets_so_they_add_nothing_to_the_view(recording):
    manifest, view = recording.manifest, recording.create_view()
    values = np.zeros((recording.roster.member_count, recording.layout.length), np.uint32)
    for member, dealing in recording.dealings.items():
        secrets = [view.find_secret(member, item) for item in list_opened_items(manifest, dealing)]
        if manifest.entry_mask[member]:
            values[member] = sum_vectors([recording.differences[member], *secrets])
        else:
            values[member] = combine_vectors([-1] * len(secrets), secrets)
    graph, count_positions = (
        recording.instance.mixing.graph,
        recording.instance.lane_opening.stages[0].positions,
    )
    vertex_sums = np.zeros((len(graph.replicas), recording.layout.length), np.int64)
    np.add.at(vertex_sums, graph.home_vertices[graph.heads], values)
    for issuer in manifest.lane_mask_issuers:
        lane_mask = sum_vectors(recording.sharings[issuer, recording.dealings[issuer].lane_item].values())
        vertex_sums[graph.home_vertices[issuer], count_positions] += lane_mask[count_positions]
    states = {
        message
        for messages in recording.messages.values()
        for message in messages
        if isinstance(message, MixingState)
        and message.key.stage == 0
        and message.key.round_count < graph.round_count
    }
    assert len(states) == 4 + 2
    for state in states:
        blocks = vertex_sums.reshape(-1, graph.strides[state.key.round_count], recording.layout.length)
        assert np.array_equal(
            np.frombuffer(state.payload, "<u4"), blocks[state.key.block].sum(axis=0) % MODULUS
        )
