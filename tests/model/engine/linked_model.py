"""One member's inputs to sessions of one topic and period, in chains that each roster version seals.

Each chain is an atomic log. A manifest's voters act as one, with a summary of each earlier chain that may be
arbitrarily outdated. The member has an input in every session, and keeps no record of its own.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.period_model import COUNTED_TWICE
from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.state_search import Model, Transition, replace_item


class LinkRule(Enum):
    SEALED_CHAIN_ADMITS_ONLY_RESERVED_SESSIONS = auto()
    SUMMARY_FOLLOWS_THE_SEAL = auto()
    SUMMARY_LISTS_RESERVED_SESSIONS = auto()
    VOTER_HAS_EVERY_EARLIER_SUMMARY = auto()
    VOTER_DROPS_THE_MEMBERS_OF_A_SUMMARY = auto()
    VOTER_AWAITS_A_PENDING_SESSION = auto()
    DEFERRAL_NAMES_ONE_LATER_SESSION = auto()
    DEFERRED_SESSION_AWAITS_THE_LATER_ONE = auto()
    DEFERRED_SESSION_DROPS_THE_MEMBERS_OF_THE_LATER_ONE = auto()


class Status(Enum):
    UNANNOUNCED = auto()
    ANNOUNCED = auto()
    RESERVED = auto()
    ADMITTED = auto()
    REFUSED = auto()
    COUNTED = auto()
    DROPPED = auto()
    """It was opened without the member."""


ENDED = (Status.REFUSED, Status.COUNTED, Status.DROPPED)


class Session(NamedTuple):
    chain: int
    status: Status = Status.UNANNOUNCED
    later_indexes: frozenset = frozenset()
    """The sessions behind which it is deferred."""


class State(NamedTuple):
    sessions: tuple
    summaries: tuple
    """Per chain, None or its sessions as the later voters know them."""
    sealed_count: int = 0


class LinkedModel(Model):
    def __init__(self, session_chains, removed_rule=None):
        """`session_chains` has the chain of each session."""
        super().__init__(removed_rule)
        self._session_chains = session_chains

    def list_initial_states(self):
        return [State(tuple(map(Session, self._session_chains)), (None,) * max(self._session_chains))]

    def iterate_transitions(self, state):
        for index, session in enumerate(state.sessions):
            for label, successor, is_honest in self._iterate_session_steps(state, index, session):
                sessions = replace_item(state.sessions, index, successor)
                yield Transition((label, index), state._replace(sessions=sessions), is_honest)
        if state.sealed_count < len(state.summaries):
            sessions = tuple(
                item._replace(status=Status.RESERVED)
                if (item.chain, item.status) == (state.sealed_count, Status.ANNOUNCED)
                else item
                for item in state.sessions
            )
            yield Transition(("seal",), State(sessions, state.summaries, state.sealed_count + 1), False)
        for chain in range(len(state.summaries)):
            if self.allows(LinkRule.SUMMARY_FOLLOWS_THE_SEAL, chain < state.sealed_count):
                summaries = replace_item(state.summaries, chain, self._summarize_chain(state, chain))
                yield Transition(("summarize", chain), state._replace(summaries=summaries))

    def find_violation(self, state):
        statuses = [session.status for session in state.sessions]
        if statuses.count(Status.COUNTED) > 1:
            return COUNTED_TWICE
        return LOST_REQUEST if Status.DROPPED in statuses and Status.COUNTED not in statuses else None

    def is_goal(self, state):
        return all(item.status is Status.UNANNOUNCED or item.status in ENDED for item in state.sessions)

    def _summarize_chain(self, state, chain):
        statuses = [Status.ADMITTED, Status.COUNTED]
        statuses += [Status.RESERVED] * self.enforces(LinkRule.SUMMARY_LISTS_RESERVED_SESSIONS)
        return tuple(item for item in state.sessions if item.chain == chain and item.status in statuses)

    def _iterate_session_steps(self, state, index, session):
        status, is_sealed = session.status, session.chain < state.sealed_count
        if status is Status.UNANNOUNCED and session.chain <= state.sealed_count:
            yield Transition("announce", session._replace(status=Status.ANNOUNCED), False)
        if status is Status.ANNOUNCED and is_sealed:
            yield Transition("refuse as overtaken", session._replace(status=Status.REFUSED))
        if status is Status.RESERVED or (
            status is Status.ANNOUNCED
            and self.allows(LinkRule.SEALED_CHAIN_ADMITS_ONLY_RESERVED_SESSIONS, not is_sealed)
        ):
            yield Transition("admit", session._replace(status=Status.ADMITTED))
        if status in (Status.RESERVED, Status.ADMITTED):
            yield Transition("cancel", Session(session.chain, Status.REFUSED), False)
            for later_index, later in enumerate(state.sessions):
                if later.chain > session.chain and later.status is Status.ADMITTED:
                    yield Transition(
                        "defer", session._replace(later_indexes=session.later_indexes | {later_index})
                    )
        if (
            status is Status.ADMITTED
            and (is_dropped := self._judge_member(state, index, session)) is not None
        ):
            yield Transition("open", Session(session.chain, Status.DROPPED if is_dropped else Status.COUNTED))

    def _judge_member(self, state, index, session):
        """Return whether the manifest drops the member, or None while it must wait."""
        summaries = state.summaries[: session.chain]
        if not self.allows(LinkRule.VOTER_HAS_EVERY_EARLIER_SUMMARY, None not in summaries):
            return None
        earlier = [item for summary in summaries for item in summary or ()]
        for item in earlier:
            is_deferred = index in item.later_indexes or (
                item.later_indexes and self.allows(LinkRule.DEFERRAL_NAMES_ONE_LATER_SESSION)
            )
            if not self.allows(LinkRule.VOTER_AWAITS_A_PENDING_SESSION, item.status in ENDED or is_deferred):
                return None
        later = [state.sessions[later_index] for later_index in session.later_indexes]
        if not self.allows(
            LinkRule.DEFERRED_SESSION_AWAITS_THE_LATER_ONE, all(item.status in ENDED for item in later)
        ):
            return None
        known = [item for item in state.sessions if item.chain == session.chain]
        known += earlier * self.enforces(LinkRule.VOTER_DROPS_THE_MEMBERS_OF_A_SUMMARY)
        known += later * self.enforces(LinkRule.DEFERRED_SESSION_DROPS_THE_MEMBERS_OF_THE_LATER_ONE)
        return any(item.status is Status.COUNTED for item in known)
