"""Breadth-first search over all states of a model, for safety and for progress.

Safety: no reachable state has a violation. Progress: from every reachable state, honest transitions alone
lead to a goal state. So progress needs no help from a cheater, and no further fault or request.
"""

from array import array
from typing import NamedTuple

NO_PROGRESS = "no progress"


class Quorums(NamedTuple):
    """The sizes of one shard, in share indexes. Cheating indexes have no state, and may answer anything."""

    index_count: int
    cheater_count: int
    threshold: int
    receipt_quorum: int
    write_quorum: int
    report_quorum: int
    opening_quorum: int

    @classmethod
    def create_tight(cls, index_count, cheater_count, threshold):
        """Return quorums in which a read has `threshold` honest indexes, and shares one with each write."""
        read_quorum = threshold + cheater_count
        write_quorum = index_count + cheater_count + 1 - read_quorum
        return cls(index_count, cheater_count, threshold, read_quorum, write_quorum, read_quorum, read_quorum)

    @property
    def honest_count(self):
        return self.index_count - self.cheater_count


class Transition(NamedTuple):
    label: tuple
    state: tuple
    is_honest: bool = True
    """False for a fault, a cheater's action or a new request: progress must not depend on it."""


class CheckResult(NamedTuple):
    violation: str | None
    trace: tuple
    state_count: int


class Model:
    """Subclasses define `list_initial_states`, `iterate_transitions` and `is_goal`."""

    def __init__(self, removed_rule=None):
        self.removed_rule = removed_rule

    def find_violation(self, state):
        """Return the name of a safety property that `state` violates, or None."""

    def allows(self, rule, condition=False):
        """Return whether `condition`, which `rule` demands, holds or is not demanded in this mutation."""
        return condition or rule is self.removed_rule

    def enforces(self, rule):
        return rule is not self.removed_rule


def replace_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


def iterate_distinct(holders):
    """Yield each distinct item of the sorted tuple `holders`, with a tuple of the other items."""
    for index, holder in enumerate(holders):
        if index == 0 or holder != holders[index - 1]:
            yield holder, holders[:index] + holders[index + 1 :]


def insert_sorted(holders, holder):
    """Holders are interchangeable, so a state lists them in sorted order."""
    return tuple(sorted((*holders, holder)))


def check_model(model):
    """Return the first violation with a shortest trace to it, or else the number of reachable states."""
    states = list(dict.fromkeys(model.list_initial_states()))
    initial_count = len(states)
    indexes = {state: index for index, state in enumerate(states)}
    parents = array("I", range(initial_count))
    honest_predecessors = [array("I") for _ in states]

    def create_result(violation, index):
        labels = []
        while index >= initial_count:
            transitions = model.iterate_transitions(states[parents[index]])
            labels.append(next(label for label, state, _ in transitions if state == states[index]))
            index = parents[index]
        return CheckResult(violation, (("start", states[index]), *reversed(labels)), len(states))

    for index, state in enumerate(states):  # The list is also the queue, and grows during the loop.
        if violation := model.find_violation(state):
            return create_result(violation, index)
        for _, successor, is_honest in model.iterate_transitions(state):
            successor_index = indexes.setdefault(successor, len(states))
            if successor_index == len(states):
                states.append(successor)
                parents.append(index)
                honest_predecessors.append(array("I"))
            if is_honest and successor_index != index:
                honest_predecessors[successor_index].append(index)

    goal_indexes = [index for index, state in enumerate(states) if model.is_goal(state)]
    blocked_indexes = _find_blocked_indexes(goal_indexes, honest_predecessors)
    if blocked_indexes:
        return create_result(NO_PROGRESS, min(blocked_indexes))
    return CheckResult(None, (), len(states))


def _find_blocked_indexes(goal_indexes, predecessors):
    blocked_indexes, stack = set(range(len(predecessors))).difference(goal_indexes), list(goal_indexes)
    while stack:
        for index in predecessors[stack.pop()]:
            if index in blocked_indexes:
                blocked_indexes.remove(index)
                stack.append(index)
    return blocked_indexes
