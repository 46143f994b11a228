"""The rank test: which linear functions of the honest inputs a coalition's view determines.

The coalition holds its members' keys and the plaintext of every link. At one position of the vector, the
unknowns are the inputs and the dealt secrets that the view does not determine. Each masked input gives one
equation. Those that remain once the secrets are eliminated are all that the shares say about the inputs.
`test_alternative_inputs.py` covers the fingerprints, which combine positions.
"""

import numpy as np
import pytest

from peermean.crypto.field import MODULUS, encode_vector
from peermean.protocol.dealing.items import SHARE_THRESHOLD
from peermean.protocol.phases.lane_opening.messages import LaneShare
from peermean.statistics.layout import PUBLIC_GROUP
from tests.privacy.linear_algebra import reduce_rows


def add_group_shares(recording, view, group):
    """Add to `view` each share of a lane mask whose part for `group` occurs anywhere in its bytes."""
    geometry, lane_item = recording.scheme.lane_geometry, recording.scheme.lane_item
    groups = np.arange(geometry.group_count) == group
    data = b"".join(view.strings)
    for issuer in recording.manifest.lane_mask_issuers:
        for point, vector in recording.sharings[issuer, lane_item].items():
            if encode_vector(geometry.pack_rows(geometry.build_rows(vector)[groups], groups)) in data:
                view.shares[issuer, lane_item][point] = vector


def find_secrets(recording, coalition, position):
    """Return by (dealer, item) the secrets at `position` that `coalition` can compute."""
    view, group = recording.create_view(coalition), recording.layout.position_groups[position]
    secrets = {}
    if group == PUBLIC_GROUP:
        secrets = {(dealer, recording.scheme.lane_item): 0 for dealer in recording.dealings}
    else:
        add_group_shares(recording, view, group)
    for key in recording.sharings:
        if (secret := view.find_secret(*key)) is not None:
            secrets[key] = int(secret[position])
    return secrets


def compute_revealed_functions(recording, coalition, position):
    """Return a basis of the functions of the honest inputs at `position` that `coalition` can compute.

    Each is a pair of the coefficients by member and the value.
    """
    secrets = find_secrets(recording, coalition, position)
    members = range(recording.roster.member_count)
    terms = {member: recording.list_input_terms(member) for member in members}
    unknowns = sorted({key for member in members for key in terms[member]} - secrets.keys())
    columns = {key: index for index, key in enumerate(unknowns)}
    honest_members = [member for member in members if member not in coalition]
    matrix = np.zeros((len(members), len(columns) + len(honest_members) + 1), np.int64)
    for member in members:
        for key, sign in terms[member].items():
            if key in secrets:
                matrix[member, -1] += sign * secrets[key]
            else:
                matrix[member, columns[key]] = -sign
        if member in coalition:
            matrix[member, -1] -= int(recording.get_input_vector(member)[position])
        else:
            matrix[member, len(columns) + honest_members.index(member)] = 1
    rows, pivots = reduce_rows(matrix)
    assert matrix.shape[1] - 1 not in pivots, "the equations contradict the recorded shares"
    return [
        (
            {
                member: coefficient
                for member, coefficient in zip(honest_members, row[len(columns) : -1].tolist(), strict=True)
                if coefficient
            },
            int(row[-1]),
        )
        for row, pivot in zip(rows, pivots, strict=True)
        if pivot >= len(columns)
    ]


def describe_sum(recording, members, position):
    total = sum(int(recording.get_input_vector(member)[position]) for member in members)
    return dict.fromkeys(members, 1), total % MODULUS


def list_lane_positions(recording, is_published):
    lanes = [
        index for index, lane in enumerate(recording.result.lanes) if (lane.mean is not None) == is_published
    ]
    return np.flatnonzero(np.isin(recording.layout.position_groups, lanes)).tolist()


def list_honest_counted(recording, coalition):
    return [member for member in recording.manifest.list_counted() if member not in coalition]


def test_recording_has_a_recovery_of_lane_masks(recording):
    points = {
        message.share.point
        for messages in recording.messages.values()
        for message in messages
        if isinstance(message, LaneShare)
    }
    assert 0 in points
    assert len(points) > SHARE_THRESHOLD


@pytest.mark.parametrize("kind", ["count", "published lane"])
def test_coalition_learns_only_the_total_and_nothing_of_the_excluded_member(recording, kind):
    if kind == "count":
        position = int(np.flatnonzero(recording.layout.position_groups == PUBLIC_GROUP)[0])
    else:
        position = list_lane_positions(recording, is_published=True)[0]
    expected = describe_sum(recording, list_honest_counted(recording, recording.coalition), position)
    assert expected[1] > 0
    assert recording.excluded_member not in expected[0]
    assert compute_revealed_functions(recording, recording.coalition, position) == [expected]


def test_coalition_learns_nothing_on_a_withheld_lane(recording):
    positions = list_lane_positions(recording, is_published=False)
    assert positions
    for position in positions:
        assert compute_revealed_functions(recording, recording.coalition, position) == []


def test_control_three_neighbors_learn_the_input_of_the_excluded_member(recording):
    member, position = recording.excluded_member, list_lane_positions(recording, is_published=True)[0]
    functions = compute_revealed_functions(recording, recording.roster.neighbors[member][:3], position)
    assert describe_sum(recording, [member], position) in functions


def test_control_all_three_lane_mask_issuers_learn_the_sum_on_a_withheld_lane(recording):
    issuers, position = recording.manifest.lane_mask_issuers, list_lane_positions(recording, False)[0]
    expected = describe_sum(recording, list_honest_counted(recording, issuers), position)
    assert expected in compute_revealed_functions(recording, issuers, position)
