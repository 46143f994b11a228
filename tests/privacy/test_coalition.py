"""The rank test: which linear functions of the honest inputs a coalition's view determines.

The coalition holds its members' keys and the plaintext of every link. At one position of the vector, the
unknowns are the inputs and the dealt secrets that the view does not determine. Each difference gives one
equation. Those that remain once the secrets are eliminated are all that the shares say about the inputs.
`test_alternative_inputs.py` covers the fingerprints, which combine positions.
"""

from itertools import combinations

import numpy as np
import pytest

from peermean.crypto.field import MODULUS
from peermean.protocol.dealing.items import BLOCK_COUNT
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.protocol.phases.lane_opening.messages import BlockShare
from peermean.statistics.layout import PUBLIC_GROUP
from tests.privacy.linear_algebra import reduce_rows

pytestmark = pytest.mark.dealing_only


def list_messages(recording, message_type):
    return [
        (link, message)
        for link, messages in recording.messages.items()
        for message in messages
        if isinstance(message, message_type)
    ]


def collect_elements(recording, view):
    """Return every aligned word of the strings in `view`, without those of the range proofs."""
    proof_size = min(len(dealing.proof) for _, dealing in list_messages(recording, Dealing) if dealing.proof)
    strings = [string for string in view.strings if len(string) % 4 == 0 and len(string) < proof_size]
    return np.frombuffer(b"".join(strings), "<u4")


def find_secrets(recording, coalition, position):
    """Return what `coalition` can compute at `position`, as sums of secrets by tuple of (dealer, item).

    A lane mask's block, a whole lane mask or a sum of several counts as known if it occurs in any message.
    """
    view, issuers = recording.create_view(coalition), recording.manifest.lane_mask_issuers
    elements = collect_elements(recording, view)
    lane_keys = [(issuer, recording.dealings[issuer].lane_item) for issuer in issuers]
    sums = {}
    for keys in (keys for count in (1, 2, 3) for keys in combinations(lane_keys, count)):
        total = sum(int(vector[position]) for key in keys for vector in recording.sharings[key].values())
        if total % MODULUS in elements:
            sums[keys] = total % MODULUS
    for key in lane_keys:
        for block, vector in recording.sharings[key].items():
            if vector[position] in elements:
                view.shares[key][block] = vector
    for key in recording.sharings:
        if (secret := view.find_secret(*key)) is not None:
            sums[key,] = int(secret[position])
    return sums


def compute_revealed_functions(recording, coalition, position):
    """Return a basis of the functions of the honest inputs at `position` that `coalition` can compute.

    Each is a pair of the coefficients by member and the value.
    """
    sums = find_secrets(recording, coalition, position)
    secrets = {keys[0]: value for keys, value in sums.items() if len(keys) == 1}
    joint_sums = [(keys, value) for keys, value in sums.items() if len(keys) > 1]
    members = sorted(recording.dealings)
    terms = {member: recording.list_input_terms(member) for member in members}
    unknowns = sorted({key for member in members for key in terms[member]} - secrets.keys())
    columns = {key: index for index, key in enumerate(unknowns)}
    honest_members = [member for member in members if member not in coalition]
    matrix = np.zeros((len(members) + len(joint_sums), len(columns) + len(honest_members) + 1), np.int64)
    for row, (keys, value) in zip(matrix[len(members) :], joint_sums, strict=True):
        row[[columns[key] for key in keys if key in columns]] = 1
        row[-1] = value - sum(secrets.get(key, 0) for key in keys)
    for row, member in zip(matrix, members, strict=False):
        row[-1] = recording.differences[member][position]
        for key, sign in terms[member].items():
            if key in secrets:
                row[-1] += sign * secrets[key]
            else:
                row[columns[key]] = -sign
        if member in coalition:
            row[-1] -= int(recording.get_input_vector(member)[position])
        else:
            row[len(columns) + honest_members.index(member)] = 1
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
    assert len({share.block for _, share in list_messages(recording, BlockShare)}) > BLOCK_COUNT // 2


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
    grants = list_messages(recording, Dealing)
    holders = {grant.role: holder for (dealer, holder), grant in grants if dealer == member}
    functions = compute_revealed_functions(recording, list(holders.values())[:3], position)
    assert describe_sum(recording, [member], position) in functions


def test_control_all_three_lane_mask_issuers_learn_the_sum_on_a_withheld_lane(recording):
    issuers, position = recording.manifest.lane_mask_issuers, list_lane_positions(recording, False)[0]
    expected = describe_sum(recording, list_honest_counted(recording, issuers), position)
    assert expected in compute_revealed_functions(recording, issuers, position)
