"""Prekeys: X25519 keys that a holder publishes in advance, keeps outside its key file, and later deletes.

A prekey serves the sessions that are admitted up to its *last slot*. Its holder keeps the secret until all of
those have finished, so every signed prekey that covers a session is usable, and nobody needs to agree on one.
A bundle has prekeys with geometrically growing last slots, and a dealer takes the earliest that covers its
sessions. So a prekey of a present holder expires soon, and one of an absent holder still exists.
"""

from typing import Annotated, NamedTuple

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.key_exchange import KEY_SIZE
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError

PREKEY_COUNT = 10
LIFETIME_RATIO = 4
"""The last prekey of a bundle lasts at least 4^9 slots, which is 260 days at 500 sessions a day."""
MAX_NUMBER = 2**62

_Number = Annotated[int, msgspec.Meta(ge=0, le=MAX_NUMBER)]
_KEYS_SIZE = PREKEY_COUNT * KEY_SIZE


def list_last_slots(slot_number: int) -> list[int]:
    """Return the ascending last slots for a bundle. They are aligned, so successive bundles share prekeys."""
    lifetimes = (LIFETIME_RATIO**level for level in range(PREKEY_COUNT))
    return [(slot_number // lifetime + 2) * lifetime - 1 for lifetime in lifetimes]


class PrekeyBundle(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """Of one holder's bundles, the greatest is the current one."""

    holder: int
    generation: _Number
    """It rises when the holder has lost secrets, and revokes the earlier bundles."""
    slot_number: _Number
    public_keys: Annotated[bytes, msgspec.Meta(min_length=_KEYS_SIZE, max_length=_KEYS_SIZE)]
    signature: bytes = b""

    def compute_statement(self, roster_id: bytes) -> bytes:
        return compute_digest(
            "sharing/prekeys", roster_id, self.holder, self.generation, self.slot_number, self.public_keys
        )

    def verify_signature(self, roster_id: bytes, signing_key: bytes) -> None:
        if not verify_signature(signing_key, self.compute_statement(roster_id), self.signature):
            raise ProtocolViolationError(f"the prekey bundle lacks the signature of member {self.holder}")

    def split_keys(self) -> dict[int, bytes]:
        """Return the public keys by last slot, in ascending order."""
        return {
            last_slot: self.public_keys[level * KEY_SIZE : (level + 1) * KEY_SIZE]
            for level, last_slot in enumerate(list_last_slots(self.slot_number))
        }

    def select_key(self, slot_number: int) -> bytes | None:
        """Return the first key to expire of those that cover a session admitted in `slot_number`."""
        return next((key for last_slot, key in self.split_keys().items() if last_slot >= slot_number), None)


class Prekey(NamedTuple):
    public_key: bytes
    bundle: PrekeyBundle
