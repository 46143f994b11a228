"""The kinds of record in a node's store, and the names that backups must recognize."""

import re
from enum import Enum, auto
from typing import NamedTuple

MAX_INLINE_SIZE = 512
EPHEMERAL_SEGMENT = "/ephemeral/"
OWN_KEY = "witness/own"
"""The member's progress record. Each roster version that has run on the disk has one."""
RESTORED_KEY = "witness/backup"
"""Present in a backup, and after its restore until the first check has ended."""


class LossAction(Enum):
    """What an engine does at its start about a value without an intact copy."""

    RESET = auto()
    """The roster version starts as on an empty disk, but with the locks and submissions."""
    DELETE = auto()
    """The key is deleted. Peers resupply the value if it is needed."""
    DELEGATE = auto()
    """The key stays in `list_lost_keys` for the component that has written it."""


class Redundancy(Enum):
    """What the store writes beside a large value."""

    NONE = auto()
    PARITY = auto()
    """An eighth of its size, which repairs any one page."""
    COPY = auto()


class RecordKind(NamedTuple):
    loss_action: LossAction = LossAction.RESET
    is_replaceable: bool = False
    """Whether a value that stays unreadable counts as lost. The archive's mirror has only its key."""
    redundancy: Redundancy = Redundancy.COPY
    is_backed_up: bool = True
    max_inline_size: int = MAX_INLINE_SIZE
    """Up to this size a value is in the log and in memory, and needs no synchronization of its own."""
    is_commit_deferrable: bool = False
    """Whether hundreds of members cause such a write at the same time, and no closed session awaits one."""


_SHARING_KIND = RecordKind(LossAction.DELETE, is_replaceable=True, redundancy=Redundancy.PARITY)

RECORD_KINDS = {
    # Every member has these, or derives them.
    "outcome/": RecordKind(LossAction.DELEGATE, is_replaceable=True, redundancy=Redundancy.NONE),
    "lock/history/.*/record$": RecordKind(
        LossAction.DELEGATE, is_replaceable=True, redundancy=Redundancy.NONE
    ),
    "node/figures/": RecordKind(is_replaceable=True, redundancy=Redundancy.NONE),
    # A lost vote or register makes the member abstain, and a sharing survives only 28 lost shares.
    "scratch/": RecordKind(LossAction.DELEGATE, is_replaceable=True),
    "register/[^/]*/version/": RecordKind(LossAction.DELEGATE, is_commit_deferrable=True),
    "register/": RecordKind(LossAction.DELEGATE),
    "entry/shares/record/": _SHARING_KIND._replace(is_commit_deferrable=True),
    "entry/(?:shares|offsets|lane-masks|floor)/": _SHARING_KIND,
    "snapshot/list/|repair/|entry/refused-withdrawals/": RecordKind(LossAction.DELETE, is_replaceable=True),
    "submission/|lock/|counted-versions/|liars$": RecordKind(LossAction.DELEGATE),
    # A burst writes and reads these between its close and its results.
    "(?:un)?finished/": RecordKind(max_inline_size=4 * MAX_INLINE_SIZE),
    # No copy of a prekey may outlive its deletion.
    f"prekeys{EPHEMERAL_SEGMENT}": RecordKind(LossAction.DELEGATE, is_backed_up=False),
}
"""By the pattern of a key's start, after any namespace. Other keys have the defaults, which are safe."""

_DEFAULT_KIND = RecordKind()
_KINDS = list(RECORD_KINDS.values())
_KEY_PATTERN = re.compile("(?:^|/)(?:" + "|".join(f"({pattern})" for pattern in RECORD_KINDS) + ")")


def get_record_kind(key: str) -> RecordKind:
    match = _KEY_PATTERN.search(key)
    return _KINDS[match.lastindex - 1] if match and match.lastindex else _DEFAULT_KIND


_PRIVATE_PATTERN = re.compile(
    "(?:roster/[^/]+/)?(?:submission|input-request|counted-versions/query|unshared-request)/"
    "|lock/(?:summary|replaced-summary|repeat-filter|exposure/set)/"
    "|node/(?:checked-files|limit-readings|read-options|standing-notices|profit-sessions)/"
    "|node/(?:exported-loads|exported-load-uses|latest-export-use|pending-exports|submitted-exports)/"
)


def is_private_record(key: str) -> bool:
    """Return whether the value can show this member's costs, so that `membership.record_cipher` covers it."""
    return _PRIVATE_PATTERN.match(key) is not None
