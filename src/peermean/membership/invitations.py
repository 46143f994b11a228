"""An invitation, and the exchange in which its holder sends a join request and later fetches the roster."""

import base64
from typing import Literal, Self

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.membership.identity import Identity
from peermean.membership.versions import RosterDocument

_PREFIX = "peermean1-"
_CHECKSUM_SIZE = 4


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    name: str
    """The only name under which its holder can join."""
    inviter_address: str
    inviter_key: bytes
    """The signing key in the inviter's TLS certificate."""
    seed: bytes
    """That of the one-time keys which the inviter's node admits as a guest."""

    @classmethod
    def from_text(cls, text: str) -> Self:
        """Ignore white space, which mail programs insert into long lines."""
        encoded = "".join(text.split()).removeprefix(_PREFIX)
        try:
            data = base64.urlsafe_b64decode(encoded + "==")
            invitation = msgspec.msgpack.decode(data[:-_CHECKSUM_SIZE], type=cls)
        except ValueError:
            invitation = None
        if invitation is None or invitation.to_text() != _PREFIX + encoded:
            raise InvalidInputError(f"the invitation is incomplete or altered; it starts with {_PREFIX}")
        return invitation

    def to_text(self) -> str:
        data = msgspec.msgpack.encode(self) + compute_digest("invitation", self)[:_CHECKSUM_SIZE]
        return _PREFIX + base64.urlsafe_b64encode(data).decode().rstrip("=")

    def create_guest_identity(self) -> Identity:
        return Identity.from_seed(self.name, self.seed)


class JoinReply(msgspec.Struct, frozen=True, array_like=True):
    """The answer to a `Member` record. The guest repeats its request until it is admitted or refused."""

    status: Literal["pending", "admitted", "refused"]
    detail: str = ""
    roster: RosterDocument | None = None
    """The first version that lists the new member."""
