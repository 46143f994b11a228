"""The coordinator's choice of a manifest from the certified entries that it has collected."""

from collections.abc import Collection, Generator, Mapping

import msgspec
import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.quorum import MemberMask
from peermean.protocol.manifest.mixing_schedule import ScheduleError, plan_schedule
from peermean.protocol.manifest.model import (
    LANE_MASK_ISSUER_COUNT,
    AbsenceCause,
    Accusation,
    Manifest,
    ManifestColumns,
    Refusal,
    build_manifest,
    get_lane_mask_centers,
)
from peermean.protocol.manifest.privacy_rule import get_edge_mask, prune_entries


def plan_manifest(
    roster: Roster,
    rotation_seed: bytes,
    coordinator: int,
    entries: Collection[Entry],
    accusations: Collection[Accusation],
    absences: Mapping[int, AbsenceCause],
) -> Generator[None, None, Manifest]:
    """Return a valid manifest with as many of `entries` as possible, or a refusal.

    It yields between expensive steps, so that the caller can run each as a separate job.
    """
    refusal = Manifest(roster, ManifestColumns(coordinator, Refusal(len(entries))))
    if len(entries) < roster.policy.minimum_inputs:
        return refusal
    draft = build_manifest(roster, entries, (), None, coordinator, (), accusations)
    yield
    kept = yield from prune_entries(roster.neighbor_array, draft.entry_mask, get_edge_mask(draft))
    if kept is None or np.count_nonzero(kept) < roster.policy.minimum_inputs:
        return refusal
    issuers = select_lane_mask_issuers(roster, rotation_seed, kept)
    if issuers is None:
        return refusal
    yield
    pruned_members = np.flatnonzero(draft.entry_mask & ~kept).tolist()
    if pruned_members:
        kept_entries = [entry for entry in entries if kept[entry.member]]
        draft = build_manifest(roster, kept_entries, (), None, coordinator, pruned_members, accusations)
        yield
    try:
        schedule = plan_schedule(roster, draft.dealer_mask)
    except ScheduleError:
        return refusal
    columns = msgspec.structs.replace(
        draft.columns, lane_mask_issuers=issuers, schedule=schedule, absences=tuple(sorted(absences.items()))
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
