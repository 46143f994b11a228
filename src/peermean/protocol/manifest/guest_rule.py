"""When a manifest may count a guest. Every voter checks it.

A guest issues no mask, so no other entry relies on it for the privacy rule. Its own masks come from one
neighborhood, and F + 1 of them join it to an honest entry. It must lack neighbors of its own, so that a
cheater cannot search its neighbors' neighborhoods for one with accomplices.
"""

import numpy as np

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD, Entry
from peermean.protocol.core.dealers import get_member, get_vertex
from peermean.protocol.manifest.model import Manifest


def find_guest_violation(manifest: Manifest, entry: Entry) -> str | None:
    """Return why `manifest` must not have the guest `entry`, or None."""
    roster, entry_mask = manifest.roster, manifest.entry_mask
    member = get_member(roster, entry.member)
    if entry_mask[member]:
        return "a guest also has an entry at its own vertex"
    if not entry_mask[get_vertex(roster, entry.member)]:
        return "the parent of a guest has no entry"
    if np.count_nonzero(entry_mask[roster.neighbor_array[member]]) >= RECEIPT_THRESHOLD:
        return "a guest has enough neighbors with an entry"
    if manifest.count_holder_masks(entry) <= FAULT_BOUND:
        return "a guest uses too few masks of entries"
    return None
