"""The coordinator's choice of a manifest from the certified entries that it has collected."""

from collections.abc import Collection, Generator, Mapping

import msgspec
import numpy as np

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.dealers import get_member, is_guest
from peermean.protocol.core.quorum import MemberMask, encode_bitmap
from peermean.protocol.manifest.guest_rule import find_guest_violation
from peermean.protocol.manifest.model import (
    LANE_MASK_ISSUER_COUNT,
    AbsenceCause,
    Accusation,
    Manifest,
    ManifestColumns,
    Retry,
    build_manifest,
    get_lane_mask_centers,
)
from peermean.protocol.manifest.privacy_rule import select_entries

RETRY_ABSENT_SHARE = 0.1
"""With fewer members missing, hardly any honest one lacks neighbors."""
TOLERATED_LOSS_SHARE = 0.005
RETRY_PRUNED_SHARE = 0.01
"""A mass pause during the dealing leaves few members absent, but many masks unused.

More cheaters than this share can force one retry per instance, by using and issuing no masks.
"""


def create_retry(roster: Roster, coordinator: int, entry_count: int | None) -> Manifest:
    return Manifest(roster, ManifestColumns(coordinator, Retry(entry_count)))


def should_retry_attempt(
    manifest: Manifest, isolated_count: int, has_live_isolated_member: bool = False
) -> bool:
    """Return whether the `manifest` of a first attempt loses live members to others' absence.

    An isolated member without substitute witnesses can be a guest only in a retry.
    """
    member_count = manifest.roster.member_count
    pruned_count = int(np.count_nonzero(manifest.pruned_mask))
    has_lost_to_absence = (
        member_count - manifest.entry_count > RETRY_ABSENT_SHARE * member_count
        and isolated_count + pruned_count > TOLERATED_LOSS_SHARE * manifest.entry_count
    )
    has_lost_masks = pruned_count > max(FAULT_BOUND, RETRY_PRUNED_SHARE * member_count)
    return not manifest.is_retry and (has_live_isolated_member or has_lost_to_absence or has_lost_masks)


def plan_manifest(
    roster: Roster,
    rotation_seed: bytes,
    coordinator: int,
    entries: Collection[Entry],
    accusations: Collection[Accusation],
    absences: Mapping[int, AbsenceCause],
) -> Generator[None, None, Manifest]:
    """Return a valid manifest with as many of `entries` as possible, or a retry.

    It yields between expensive steps, so that the caller can run each as a separate job.
    """
    contributor_count = len({get_member(roster, entry.member) for entry in entries})
    retry = create_retry(roster, coordinator, contributor_count)
    non_guest_entries = [entry for entry in entries if not is_guest(roster, entry.member)]
    min_count = roster.quorum - (contributor_count - len(non_guest_entries))
    draft = build_manifest(roster, non_guest_entries, ())
    yield
    selection = (yield from select_entries(draft, min_count)) if draft.entry_count >= min_count else None
    if selection is None:
        return retry
    root, kept = selection
    kept_entries = [entry for entry in non_guest_entries if kept[entry.member]]
    yield
    if len(kept_entries) < draft.entry_count:
        draft = build_manifest(roster, kept_entries, ())
    guest_entries = {
        get_member(roster, entry.member): entry
        for entry in entries
        if is_guest(roster, entry.member) and find_guest_violation(draft, entry) is None
    }
    if guest_entries:
        draft = build_manifest(roster, [*kept_entries, *guest_entries.values()], ())
    issuers = select_lane_mask_issuers(roster, rotation_seed, kept)
    if issuers is None or draft.contributor_count < roster.quorum:
        return retry
    is_pruned = (
        np.isin(range(roster.member_count), [entry.member for entry in non_guest_entries]) & ~draft.input_mask
    )
    columns = msgspec.structs.replace(
        draft.columns,
        coordinator=coordinator,
        pruned_members=encode_bitmap(is_pruned),
        root=encode_bitmap(root),
        lane_mask_issuers=issuers,
        accusations=tuple(sorted(accusations, key=lambda accusation: accusation.accused)),
        absences=tuple(sorted(absences.items())),
    )
    return Manifest(roster, columns)


def select_lane_mask_issuers(
    roster: Roster, rotation_seed: bytes, entry_mask: MemberMask
) -> tuple[int, ...] | None:
    """Return F + 1 candidates with entries from one neighborhood, or None if no neighborhood has as many."""
    for center in get_lane_mask_centers(roster, rotation_seed):
        issuers = tuple(member for member in roster.neighbors[center] if entry_mask[member])
        if len(issuers) >= LANE_MASK_ISSUER_COUNT:
            return issuers[:LANE_MASK_ISSUER_COUNT]
    return None
