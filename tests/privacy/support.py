"""Coalitions, positions and expected results for the privacy tests."""

import numpy as np

from peermean.crypto.field import MODULUS
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, ROW_COUNT
from peermean.statistics.layout import PUBLIC_GROUP
from peermean.testing.placement import place_cheaters
from tests.privacy.equations import add_forms, describe_sum, find_functions

VICTIM = 1


def place_coalition(recording, victim=VICTIM):
    """Return a coalition within the bound that has the victim's issuer, and the most of its home shard."""
    issuer, shard = (
        recording.assignment.placements[victim].issuers[0],
        recording.assignment.get_home_shard(victim),
    )
    candidates = (
        place_cheaters(recording.roster.neighbors, None, seed, excluded=(victim,)) for seed in range(200)
    )
    return set(max((item for item in candidates if issuer in item), key=shard.count_share_indexes))


def capture_shard(shard, candidates):
    """Return the fewest of `candidates` that hold more than 16 share indexes of `shard`."""
    coalition = []
    for member in sorted(candidates, key=shard.holders.count, reverse=True):
        if shard.count_share_indexes(coalition) <= PRIVACY_THRESHOLD:
            coalition.append(member)
    assert shard.count_share_indexes(coalition) > PRIVACY_THRESHOLD
    return coalition


def capture_basis(shard, candidates):
    """Like `capture_shard`, with the 20 indexes that determine all four positions of a column."""
    coalition = []
    for member in sorted(candidates, key=shard.holders.count, reverse=True):
        if shard.count_share_indexes(coalition) < PRIVACY_THRESHOLD + ROW_COUNT:
            coalition.append(member)
    return coalition


def list_positions(session, kind):
    """Return the aligned positions of the counts, or of the published or the withheld lanes."""
    if kind == "count":
        return np.flatnonzero(session.groups == PUBLIC_GROUP).tolist()
    lanes = [
        index
        for index, lane in enumerate(session.result.lanes)
        if (lane.mean is None) == (kind == "withheld")
    ]
    return np.flatnonzero(np.isin(session.groups, lanes)).tolist()


def find_cost_position(recording, session, member=VICTIM):
    """Return a position at which the input of `member` has a part of a cost."""
    return int(np.argmax(np.where(session.groups >= 0, recording.encode_input(session, member), 0)))


def list_result_functions(recording, session, coalition, position):
    """Return what the result itself says about the honest inputs in the column of `position`."""
    members = [member for member in session.counted if member not in coalition]
    opened = {*list_positions(session, "count"), *list_positions(session, "published")}
    start = position - position % ROW_COUNT
    positions = [item for item in range(start, start + ROW_COUNT) if item in opened]
    return [describe_sum(recording, session, members, item) for item in positions]


def is_input_revealed(observer, session, member=VICTIM):
    """Return whether `observer` computes a cost of `member` exactly."""
    position = find_cost_position(observer.recording, session, member)
    expected = describe_sum(observer.recording, session, [member], position)
    assert expected[1] > 0
    return expected in find_functions(observer, session, position)


def list_excess_functions(observer, session, position=None):
    """Return the determined functions beyond the result, by default at a cost of the victim."""
    recording = observer.recording
    position = find_cost_position(recording, session) if position is None else position
    expected = list_result_functions(recording, session, observer.coalition, position)
    return [function for function in find_functions(observer, session, position) if function not in expected]


def is_withheld_sum_revealed(observer, session):
    """Return whether the determined functions span the honest members' sum on a withheld lane."""
    position = list_positions(session, "withheld")[0]
    members = [member for member in session.counted if member not in observer.coalition]
    form, value = describe_sum(observer.recording, session, members, position)
    for function, function_value in find_functions(observer, session, position):
        factor = form.get(min(function), 0)  # In the reduced echelon form, no other function has that pivot.
        form, value = add_forms((1, form), (-factor, function)), value - factor * function_value
    return not any(form.values()) and value % MODULUS == 0
