"""What a roster version has changed. That voids each older proposal with one of the same subjects.

The kinds of subjects are separate, so that neither a suspension nor a new key voids a member's expulsion.
"""

from collections.abc import Iterable, Mapping

from peermean.crypto.hashing import compute_digest
from peermean.membership.member import Member, Record
from peermean.membership.versions import AppliedProposal, RosterDraft

SUBJECT_SIZE = 8
ALLOWANCE_SETTING = "board allowance"


def compute_subjects(names_by_kind: Mapping[str, Iterable[str]]) -> frozenset[bytes]:
    return frozenset(
        compute_digest("proposal subject", kind, name)[:SUBJECT_SIZE]
        for kind, names in names_by_kind.items()
        for name in names
    )


def record_file(previous: RosterDraft, draft: RosterDraft) -> tuple[AppliedProposal, ...]:
    """Return the `applied_proposals` of `draft`, which members approve as a file.

    Its entry has no `proposal_id`, and gets its `created_at` from the next proposal that applies.
    """
    old_records, new_records = previous.map_records(), draft.map_records()
    pairs = [(old_records[name], new_records[name]) for name in old_records.keys() & new_records.keys()]
    pairs = [(old, new) for old, new in pairs if old != new]
    old_suspended, new_suspended = (
        {item.name for item in version.list_suspended_records()} for version in (previous, draft)
    )
    old_settings, new_settings = previous.policy.list_settings(), draft.policy.list_settings()
    settings = [name for name in new_settings if new_settings[name] != old_settings[name]]
    if previous.get_extension().board_change_counts != draft.get_extension().board_change_counts:
        settings.append(ALLOWANCE_SETTING)
    subjects = compute_subjects(
        {
            "membership": old_records.keys() ^ new_records.keys(),
            "suspension": old_suspended ^ new_suspended,
            "key": [new.name for old, new in pairs if old.compute_fingerprint() != new.compute_fingerprint()],
            "address": [new.name for old, new in pairs if _get_address(old) != _get_address(new)],
            "setting": settings,
        }
    )
    entry = AppliedProposal(b"", 0, draft.version, "", tuple(sorted(subjects)))
    return *previous.get_extension().applied_proposals, entry


def _get_address(record: Record) -> str | None:
    return record.address if isinstance(record, Member) else None
