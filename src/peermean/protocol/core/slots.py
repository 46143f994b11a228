"""The identifiers of a slot of the chain. They depend on the roster and the slot's number alone."""

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.membership.roster import Roster

MANIFEST_ROLE = "manifest"
"""The role of the consensus that decides a slot."""
CONSENSUS_ID_SIZE = 24
INSTANCE_ID_SIZE = CONSENSUS_ID_SIZE + DIGEST_SIZE
"""An instance ID is the consensus ID of its slot, and the digest of a result run's sessions."""
MAX_SESSION_COUNT = 128
"""Per list of sessions in a slot's agenda."""
_PREFIX_SIZE = 16


def compute_consensus_id(roster: Roster, slot_number: int) -> bytes:
    prefix = compute_digest("chain", roster.roster_id)[:_PREFIX_SIZE]
    return prefix + slot_number.to_bytes(CONSENSUS_ID_SIZE - _PREFIX_SIZE)


def find_slot_number(roster: Roster, consensus_id: bytes) -> int | None:
    """Return None unless `consensus_id` names a slot of the chain of `roster`."""
    slot_number = int.from_bytes(consensus_id[_PREFIX_SIZE:CONSENSUS_ID_SIZE])
    return slot_number if compute_consensus_id(roster, slot_number) == consensus_id else None


def compute_rotation_seed(roster: Roster, slot_number: int) -> bytes:
    """The seed omits the slot's value, so nobody can search for favorable coordinators."""
    return compute_digest("rotation", roster.roster_id, 0, slot_number)
