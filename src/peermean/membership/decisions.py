"""The commit certificate of the slot that decided a roster version, as a document that anyone can verify.

The decided value is a MessagePack array. After its tag come the new roster's ID and the
amendment. So a decision is both the proof of a version and its difference from the previous one.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError

SLOT_ROLE = "manifest"
"""That of the chain's consensus. A test pins it to `protocol.core.slots`."""
_COMMIT_PHASE = 2
_NIL = msgspec.Raw(msgspec.msgpack.encode(None))


class _ValuePrefix(msgspec.Struct, array_like=True, frozen=True):
    tag: str
    roster_id: bytes
    amendment: msgspec.Raw


class RosterDecision(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format", tag="peermean-decision/1"
):
    consensus_id: bytes
    role: str
    view: int
    value: bytes
    signers: bytes
    """A bitmap over the members of the previous version."""
    signature: bytes

    def compute_statement(self) -> bytes:
        """Return what `signers` signed. A test pins it to the commit vote of `protocol.consensus`."""
        value_digest = compute_digest("consensus value", self.value)
        return compute_digest(
            "consensus vote", self.consensus_id, self.role, self.view, _COMMIT_PHASE, value_digest
        )

    def decode_value(self) -> tuple[bytes, msgspec.Raw]:
        """Return the decided roster's ID and the encoded amendment.

        A quorum also commits values that prove no version: price vectors, and the seals that name a file.
        """
        if self.role != SLOT_ROLE:
            raise InvalidInputError(f"the decision has the role {self.role!r}, expected {SLOT_ROLE!r}")
        try:
            prefix = msgspec.msgpack.decode(self.value, type=_ValuePrefix)
        except (msgspec.DecodeError, RecursionError) as error:
            raise InvalidInputError(f"the decision names no roster version: {error}") from error
        if prefix.amendment == _NIL:
            raise InvalidInputError("the decision has no amendment")
        return prefix.roster_id, prefix.amendment
