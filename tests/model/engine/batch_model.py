"""One certified header for several sessions, which freeze and finish at different times.

Each session has its own version in the header and its own register, so `register_model` applies to each.
This model checks what they share: the `Register` frame, its answer and the stored header.
"""

from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct, replace_item


class BatchRule(Enum):
    REGISTERED_NAMES_ITS_SESSIONS = auto()
    FROZEN_SESSION_BLOCKS_NO_OTHER = auto()
    HEADER_IS_KEPT_UNTIL_THE_LAST_OUTCOME = auto()


class Table(NamedTuple):
    """One holder's state for one session. A holder is a tuple of tables, and a state a tuple of holders."""

    has_entry: bool = False
    has_acknowledged: bool = False
    is_frozen: bool = False
    has_reported_nothing: bool = False


class BatchModel(Model):
    def __init__(self, quorums, session_count, removed_rule=None):
        super().__init__(removed_rule)
        self._quorums = quorums
        self._session_count = session_count

    def list_initial_states(self):
        return [((Table(),) * self._session_count,) * self._quorums.honest_count]

    def iterate_transitions(self, state):
        for holder, others in iterate_distinct(state):
            for label, successor, is_honest in self._iterate_holder_steps(state, holder):
                yield Transition(label, insert_sorted(others, successor), is_honest)

    def find_violation(self, state):
        quorums = self._quorums
        for tables in zip(*state, strict=True):
            acknowledgement_count = quorums.cheater_count + sum(table.has_acknowledged for table in tables)
            omission_count = quorums.cheater_count + sum(table.has_reported_nothing for table in tables)
            if acknowledgement_count >= quorums.write_quorum and omission_count >= quorums.report_quorum:
                return LOST_REQUEST
        return None

    def is_goal(self, state):
        return all(
            any(table.is_frozen for table in tables)
            or sum(table.has_acknowledged for table in tables) >= self._quorums.write_quorum
            for tables in zip(*state, strict=True)
        )

    def _iterate_holder_steps(self, state, holder):
        frozen_count = sum(table.is_frozen for table in holder)
        if frozen_count == 0 or (
            frozen_count < len(holder) and self.enforces(BatchRule.FROZEN_SESSION_BLOCKS_NO_OTHER)
        ):
            yield Transition(("Registered",), tuple(map(self._register_entry, holder)))
        for session, table in enumerate(holder):
            if not table.is_frozen:
                frozen_table = table._replace(is_frozen=True, has_reported_nothing=not table.has_entry)
                yield Transition(("freeze", session), replace_item(holder, session, frozen_table), False)
            report_count = self._quorums.cheater_count + sum(item[session].is_frozen for item in state)
            if table.is_frozen and report_count >= self._quorums.report_quorum:
                successor = replace_item(holder, session, table._replace(has_entry=False))
                if self.allows(BatchRule.HEADER_IS_KEPT_UNTIL_THE_LAST_OUTCOME):
                    successor = tuple(item._replace(has_entry=False) for item in holder)
                yield Transition(("outcome", session), successor, False)

    def _register_entry(self, table):
        if not table.is_frozen:
            return table._replace(has_entry=True, has_acknowledged=True)
        if self.allows(BatchRule.REGISTERED_NAMES_ITS_SESSIONS, table.has_entry):
            return table._replace(has_acknowledged=True)
        return table
