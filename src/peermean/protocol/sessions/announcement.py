"""An organizer's signed announcement of a session, and its signed close."""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.decoding import decode_peer_data
from peermean.errors import PeermeanError
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.step import ProtocolViolationError
from peermean.statistics.spec import SessionSpec
from peermean.statistics.validation import verify_encoded_spec

PROTOCOL_VERSION = 1


class Announcement(msgspec.Struct, array_like=True, frozen=True):
    """Each organizer numbers its sessions from 0, and members accept them only in that order."""

    organizer: int
    sequence: int
    encoded_spec: bytes
    signature: bytes = b""

    def compute_session_id(self, roster: Roster) -> bytes:
        return compute_digest(
            "session", PROTOCOL_VERSION, roster.roster_id, self.organizer, self.sequence, self.encoded_spec
        )

    def compute_rotation_seed(self, roster: Roster) -> bytes:
        """The seed omits the specification, so an organizer cannot search for favorable coordinators."""
        return compute_digest("rotation", roster.roster_id, self.organizer, self.sequence)


def sign_announcement(roster: Roster, identity: Identity, sequence: int, encoded_spec: bytes) -> Announcement:
    unsigned = Announcement(roster.get_index(identity.name), sequence, encoded_spec)
    return msgspec.structs.replace(unsigned, signature=identity.sign(unsigned.compute_session_id(roster)))


def decode_announcement(data: bytes) -> Announcement:
    return decode_peer_data(data, msgspec.msgpack.Decoder(Announcement), "announcement")


def verify_announcement(roster: Roster, announcement: Announcement) -> SessionSpec:
    """Return the specification of a correctly signed, valid announcement."""
    if announcement.organizer not in roster.organizers or not verify_signature(
        roster.members[announcement.organizer].signing_key,
        announcement.compute_session_id(roster),
        announcement.signature,
    ):
        raise ProtocolViolationError("the announcement is not signed by an organizer of this roster")
    try:
        return verify_encoded_spec(announcement.encoded_spec, roster.member_count)
    except (ValueError, RecursionError, PeermeanError) as error:
        raise ProtocolViolationError(f"the announced specification is invalid: {error}") from error


def compute_close_statement(session_id: bytes) -> bytes:
    return compute_digest("close", session_id)
