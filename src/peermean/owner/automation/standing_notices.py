"""Stores how standing submissions differ from their files, for `peermean node status`."""

from collections.abc import Container, Iterable

import msgspec

from peermean.api.documents import SubmissionReceipt
from peermean.crypto.hashing import compute_digest
from peermean.owner.sessions import MemberStore

_NOTICES_PREFIX = "node/standing-notices/"
_MAX_LISTED_CHANGES = 10


class NoticeStore:
    """A notice lasts until its input is replaced, or its session has ended and the topic has a later one."""

    def __init__(self, store: MemberStore) -> None:
        self._store = store

    def save_notice(self, topic: str, session_id: str, text: str, unfinished_ids: Container[str]) -> None:
        notices = {key: item for key, item in self._read_notices(topic).items() if key in unfinished_ids}
        self._write_notices(topic, notices | {session_id: text})

    def delete_notice(self, topic: str, session_id: str) -> None:
        if session_id in (notices := self._read_notices(topic)):
            self._write_notices(topic, notices | {session_id: ""})

    def list_notices(self, topics: Iterable[str]) -> dict[str, str]:
        """Return the notices by session ID."""
        return {key: text for topic in topics for key, text in self._read_notices(topic).items()}

    def _read_notices(self, topic: str) -> dict[str, str]:
        return msgspec.json.decode(self._store.read(_get_key(topic)) or b"{}", type=dict[str, str])

    def _write_notices(self, topic: str, notices: dict[str, str]) -> None:
        self._store.write(
            _get_key(topic), msgspec.json.encode({key: text for key, text in notices.items() if text})
        )


def _get_key(topic: str) -> str:
    return _NOTICES_PREFIX + compute_digest("topic", topic)[:16].hex()


def describe_changes(receipt: SubmissionReceipt, unapproved_count: int) -> str:
    """Describe the values and rows that do not count as the file has them; empty if there are none."""
    changes = []
    if unapproved_count:
        changes.append(
            f"{unapproved_count} new or changed lanes are omitted, as if they were not in the catalog, "
            "until you submit to the topic yourself"
        )
    changes += [
        f"lane {limit.lane!r}: {limit.field} {limit.submitted:.15g} counts as {limit.limited:.15g}"
        for limit in receipt.limits
    ]
    changes += [f"row {row.row} was skipped: {row.reason}" for row in receipt.skipped_rows]
    changes += [f"row {outlier.row} is an outlier" for outlier in receipt.outliers if outlier.is_counted]
    unlisted_count = (
        len(changes[_MAX_LISTED_CHANGES:]) + receipt.skipped_row_count - len(receipt.skipped_rows)
    )
    return "; ".join(changes[:_MAX_LISTED_CHANGES] + [f"and {unlisted_count} more"] * (unlisted_count > 0))
