"""The fencing token of a process. A witness serves only the highest epoch that it has seen of a member."""

import hmac

from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import ProtocolViolationError

_GENERATION_SIZE = 8
_NONCE_SIZE = _AUTHENTICATOR_SIZE = 12
EPOCH_SIZE = _GENERATION_SIZE + _NONCE_SIZE + _AUTHENTICATOR_SIZE


class ForeignEpochError(ProtocolViolationError):
    """An epoch is not authenticated with this member's key. A stored one is from a replaced key."""


class Epoch:
    """`value` is a big-endian generation, a nonce that no other process has, and their authenticator."""

    def __init__(self, roster: Roster, identity: Identity, host: Host) -> None:
        self.value = b""
        self._key = compute_digest("epoch key", identity.signing_seed, roster.roster_id)
        self._host = host

    def advance_past(self, other: bytes) -> None:
        """Exceed `other`, which must be an epoch of this member."""
        if other < self.value:
            return
        if other and not hmac.compare_digest(other, self._append_authenticator(other[:-_AUTHENTICATOR_SIZE])):
            raise ForeignEpochError("the epoch has a wrong authenticator")
        generation = int.from_bytes(other[:_GENERATION_SIZE]) + 1
        nonce = self._host.generate_random_bytes(_NONCE_SIZE)
        self.value = self._append_authenticator(generation.to_bytes(_GENERATION_SIZE) + nonce)

    def _append_authenticator(self, prefix: bytes) -> bytes:
        return prefix + compute_digest("epoch", self._key, prefix)[:_AUTHENTICATOR_SIZE]
