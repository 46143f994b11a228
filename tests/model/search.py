"""Explicit-state search over all behaviors of a few members that interact only through quorum certificates.

The cheaters sign everything and lead every view, and the network may show any certificate to any member at
any later time. So the global state is what each honest member has signed, with its local state. Steps that
sign nothing are invisible to the others. The search therefore keeps the set of all local states that a member
may be in (the subset construction), and treats the honest members as interchangeable.
"""

from collections import defaultdict
from functools import cache
from typing import NamedTuple


class SearchResult(NamedTuple):
    counterexample: tuple | None
    """A sequence of honest votes whose certificates are unsafe."""
    certificate_sets: set[frozenset]
    """Each set of certificates that has been reached."""
    state_count: int


class MemberAutomaton:
    """One honest member, whose state is a set of local states.

    `model.iterate_steps(member, certificates)` yields each next local state, with a vote or None.
    """

    def __init__(self, model):
        self.initial_members = frozenset([model.initial_member])
        self.find_reachable, self.list_votes = cache(self._find_reachable), cache(self._list_votes)
        self._list_steps = cache(lambda *arguments: list(model.iterate_steps(*arguments)))
        self._intern_members = cache(lambda members: members)

    def _find_reachable(self, members, certificates):
        """Return the local states after any steps. Their votes are lost, or add nothing to `certificates`."""
        visited, pending = set(members), list(members)
        while pending:
            for member, _ in self._list_steps(pending.pop(), certificates):
                if member not in visited:
                    visited.add(member)
                    pending.append(member)
        return self._intern_members(frozenset(visited))

    def _list_votes(self, members, certificates):
        """Map each vote that one of `members` can cast to the local states after it."""
        successors = defaultdict(set)
        for member in members:
            for successor, vote in self._list_steps(member, certificates):
                successors[vote].add(successor)
        return {vote: frozenset(states) for vote, states in successors.items() if vote is not None}


def search_model(model, member_count=4, quorum=3, cheater_count=1):
    automaton = MemberAutomaton(model)

    def create_state(certificates, entries):
        entries = [
            (votes - certificates, automaton.find_reachable(members, certificates))
            for votes, members in entries
        ]
        return certificates, tuple(sorted(entries, key=hash))

    initial_entry = frozenset(), automaton.initial_members
    initial_state = create_state(frozenset(), [initial_entry] * (member_count - cheater_count))
    traces, stack = {initial_state: ()}, [initial_state]
    while stack and model.is_safe(stack[-1][0]):
        certificates, entries = state = stack.pop()
        for index, (votes, members) in enumerate(entries):
            for vote, successors in automaton.list_votes(members, certificates).items():
                if vote in votes or vote in certificates:
                    continue
                next_entries = [*entries[:index], (votes | {vote}, successors), *entries[index + 1 :]]
                has_quorum = sum(vote in votes for votes, _ in next_entries) + cheater_count >= quorum
                next_state = create_state(certificates | {vote} if has_quorum else certificates, next_entries)
                if next_state not in traces:
                    traces[next_state] = (*traces[state], vote)
                    stack.append(next_state)
    return SearchResult(traces[stack[-1]] if stack else None, {state[0] for state in traces}, len(traces))
