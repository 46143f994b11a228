"""A holder's own prekeys: their creation, their publication and their deletion after the outcomes."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from peermean.crypto.sharing.key_exchange import KEY_SIZE, ExchangeKey
from peermean.crypto.sharing.prekeys import MAX_NUMBER, PrekeyBundle, list_last_slots
from peermean.protocol.core.frames import encode
from peermean.protocol.entry.prekey_directory import PrekeyDirectory
from peermean.protocol.services import Services
from peermean.store_keys import EPHEMERAL_SEGMENT

SECRET_PREFIX = f"prekeys{EPHEMERAL_SEGMENT}"
ROTATION_SECONDS = 3600.0
ROTATION_SLOT_COUNT = 1024
"""A new bundle follows after either, if the chain has advanced. So the flood's cost is not per session."""
CHECK_SECONDS = 10.0
STABLE_CHECK_COUNT = 4
"""A member that returns may learn the newest slot before an earlier one with an unfinished session."""
_PUBLICATION_KEY = "prekeys/publication"


class ChainPosition(NamedTuple):
    head_slot_number: int
    oldest_slot_number: int
    """No unfinished or future session has an earlier admission."""


class _Publication(msgspec.Struct, array_like=True):
    generation: int
    slot_number: int
    unix_seconds: float


class PrekeyStore:
    def __init__(self, services: Services, directory: PrekeyDirectory) -> None:
        self.get_chain_position: Callable[[], ChainPosition] = lambda: ChainPosition(0, 0)
        """The engine's chain replaces it."""
        self._services = services
        self._host = host = services.host
        self._directory = directory
        self._roster_key = ExchangeKey(services.identity.exchange_secret)
        self._keys = {
            int(key.split("/")[-2]): ExchangeKey(secret)
            for key in host.list_keys(SECRET_PREFIX)
            if (secret := host.read(key))
        }
        """By last slot."""
        stored = host.read(_PUBLICATION_KEY)
        self._publication = msgspec.msgpack.decode(stored, type=_Publication) if stored else None
        self._oldest_slot_numbers = deque([0] * STABLE_CHECK_COUNT, maxlen=STABLE_CHECK_COUNT)
        self._checked_at_seconds = services.clock.get_seconds()
        self._uptime_check_count = 0
        roster, own_index = services.roster, services.own_index
        has_listed_key = roster.all_members[own_index].signing_key == services.identity.signing_key
        self._is_holder = has_listed_key and bool(roster.shard_assignment.list_held_shard_indexes(own_index))

    def find_key(self, prekey: bytes) -> ExchangeKey | None:
        """Return the key pair for an offset's `prekey`, or None if it is lost, deleted or false."""
        if not prekey:
            return self._roster_key
        return next((key for key in self._keys.values() if key.public_key == prekey), None)

    def start(self) -> None:
        if not self._is_holder:
            return
        self._directory.own_bundle_listeners.append(self._revoke_if_lost)
        bundle = self._directory.bundles.get(self._services.own_index)
        if bundle is None or self._publication is None or self._host.list_lost_keys(SECRET_PREFIX):
            self._begin_generation()
        else:
            self._revoke_if_lost(bundle)

    def handle_round(self) -> None:
        now_seconds, publication = self._services.clock.get_seconds(), self._publication
        if publication is None:
            return
        position = self.get_chain_position()
        slot_count = position.head_slot_number - publication.slot_number
        if self._is_holder and slot_count >= ROTATION_SLOT_COUNT:  # The chain can skip past every prekey.
            self._publish_bundle(publication.generation)
            return
        if now_seconds - self._checked_at_seconds < CHECK_SECONDS:
            return
        self._checked_at_seconds = now_seconds
        self._uptime_check_count += 1
        self._directory.apply_revocations(position.head_slot_number)
        self._oldest_slot_numbers.append(position.oldest_slot_number)
        self._delete_keys(min(self._oldest_slot_numbers))
        # An old disk must first get its later bundles from the neighbors, or it would not revoke them.
        is_old = (
            self._uptime_check_count >= STABLE_CHECK_COUNT
            and abs(self._host.get_unix_seconds() - publication.unix_seconds) >= ROTATION_SECONDS
        )
        if self._is_holder and slot_count > 0 and is_old:
            self._publish_bundle(publication.generation)

    def _revoke_if_lost(self, bundle: PrekeyBundle) -> None:
        """Begin a generation if `bundle` is from another disk, or has a valid key that this disk lacks."""
        publication = self._publication
        if publication is None or bundle.generation < publication.generation:
            return
        oldest_slot_number = self.get_chain_position().oldest_slot_number
        keys = bundle.split_keys()
        has_lost_key = any(
            self.find_key(key) is None for last_slot, key in keys.items() if last_slot >= oldest_slot_number
        )
        if has_lost_key or bundle.generation > publication.generation:
            self._services.counters["entry_prekey_revocations"] += 1
            self._begin_generation()

    def _begin_generation(self) -> None:
        """The clock normally puts it above a lost disk's generation, before any neighbor has shown that."""
        known = self._directory.bundles.get(self._services.own_index)
        generations = [item.generation for item in (known, self._publication) if item is not None]
        generation = max(round(1000 * self._host.get_unix_seconds()), max(generations, default=0) + 1)
        if generation <= MAX_NUMBER:  # Only a stolen key can have signed the maximum.
            for key in self._host.list_lost_keys(SECRET_PREFIX):
                self._host.delete_prefix(key)
            self._publish_bundle(generation)

    def _publish_bundle(self, generation: int) -> None:
        services, slot_number = self._services, self.get_chain_position().head_slot_number
        last_slots = list_last_slots(slot_number)
        for last_slot in last_slots:
            if last_slot not in self._keys:
                secret = self._host.generate_random_bytes(KEY_SIZE)
                self._keys[last_slot] = ExchangeKey(secret)
                self._host.write(f"{SECRET_PREFIX}{last_slot}/", secret)
        self._publication = _Publication(generation, slot_number, self._host.get_unix_seconds())
        self._host.write(_PUBLICATION_KEY, encode(self._publication))
        public_keys = b"".join(self._keys[last_slot].public_key for last_slot in last_slots)
        bundle = PrekeyBundle(services.own_index, generation, slot_number, public_keys)
        signature = services.identity.sign(bundle.compute_statement(services.roster.roster_id))
        signed = msgspec.structs.replace(bundle, signature=signature)
        self._host.call_when_durable(partial(self._add_own_bundle, signed))

    def _add_own_bundle(self, bundle: PrekeyBundle) -> None:
        current = self._directory.bundles.get(bundle.holder)
        if current is None or bundle > current:
            self._directory.add_bundle(bundle)

    def _delete_keys(self, oldest_slot_number: int) -> None:
        for last_slot in [last_slot for last_slot in self._keys if last_slot < oldest_slot_number]:
            del self._keys[last_slot]
            self._host.delete_prefix(f"{SECRET_PREFIX}{last_slot}/")
