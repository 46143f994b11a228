"""Dealer IDs, and the members that take part in the dealing of each.

A member deals at its own vertex under its index. One whose dealing is blocked also deals as a *guest* at the
vertex of one of its parents. A guest ID exceeds every index, and encodes the member, the parent and a
nonce. Every hash, key and signature of a dealing covers the ID. A restarted guest has another nonce, so it
shares no secret with its earlier process, and needs no witness against a rollback.
"""

from functools import lru_cache

from peermean.membership.roster import FAULT_BOUND, Roster

GUEST_ID_LIMIT = 2**63


def create_guest_id(roster: Roster, member: int, parent: int, random_bytes: bytes) -> int:
    count = roster.member_count
    nonce = int.from_bytes(random_bytes) % (GUEST_ID_LIMIT // count**2 - 1)
    return member + count * (1 + parent + count * nonce)


def remove_nonce(roster: Roster, dealer: int) -> int:
    """Return the smallest ID with the member and vertex of `dealer`."""
    if not is_guest(roster, dealer):
        return dealer
    return create_guest_id(roster, get_member(roster, dealer), get_vertex(roster, dealer), b"")


def is_guest(roster: Roster, dealer: int) -> bool:
    return dealer >= roster.member_count


def get_spare_user(spare_index: int) -> int:
    """Return what stands for the user of a spare mask in a dealing. It differs from every dealer ID."""
    return -1 - spare_index


def get_member(roster: Roster, dealer: int) -> int:
    return dealer % roster.member_count


def get_vertex(roster: Roster, dealer: int) -> int:
    """Return the vertex at which `dealer` deals: the parent of a guest, or else the dealer itself."""
    return (dealer // roster.member_count - 1) % roster.member_count if is_guest(roster, dealer) else dealer


def get_parents(roster: Roster, member: int) -> tuple[int, ...]:
    """Return the `degree` vertices at which `member` may deal as a guest."""
    return roster.neighbors[member] if roster.members[member].address else _select_parents(roster, member)


@lru_cache(maxsize=1024)
def _select_parents(roster: Roster, member: int) -> tuple[int, ...]:
    """Replace each neighbor of the outbound-only `member` around which under 2F + 1 holders have an address.

    The replacements are other outbound-only members, because their neighbors accept connections.
    """
    neighbors, members = set(roster.neighbors[member]), roster.members

    def rank_parent(parent: int) -> tuple[bool, bool, int, int]:
        holders = roster.neighbors[parent]
        is_unusable = sum(members[holder].address is not None for holder in holders) <= 2 * FAULT_BOUND
        offset = (parent - member) % roster.member_count
        return is_unusable, parent not in neighbors, len(neighbors.intersection(holders)), offset

    candidates = neighbors | {index for index, item in enumerate(members) if item.address is None}
    return tuple(sorted(candidates - {member}, key=rank_parent)[: len(neighbors)])


def get_holders(roster: Roster, dealer: int) -> tuple[int, ...]:
    """Return the members whose receipts count for `dealer`. They share a neighbor. An invalid ID has none.

    The ID of a guest at a replaced parent is valid, because a decision that 0.3.0 has stored may contain it.
    Honest holders serve no such guest.
    """
    if not is_guest(roster, dealer):
        return roster.neighbors[dealer] if dealer >= 0 else ()
    member, parent = get_member(roster, dealer), get_vertex(roster, dealer)
    is_valid = parent in roster.neighbors[member] or parent in get_parents(roster, member)
    return tuple(holder for holder in roster.neighbors[parent] if holder != member) if is_valid else ()


def get_linked_holders(roster: Roster, member: int, parent: int) -> set[int]:
    """Return the holders at `parent` that the guest `member` can reach with the addresses of `roster`.

    A later version can add an address. The guest still asks no other holder to sign its entry, because
    `guest_check` queries only these.
    """
    members = roster.members
    holders = set(roster.neighbors[parent]) - {member}
    return holders if members[member].address else {holder for holder in holders if members[holder].address}


def get_mask_issuers(roster: Roster, dealer: int) -> tuple[int, ...]:
    """Return the members that may offer `dealer` a mask, in the order of `Entry.used_dealings`."""
    return get_holders(roster, dealer) if is_guest(roster, dealer) else roster.mask_issuers[dealer]
