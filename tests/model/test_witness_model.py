"""No two processes of a member with a wide group vote in one slot, across an upgrade from release 0.5.0.

Any number of processes start from any copy of any disk, and run at the same time. They are ordered by epoch.
A check finds a vote, or fences its process, unless its answers share only faulty witnesses with the vote's
acknowledgements. A process that has found a vote abstains, and so do those that start from its disk.
"""

from enum import Enum, auto
from itertools import product
from typing import NamedTuple

import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.liveness.witness import (
    compute_thresholds,
    compute_vote_write_counts,
    list_witness_groups,
)
from peermean.testing.simulator import create_members

PROCESS_COUNT = 4


class Rule(Enum):
    ONE_MORE_NEIGHBOR_ACKNOWLEDGES = auto()
    SUBSTITUTES_WITNESS_NO_VOTE = auto()
    FIRST_CHECK_IS_FULL = auto()
    REDUCED_CHECK_HAS_THE_WIDE_GROUP = auto()


class Process(NamedTuple):
    is_upgraded: bool
    read_counts: dict[int, int]
    has_passed_check: bool


def find_double_vote(roster, member, omitted_rule=None):
    """Return processes of which the last misses an earlier one's vote, or None."""
    groups = list_witness_groups(roster, member)
    wide_index = len(groups) - 1
    thresholds = [compute_thresholds(roster, len(group)) for group in groups]
    wide_fault_count = min(roster.byzantine_bound, FAULT_BOUND * (1 + len(groups[0])))
    fault_counts = [FAULT_BOUND] * wide_index + [wide_fault_count]
    full_reads = {index: item.read_count for index, item in enumerate(thresholds)}
    reduced_reads = {0: full_reads[0] - 1, wide_index: full_reads[wide_index]}
    released_writes = {index: thresholds[index].write_count for index in range(wide_index)}
    writes = compute_vote_write_counts(roster, groups)
    if omitted_rule is Rule.ONE_MORE_NEIGHBOR_ACKNOWLEDGES:
        writes[0] = released_writes[0]
    elif omitted_rule is Rule.SUBSTITUTES_WITNESS_NO_VOTE:
        writes = released_writes | writes
    elif omitted_rule is Rule.REDUCED_CHECK_HAS_THE_WIDE_GROUP:
        del reduced_reads[wide_index]

    def can_miss_vote(reader, voter):
        return any(
            count + reader.read_counts.get(index, 0) - len(groups[index]) <= fault_counts[index]
            for index, count in (writes if voter.is_upgraded else released_writes).items()
        )

    def extend_history(history):
        if len(history) == PROCESS_COUNT:
            return None
        for is_upgraded, parent, has_passed_check in product((False, True), (None, *history), (False, True)):
            if not is_upgraded and any(process.is_upgraded for process in history):
                continue  # The releases have different protocol versions.
            is_marked = parent is not None and parent.is_upgraded and parent.has_passed_check
            is_reduced = is_upgraded and (is_marked or omitted_rule is Rule.FIRST_CHECK_IS_FULL)
            process = Process(is_upgraded, reduced_reads if is_reduced else full_reads, has_passed_check)
            for index, voter in enumerate(history):
                # A disk may predate a vote of its own process, but has every vote that its check has found.
                is_known = is_marked and any(item is parent for item in history[index + 1 :])
                is_missed = voter.has_passed_check and not is_known and can_miss_vote(process, voter)
                if has_passed_check and is_missed:
                    return (*history, process)
            if counterexample := extend_history((*history, process)):
                return counterexample
        return None

    return extend_history(())


@pytest.mark.parametrize(("member_count", "degree"), [(16, 8), (24, 8), (40, 8), (40, 12), (300, 8)])
def test_no_check_misses_a_vote(member_count, degree):
    roster = create_members(member_count, degree, 0)[1]
    members = {
        tuple(map(len, groups)): member
        for member in range(member_count)
        if len((groups := list_witness_groups(roster, member))[-1]) > degree
    }
    assert members
    assert not any(find_double_vote(roster, member) for member in members.values())


@pytest.mark.parametrize("rule", Rule)
def test_check_can_miss_a_vote_without_a_rule(rule):
    roster = create_members(40, 8, 0)[1]
    member = next(member for member in range(40) if len(list_witness_groups(roster, member)) > 2)
    assert find_double_vote(roster, member, rule)
