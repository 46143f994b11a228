"""Builds other inputs that give every share, fingerprint and opened sum that a coalition has seen.

The coalition is given both members' masks. An unknown stream is treated as uniform, so the offsets fit any
share. The rest of its view is hashes of unknown values and the zero-knowledge proof.
"""

import numpy as np
import pytest

from peermean.crypto.field import MODULUS, encode_vector
from peermean.crypto.sharing.fingerprints import compute_binding_fingerprints, derive_binding_points
from peermean.crypto.sharing.layout import count_blinding_columns
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from tests.privacy.linear_algebra import reduce_rows
from tests.privacy.recording import Observer, Recording
from tests.privacy.support import VICTIM, place_coalition

BLINDING_COUNT = count_blinding_columns(ROW_COUNT)


@pytest.fixture(scope="module")
def recorded():
    with pytest.MonkeyPatch.context() as monkeypatch:
        recording = Recording(monkeypatch, 20)
        session = recording.open_session(dense=True)
        recording.finish_session(session)
    return recording, session, Observer(recording, place_coalition(recording))


def compute_fingerprints(dealing, rows):
    """Return the two binding fingerprints and the joint one of each row, as the dealer computes them."""
    dealer, rows = dealing.dealer, np.ascontiguousarray(rows, np.uint32)
    binding = compute_binding_fingerprints(
        rows, derive_binding_points(dealer.commitment.compute_point_seed(dealing.context))
    )
    joint = dealer._statement.compute_joint_fingerprints(dealing.context, dealer._batch, rows)
    return np.hstack([binding, joint])


def list_known_indexes(observer, dealing):
    return [index for index in range(SHARE_COUNT) if observer.knows_stream(dealing, index, 0)]


def build_shares(dealing, input_change, fixed_indexes, adjusts_blinding=True):
    """Return the basis and all shares of an input that differs by `input_change`."""
    rows = np.zeros((ROW_COUNT, dealing.context.column_counts[0]), np.int64)
    rows[:, :-BLINDING_COUNT] = input_change.reshape(-1, ROW_COUNT).T % MODULUS
    if adjusts_blinding:
        weights = compute_fingerprints(dealing, np.eye(rows.shape[1])[-BLINDING_COUNT:])
        targets = -compute_fingerprints(dealing, rows).astype(np.int64)
        rows[:, -BLINDING_COUNT:] = reduce_rows(np.vstack([weights, targets]).T)[0][:, BLINDING_COUNT:].T
    indexes = [*fixed_indexes, *sorted(set(range(SHARE_COUNT)) - set(fixed_indexes))][:PRIVACY_THRESHOLD]
    changes = np.vstack([rows, np.zeros((PRIVACY_THRESHOLD, rows.shape[1]))]).astype(np.uint32)

    def add_changes(values, points):
        change = interpolate_rows([*list_secret_points(ROW_COUNT), *indexes], changes, points)
        return (values.astype(np.int64) + change) % MODULUS

    stream_shares = add_changes(dealing.shares[0][dealing.stream_indexes], dealing.stream_indexes)
    basis = np.vstack([(dealing.dealer._bases[0][:ROW_COUNT] + rows) % MODULUS, stream_shares])
    return basis, add_changes(dealing.shares[0], range(SHARE_COUNT))


def matches_view(observer, dealing, basis, shares, known_indexes):
    binding, joint = np.hsplit(compute_fingerprints(dealing, basis), [8])
    strings = {encode_vector(np.ascontiguousarray(item)) for item in (binding, joint)}
    return strings <= observer.strings and (shares[known_indexes] == dealing.shares[0][known_indexes]).all()


def exchange_inputs(recorded):
    """Exchange the inputs of the victim and another honest member of its home shard."""
    recording, session, observer = recorded
    placements = recording.assignment.placements
    partner = next(
        member
        for member in set(recording.members) - {VICTIM, *observer.coalition}
        if placements[member].home_shard_index == placements[VICTIM].home_shard_index
    )
    change = recording.encode_input(session, partner).astype(np.int64) - recording.encode_input(
        session, VICTIM
    )
    assert change.any()
    return [
        (recording.list_input_dealings(member)[0], sign * change)
        for member, sign in ((VICTIM, 1), (partner, -1))
    ]


def test_two_members_may_have_each_others_input(recorded):
    observer, total_change = recorded[2], 0
    for dealing, change in exchange_inputs(recorded):
        known_indexes = list_known_indexes(observer, dealing)
        basis, shares = build_shares(dealing, change, known_indexes)
        assert matches_view(observer, dealing, basis, shares, known_indexes)
        total_change = (total_change + shares - dealing.shares[0]) % MODULUS
    assert not total_change[:, :-BLINDING_COUNT].any()
    # The control: a sum that kept the blinding columns would tell the alternative from the truth.
    assert total_change[:, -BLINDING_COUNT:].any()


@pytest.mark.parametrize("element", [0, MODULUS - 1])
def test_entry_alone_fits_any_vector(recorded, element):
    recording, session, observer = recorded
    (dealing,) = recording.list_input_dealings(VICTIM)
    change, indexes = (
        element - recording.encode_input(session, VICTIM).astype(np.int64),
        list_known_indexes(observer, dealing),
    )
    assert matches_view(observer, dealing, *build_shares(dealing, change, indexes), indexes)


def test_control_a_17th_share_or_missing_blinding_contradicts_the_alternative(recorded):
    observer, (dealing, change) = recorded[2], exchange_inputs(recorded)[0]
    indexes = list_known_indexes(observer, dealing)
    assert not matches_view(observer, dealing, *build_shares(dealing, change, indexes, False), indexes)
    indexes = list(range(PRIVACY_THRESHOLD + 1))
    assert not matches_view(observer, dealing, *build_shares(dealing, change, indexes), indexes)
