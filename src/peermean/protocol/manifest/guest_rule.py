"""When a manifest may count a guest. Every voter checks it.

A guest issues no mask, so no other entry relies on it for the privacy rule. Its own masks come from one
neighborhood, and F + 1 of them join it to an honest entry.
"""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.dealers import get_member
from peermean.protocol.manifest.model import Manifest


def find_guest_violation(manifest: Manifest, entry: Entry) -> str | None:
    """Return why `manifest` must not have the guest `entry`, or None."""
    if manifest.entry_mask[get_member(manifest.roster, entry.member)]:
        return "a guest also has an entry at its own vertex"
    if manifest.count_holder_masks(entry) <= FAULT_BOUND:
        return "a guest uses too few masks of entries"
    return None
