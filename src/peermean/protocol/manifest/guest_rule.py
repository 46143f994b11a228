"""When a manifest may count a guest. Every voter checks it.

A guest issues no mask, so no other entry relies on it for the privacy rule. Its own masks come from one
neighborhood, and F + 1 of them join it to an honest entry.
"""

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.dealers import get_holders, get_member
from peermean.protocol.manifest.model import Manifest


def is_replaceable(roster: Roster, entry: Entry) -> bool:
    """Return whether a coordinator may have the member of `entry` deal again as a guest.

    It must lack the masks of more than F holders, so that cheaters alone cannot make a member a guest.
    """
    holder_count = len(get_holders(roster, entry.member))
    return sum(not digest for digest in entry.used_dealings[:holder_count]) > FAULT_BOUND


def find_guest_violation(manifest: Manifest, entry: Entry) -> str | None:
    """Return why `manifest` must not have the guest `entry`, or None."""
    if manifest.entry_mask[get_member(manifest.roster, entry.member)]:
        return "a guest also has an entry at its own vertex"
    if manifest.count_holder_masks(entry) <= FAULT_BOUND:
        return "a guest uses too few masks of entries"
    return None
