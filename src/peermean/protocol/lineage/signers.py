"""Which members must confirm that a session of one roster version has no result, and with which keys.

Any node may hold that result, so only a member without a node is omitted: one that is expelled or light.
A member with a later key is awaited, because a rotation keeps its disk, and after a replacement its new node
follows the session. A light member that becomes full again is awaited again. A returning name is not, since
it may be another member. `tests/model/engine/denial_model.py` checks these rules.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from peermean.membership.member import Member
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import MemberMask


class Signers(NamedTuple):
    roster_id: bytes
    """The last version that has changed the awaited members or their keys. Empty if none has."""
    records: dict[int, Member]
    """The awaited members with their newest keys, by index in the session's roster version."""
    omitted_mask: MemberMask
    ever_omitted_mask: MemberMask
    """A confirmation may lack their signatures, so they are no independent sources of a result."""


def compute_signers(roster: Roster, later_rosters: Iterable[Roster]) -> Signers:
    """`later_rosters` are the consecutive successors of `roster`."""
    omitted_mask = np.zeros(roster.member_count, np.bool_)
    signers = Signers(b"", dict(enumerate(roster.members)), omitted_mask, omitted_mask)
    names = {index: member.name for index, member in signers.records.items()}
    for later_roster in later_rosters:
        later_records = later_roster.draft.map_records()
        names = {index: name for index, name in names.items() if name in later_records}
        records = {
            index: record
            for index, name in names.items()
            if isinstance(record := later_records[name], Member)
        }
        if _map_keys(records) != _map_keys(signers.records):
            omitted_mask = ~np.isin(np.arange(roster.member_count), list(records))
            ever_omitted_mask = signers.ever_omitted_mask | omitted_mask
            signers = Signers(later_roster.roster_id, records, omitted_mask, ever_omitted_mask)
    return signers


def _map_keys(records: dict[int, Member]) -> dict[int, tuple[bytes, bytes]]:
    return {index: (record.signing_key, record.vote_key) for index, record in records.items()}
