"""Holders lose their disks before their reports, some without having joined the session.

Each of 5 holders has one index, and 3 are a read quorum. One sharing is dealt at the admission. A holder that
is off then can derive its share later, unless it has lost its prekey. Witnesses expose the loss of a disk,
but show only the sessions that it has joined. The session ends with an opening, or as lost.
"""

from enum import Enum, auto
from itertools import combinations_with_replacement
from typing import NamedTuple

from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct

HOLDER_COUNT, READ_QUORUM = 5, 3
UNOPENABLE_MANIFEST = "the manifest has a sharing with too few shares"


class StaleRule(Enum):
    STALE_HOLDER_ABSTAINS_AT_THE_CLOSE = auto()
    DISK_CHECK_COVERS_EARLIER_FREEZES = auto()
    LOSS_IS_STORED = auto()


class Holder(NamedTuple):
    has_joined: bool
    has_share: bool = True
    is_checked: bool = True
    knows_loss: bool = False
    table: str = "open"
    """Then "frozen" and "reported", or "abstaining"."""


class StaleSessionModel(Model):
    def list_initial_states(self):
        return list(combinations_with_replacement([Holder(False), Holder(True)], HOLDER_COUNT))

    def find_violation(self, holders):
        has_manifest = _count_tables(holders, "reported") >= READ_QUORUM
        is_openable = sum(holder.has_share for holder in holders) >= READ_QUORUM
        return UNOPENABLE_MANIFEST if has_manifest and not is_openable else None

    def is_goal(self, holders):
        is_lost = _count_tables(holders, "abstaining") > HOLDER_COUNT - READ_QUORUM
        return is_lost or _count_tables(holders, "reported") >= READ_QUORUM

    def iterate_transitions(self, holders):
        for holder, others in iterate_distinct(holders):
            for label, successor, is_honest in self._iterate_steps(holder):
                yield Transition((label, holder), insert_sorted(others, successor), is_honest)

    def _iterate_steps(self, holder):
        if holder.table == "reported":
            return
        yield "lose the disk", Holder(holder.has_joined, has_share=False, is_checked=False), False
        if not self.enforces(StaleRule.LOSS_IS_STORED):
            yield "restart", holder._replace(knows_loss=False), False
        abstains_if_stale = self.enforces(StaleRule.STALE_HOLDER_ABSTAINS_AT_THE_CLOSE)
        if holder.table == "open":
            table = "abstaining" if holder.knows_loss and abstains_if_stale else "frozen"
            yield "freeze", holder._replace(table=table), True
        if not holder.is_checked:
            is_stale = holder.table == "frozen" and self.enforces(StaleRule.DISK_CHECK_COVERS_EARLIER_FREEZES)
            table = "abstaining" if holder.has_joined or (is_stale and abstains_if_stale) else holder.table
            yield "check the disk", holder._replace(is_checked=True, knows_loss=True, table=table), True
        elif holder.table == "frozen":
            yield "report", holder._replace(table="reported"), True


def _count_tables(holders, table):
    return sum(holder.table == table for holder in holders)
