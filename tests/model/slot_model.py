"""The rules of `consensus.voter` in one slot, with any number of restarts. The slot must have one decision.

The witnesses are taken as correct: they accept exactly the disks from the last witnessed write on.
"""

from enum import Enum, auto
from typing import NamedTuple

VALUES = ("a", "b")
NOTHING = (-1, None)


class SlotRule(Enum):
    ONE_PREPARE_PER_VIEW = auto()
    VIEWS_ONLY_INCREASE = auto()
    PREPARE_ONLY_THE_LOCKED_VALUE = auto()
    LOCK_ONLY_ADVANCES = auto()
    NO_COMMIT_AFTER_A_LATER_PREPARE = auto()
    RESERVATION_IS_WITNESSED = auto()
    LOCK_IS_WITNESSED = auto()
    RESTART_FORFEITS_THE_RESERVATION = auto()
    OLD_DISK_ABSTAINS = auto()


class Vote(NamedTuple):
    phase: str
    view: int
    value: str


class Disk(NamedTuple):
    """Each field is a view with a value. A `last_vote` without a value is a reservation."""

    last_vote: tuple = NOTHING
    lock: tuple = NOTHING


class Member(NamedTuple):
    disk: Disk = Disk()
    backup: Disk = Disk()
    """A copy of the disk that the witnesses would accept."""
    spent_view: int = -1
    witnessed_view: int = -1

    def store_fields(self, **fields):
        return self._replace(disk=self.disk._replace(**fields))

    def witness_disk(self):
        return self._replace(backup=self.disk, witnessed_view=self.disk.last_vote[0])


class SlotModel:
    initial_member = Member()

    def __init__(self, view_count, removed_rule=None):
        self._view_count = view_count
        self._removed_rule = removed_rule

    def is_safe(self, certificates):
        return len({vote.value for vote in certificates if vote.phase == "commit"}) <= 1

    def iterate_steps(self, member, certificates):
        yield member.witness_disk(), None
        yield member._replace(backup=member.disk), None
        for view in range(self._view_count):
            if self._allows(SlotRule.VIEWS_ONLY_INCREASE, view > member.disk.last_vote[0]):
                yield member.store_fields(last_vote=(view, None)), None
        for phase, view, value in certificates:
            if phase == "prepare" and self._allows(SlotRule.LOCK_ONLY_ADVANCES, view > member.disk.lock[0]):
                yield member.store_fields(lock=(view, value)), None
        yield from self._iterate_prepare_votes(member)
        yield from self._iterate_commit_votes(member)
        yield from self._iterate_restarts(member)

    def _allows(self, rule, condition=False):
        return condition or rule is self._removed_rule

    def _iterate_prepare_votes(self, member):
        (view, voted_value), (lock_view, locked_value) = member.disk
        for value in VALUES if view >= max(lock_view, 0) else ():
            is_unspent = self._allows(
                SlotRule.ONE_PREPARE_PER_VIEW, view > member.spent_view or value == voted_value
            )
            if is_unspent and self._allows(
                SlotRule.PREPARE_ONLY_THE_LOCKED_VALUE, locked_value in (None, value)
            ):
                is_released = self._allows(SlotRule.RESERVATION_IS_WITNESSED, member.witnessed_view == view)
                voter = member.store_fields(last_vote=(view, value))._replace(spent_view=view)
                yield voter, Vote("prepare", view, value) if is_released else None

    def _iterate_commit_votes(self, member):
        view, value = member.disk.lock
        if value and self._allows(SlotRule.NO_COMMIT_AFTER_A_LATER_PREPARE, view >= member.spent_view):
            voter = member if self._allows(SlotRule.LOCK_IS_WITNESSED) else member.witness_disk()
            yield voter, Vote("commit", view, value)

    def _iterate_restarts(self, member):
        for disk, backup in ((member.disk, member.backup), (member.backup, member.disk)):
            view, value = disk.last_vote
            is_reusable = value is None and self._allows(SlotRule.RESTART_FORFEITS_THE_RESERVATION)
            yield Member(disk, backup, spent_view=view - is_reusable), None
        if self._allows(SlotRule.OLD_DISK_ABSTAINS):  # An abstaining member has no further steps.
            yield Member(), None
