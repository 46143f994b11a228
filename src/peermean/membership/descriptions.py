"""The differences between two roster versions, in words for those who approve them."""

from peermean.membership.member import LightMember, Record
from peermean.membership.versions import Roster, RosterDraft


def describe_changes(previous: Roster | None, draft: RosterDraft) -> list[str]:
    """Return one line for each difference in members and policy between `previous` and `draft`."""
    old_records = previous.draft.map_records() if previous else {}
    new_records = draft.map_records()
    old_suspended = {member.name for member in previous.draft.list_suspended_records()} if previous else set()
    new_suspended = {member.name for member in draft.list_suspended_records()}
    lines = [f"expel {name}" for name in old_records if name not in new_records]
    for name, member in new_records.items():
        if member is not (old_record := old_records.get(name)):
            lines += _describe_record_change(old_record, member)
        if (name in old_suspended) != (name in new_suspended):
            lines.append(f"{'suspend' if name in new_suspended else 'reinstate'} {name}")
    old_settings = previous.policy.list_settings() if previous else {}
    for name, value in draft.policy.list_settings().items():
        if value != old_settings.get(name):
            text = ", ".join(value) or "none" if isinstance(value, tuple) else value
            lines.append(f"set {name} to {text}")
    old_counts = previous.draft.get_extension().board_change_counts if previous else (0, 0)
    if sum(draft.get_extension().board_change_counts) < sum(old_counts):
        lines.append(
            f"renew the allowance of the board, which changed {old_counts[0]} full "
            f"and {old_counts[1]} light members"
        )
    return lines


def _describe_record_change(old: Record | None, new: Record) -> list[str]:
    if old == new:
        return []
    address, fingerprint = _describe_address(new), new.compute_fingerprint()
    if old is None:
        return [f"add {new.name} ({address}) with key {fingerprint}"]
    lines = []
    if old.compute_fingerprint() != fingerprint:
        lines.append(f"rotate the key of {new.name} to {fingerprint}")
    if _describe_address(old) != address:
        lines.append(f"change the address of {new.name} to {address}")
    return lines


def _describe_address(record: Record) -> str:
    return "light member" if isinstance(record, LightMember) else record.address or "outbound-only"
