"""One member's inputs to several sessions of one topic and period, across amendments in the chain.

The chain is an atomic log, which `slot_model` and `chain_model` justify. A register is atomic too, which
`register_model` justifies. Every amendment replaces the member's key and moves its home shard, so keys and
home shards are numbered like roster versions. The member keeps no record of its own: it may have any disk.
"""

import itertools
from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.state_search import Model, Transition, replace_item

COUNTED_TWICE = "a member is counted twice in one period"
STALE_ROSTER = "a session is admitted under a superseded roster version"


class PeriodRule(Enum):
    RECEIPT_NEEDS_AN_ADMITTED_SESSION = auto()
    ADMISSION_NEEDS_THE_CURRENT_ROSTER = auto()
    VERIFIER_CHECKS_THE_HOME_SHARD = auto()
    SESSION_KEEPS_ITS_HOME_SHARDS = auto()
    MANIFEST_HAS_EVERY_SHARD = auto()
    VOTER_RECOMPUTES_THE_DROPPED_MEMBERS = auto()
    VOTER_FETCHES_THE_COUNTED_RECORD = auto()
    RECORD_USES_MEMBER_IDS = auto()
    RECORD_SURVIVES_AN_AMENDMENT = auto()
    RECORD_APPLIES_WITHIN_A_MANIFEST = auto()
    RECORD_INCLUDES_THE_OLD_ENGINE = auto()
    REFUSAL_RECORDS_NOBODY = auto()


class Status(Enum):
    UNANNOUNCED = auto()
    ANNOUNCED = auto()
    ADMITTED = auto()
    VOID = auto()
    """An amendment came before the admission."""
    STALE = auto()
    """It was admitted in spite of such an amendment."""
    REFUSED = auto()
    OPENED = auto()


class Entry(NamedTuple):
    shard: int
    key: int
    is_latest: bool = True


class Session(NamedTuple):
    status: Status = Status.UNANNOUNCED
    roster_version: int = 0
    entries: tuple = ()
    counted_entries: tuple = ()


class State(NamedTuple):
    sessions: tuple
    was_counted_by_old_engine: bool
    recorded_keys: frozenset
    roster_version: int = 0


class PeriodModel(Model):
    def __init__(self, session_count, amendment_count, removed_rule=None):
        super().__init__(removed_rule)
        self._session_count = session_count
        self._amendment_count = amendment_count

    def list_initial_states(self):
        sessions = (Session(),) * self._session_count
        old_keys = frozenset([0] if self.enforces(PeriodRule.RECORD_INCLUDES_THE_OLD_ENGINE) else [])
        return [State(sessions, False, frozenset()), State(sessions, True, old_keys)]

    def iterate_transitions(self, state):
        for index, session in enumerate(state.sessions):
            for label, successor, is_honest in self._iterate_session_steps(state, session):
                sessions = replace_item(state.sessions, index, successor)
                next_state = state._replace(sessions=sessions)
                if successor.status is Status.REFUSED and self.allows(PeriodRule.REFUSAL_RECORDS_NOBODY):
                    keys = state.recorded_keys.union(entry.key for entry in session.entries)
                    next_state = next_state._replace(recorded_keys=keys)
                yield Transition((*label, "session", index), next_state, is_honest)
        if state.roster_version < self._amendment_count:
            keys = (
                state.recorded_keys if self.enforces(PeriodRule.RECORD_SURVIVES_AN_AMENDMENT) else frozenset()
            )
            successor = state._replace(roster_version=state.roster_version + 1, recorded_keys=keys)
            yield Transition(("amend",), successor, False)
        admitted = [
            index for index, session in enumerate(state.sessions) if session.status is Status.ADMITTED
        ]
        for count in range(1, len(admitted) + 1):
            for indexes in itertools.permutations(admitted, count):
                yield Transition(("manifest", indexes), self._apply_manifest(state, indexes))

    def find_violation(self, state):
        count = state.was_counted_by_old_engine + sum(len(item.counted_entries) for item in state.sessions)
        if count > 1:
            return COUNTED_TWICE
        for session in state.sessions:
            if session.status is Status.STALE:
                return STALE_ROSTER
            is_omitted = session.status is Status.VOID or (session.status is Status.OPENED and count == 0)
            if (session.entries and is_omitted) or not all(
                item.is_latest for item in session.counted_entries
            ):
                return LOST_REQUEST
        return None

    def is_goal(self, state):
        return not any(session.status in (Status.ANNOUNCED, Status.ADMITTED) for session in state.sessions)

    def _iterate_session_steps(self, state, session):
        if session.status is Status.UNANNOUNCED:
            for version in range(state.roster_version + 1):
                yield Transition(("announce under", version), Session(Status.ANNOUNCED, version), False)
        elif session.status is Status.ANNOUNCED:
            if session.roster_version == state.roster_version:
                yield Transition(("admit",), session._replace(status=Status.ADMITTED))
            elif self.allows(PeriodRule.ADMISSION_NEEDS_THE_CURRENT_ROSTER):
                yield Transition(("admit",), session._replace(status=Status.STALE))
            else:
                yield Transition(("void",), session._replace(status=Status.VOID))
            if self.allows(PeriodRule.RECEIPT_NEEDS_AN_ADMITTED_SESSION):
                yield from self._iterate_submissions(state, session)
        elif session.status is Status.ADMITTED:
            yield Transition(("refuse",), session._replace(status=Status.REFUSED, entries=()), False)
            yield from self._iterate_submissions(state, session)

    def _iterate_submissions(self, state, session):
        shards = {session.roster_version}
        if self.allows(PeriodRule.SESSION_KEEPS_ITS_HOME_SHARDS):
            shards = {state.roster_version}
        if self.allows(PeriodRule.VERIFIER_CHECKS_THE_HOME_SHARD):
            shards = range(self._amendment_count + 1)
        for shard, key in itertools.product(shards, range(session.roster_version, state.roster_version + 1)):
            others = [entry._replace(is_latest=False) for entry in session.entries if entry.shard != shard]
            entries = tuple(sorted([*others, Entry(shard, key)]))
            yield Transition(("acknowledge", Entry(shard, key)), session._replace(entries=entries), False)

    def _apply_manifest(self, state, indexes):
        sessions = state.sessions
        keys = (
            state.recorded_keys if self.enforces(PeriodRule.VOTER_FETCHES_THE_COUNTED_RECORD) else frozenset()
        )
        for index in indexes:
            known_keys = (
                keys if self.enforces(PeriodRule.RECORD_APPLIES_WITHIN_A_MANIFEST) else state.recorded_keys
            )
            entries = tuple(entry for entry in sessions[index].entries if self._is_counted(entry, known_keys))
            keys = keys.union(entry.key for entry in entries)
            session = sessions[index]._replace(status=Status.OPENED, counted_entries=entries)
            sessions = replace_item(sessions, index, session)
        return state._replace(sessions=sessions, recorded_keys=keys)

    def _is_counted(self, entry, recorded_keys):
        """The coordinator omits `entry` if any missing check lets it."""
        if self.allows(PeriodRule.VOTER_RECOMPUTES_THE_DROPPED_MEMBERS):
            return False
        if entry.shard > 0 and self.allows(PeriodRule.MANIFEST_HAS_EVERY_SHARD):
            return False
        if self.allows(PeriodRule.RECORD_USES_MEMBER_IDS):
            return entry.key not in recorded_keys
        return not recorded_keys
