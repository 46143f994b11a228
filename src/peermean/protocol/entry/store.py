"""The durable data of sharings: one stored value per sharing, with a record and a part for each session.

Each part is encrypted under a local key of its session. The outcome deletes that key, which erases the
session's parts without rewriting any value. A value is deleted with its last part. A session fixes the size
of its parts, so the byte budget is a number of sharings per account and session. Parts below their owner's
floor are deleted earlier, and no longer count.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import filterfalse
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.encryption import NONCE_SIZE, Cipher
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.entry.header import Header, SharingId
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.records import Writes
from peermean.protocol.register.versions import Version

LANE_MASK_BUDGET_COUNT = 8
"""A dealer needs one, and another after each restart during its dealing. Other dealers can replace it."""
MAX_CACHED_BYTES = 4 * 2**20
"""Of recently read values. The sessions of a manifest tend to read the same few sharings."""


class _Record(Protocol):
    @property
    def header(self) -> Header: ...


class _StoredSharing(msgspec.Struct, array_like=True, frozen=True):
    record: msgspec.Raw
    encrypted_parts: dict[bytes, bytes]
    """By session ID."""


class _Account(NamedTuple):
    owner: int
    key_generation: int
    role: Role
    masked_shard_index: int | None


_stored_decoder = msgspec.msgpack.Decoder(_StoredSharing)

Record = TypeVar("Record", bound=_Record)
Part = TypeVar("Part")


def get_budget(header: Header) -> int:
    """Return the most sharings of one account in a session."""
    return LANE_MASK_BUDGET_COUNT if header.scope.is_lane_mask else BUDGET_VERSION_COUNT


def apply_writes(host: Host, writes: Writes) -> None:
    for key, value in writes.items():
        if value is None:
            host.delete_prefix(key)
        else:
            host.write(key, value)


class SharingStore(Generic[Record, Part]):
    """A sharing whose value is damaged counts as absent."""

    def __init__(self, host: Host, name: str, record_type: type[Record], part_type: type[Part]) -> None:
        self._host = host
        self._record_prefix, self._key_prefix = f"entry/{name}/record/", f"entry/{name}/key/"
        self._record_decoder = msgspec.msgpack.Decoder(record_type)
        self._part_decoder = msgspec.msgpack.Decoder(part_type)
        self._part_counts: dict[SharingId, int] = {}
        self._sessions: defaultdict[bytes, set[SharingId]] = defaultdict(set)
        self._charged_ids: dict[_Account, list[SharingId]] = {}
        """The stored sharings of each account, in any session."""
        self._versions: dict[SharingId, tuple[_Account, Version]] = {}
        self._cached_values: dict[SharingId, _StoredSharing] = {}
        self._cached_byte_count = 0
        self._ciphers = {
            bytes.fromhex(key.removeprefix(self._key_prefix)): Cipher(secret)
            for key in host.list_keys(self._key_prefix)
            if (secret := host.read(key))
        }
        """By session ID."""
        for key in host.list_keys(self._record_prefix):
            name = key.removeprefix(self._record_prefix)
            self._recover_sharing(SharingId(bytes.fromhex(name[:-1]), Role(int(name[-1]))))
        self._clear_cache()

    def has_record(self, sharing_id: SharingId) -> bool:
        return sharing_id in self._part_counts

    def has_part(self, session_id: bytes, sharing_id: SharingId) -> bool:
        return sharing_id in self._sessions.get(session_id, ())

    def find_missing_parts(self, session_id: bytes, sharing_ids: Iterable[SharingId]) -> set[SharingId]:
        return set(filterfalse(self._sessions.get(session_id, frozenset()).__contains__, sharing_ids))

    def has_room(self, header: Header, role: Role) -> bool:
        """Return whether the sharing is stored, or fits its owner's budget in each of its sessions."""
        charged_ids, budget = self._charged_ids.get(_get_account(header, role), ()), get_budget(header)
        if len(charged_ids) < budget or self.has_record(SharingId(header.digest, role)):
            return True
        sessions = filter(None, map(self._sessions.get, header.scope.session_ids))
        return all(len(sharing_ids.intersection(charged_ids)) < budget for sharing_ids in sessions)

    def list_missing_sessions(self, sharing_id: SharingId, session_ids: Sequence[bytes]) -> Sequence[bytes]:
        """Return those of `session_ids` for which `has_part` is false."""
        if sharing_id not in self._part_counts:
            return session_ids
        return [session_id for session_id in session_ids if not self.has_part(session_id, sharing_id)]

    def list_sharings(self, session_id: bytes) -> list[SharingId]:
        return sorted(self._sessions.get(session_id, ()))

    def read_record(self, sharing_id: SharingId) -> Record | None:
        stored = self._read_value(sharing_id) if self.has_record(sharing_id) else None
        return None if stored is None else self._record_decoder.decode(stored.record)

    def read_part(self, session_id: bytes, sharing_id: SharingId) -> Part | None:
        stored = self._read_value(sharing_id) if self.has_part(session_id, sharing_id) else None
        return None if stored is None else self._decrypt_part(stored, session_id, sharing_id)

    def write_sharing(self, role: Role, record: Record, parts: Mapping[bytes, Part]) -> None:
        """Store `record`, and add or replace `parts`, by session ID. There must be at least one part."""
        sharing_id = SharingId(record.header.digest, role)
        encrypted_parts, nonce = {}, _get_nonce(sharing_id)
        if self.has_record(sharing_id) and (stored := self._read_value(sharing_id)):
            encrypted_parts = self._select_live_parts(stored, sharing_id)
            self._clear_cache()
        for session_id, part in parts.items():
            cipher = self._ciphers.get(session_id) or self._create_cipher(session_id)
            encrypted_parts[session_id] = cipher.encrypt_message(nonce, encode(part))
        value = encode(_StoredSharing(msgspec.Raw(encode(record)), encrypted_parts))
        self._host.write(self._get_record_key(sharing_id), value)
        self._index_sessions(sharing_id, record, list(parts))

    def delete_session(self, session_id: bytes) -> None:
        self._host.delete_prefix(self._key_prefix + session_id.hex())
        self._ciphers.pop(session_id, None)
        unused_ids = []
        for sharing_id in self._sessions.pop(session_id, ()):
            self._part_counts[sharing_id] -= 1
            if not self._part_counts[sharing_id]:
                unused_ids.append(sharing_id)
        for sharing_id in sorted(unused_ids):
            self._delete_value(sharing_id)

    def delete_versions(self, session_id: bytes, owner: int, floor: Version) -> None:
        """Delete the session's parts of the inputs and masks of `owner` that are below `floor`."""
        for sharing_id in self.list_sharings(session_id):
            account, version = self._versions[sharing_id]
            if account.owner == owner and account.masked_shard_index is None and version < floor:
                self._delete_part(session_id, sharing_id)

    def _create_cipher(self, session_id: bytes) -> Cipher:
        secret = self._host.generate_random_bytes(DIGEST_SIZE)
        self._host.write(self._key_prefix + session_id.hex(), secret)
        self._ciphers[session_id] = Cipher(secret)
        return self._ciphers[session_id]

    def _delete_part(self, session_id: bytes, sharing_id: SharingId) -> None:
        self._sessions[session_id].remove(sharing_id)
        self._part_counts[sharing_id] -= 1
        if not self._part_counts[sharing_id]:
            self._delete_value(sharing_id)
        elif stored := self._read_value(sharing_id):
            value = _StoredSharing(stored.record, self._select_live_parts(stored, sharing_id))
            self._host.write(self._get_record_key(sharing_id), encode(value))
            self._clear_cache()

    def _select_live_parts(self, stored: _StoredSharing, sharing_id: SharingId) -> dict[bytes, bytes]:
        return {key: data for key, data in stored.encrypted_parts.items() if self.has_part(key, sharing_id)}

    def _recover_sharing(self, sharing_id: SharingId) -> None:
        parts = {}
        if stored := self._read_value(sharing_id):
            for session_id in filter(self._ciphers.__contains__, stored.encrypted_parts):
                with suppress(ProtocolViolationError):  # The session's key was damaged, and is a new one.
                    parts[session_id] = self._decrypt_part(stored, session_id, sharing_id)
        if stored and parts:
            self._index_recovered_parts(sharing_id, self._record_decoder.decode(stored.record), parts)
        else:
            self._delete_value(sharing_id)

    def _index_recovered_parts(
        self, sharing_id: SharingId, record: Record, parts: Mapping[bytes, Part]
    ) -> None:
        self._index_sessions(sharing_id, record, list(parts))

    def _index_sessions(self, sharing_id: SharingId, record: Record, session_ids: Sequence[bytes]) -> None:
        session_ids = self.list_missing_sessions(sharing_id, session_ids)
        if sharing_id not in self._part_counts:
            account = _get_account(record.header, sharing_id.role)
            self._versions[sharing_id] = account, record.header.signed.version
            self._charged_ids.setdefault(account, []).append(sharing_id)
        self._part_counts[sharing_id] = self._part_counts.get(sharing_id, 0) + len(session_ids)
        for session_id in session_ids:
            self._sessions[session_id].add(sharing_id)

    def _delete_value(self, sharing_id: SharingId) -> None:
        self._host.delete_prefix(self._get_record_key(sharing_id))
        if self._part_counts.pop(sharing_id, None) is not None:
            account, _ = self._versions.pop(sharing_id)
            self._charged_ids[account].remove(sharing_id)
            if not self._charged_ids[account]:
                del self._charged_ids[account]
        self._clear_cache()

    def _read_value(self, sharing_id: SharingId) -> _StoredSharing | None:
        if sharing_id not in self._cached_values and (
            value := self._host.read(self._get_record_key(sharing_id))
        ):
            if self._cached_byte_count + len(value) > MAX_CACHED_BYTES:
                self._clear_cache()
            self._cached_values[sharing_id] = _stored_decoder.decode(value)
            self._cached_byte_count += len(value)
        return self._cached_values.get(sharing_id)

    def _clear_cache(self) -> None:
        self._cached_values, self._cached_byte_count = {}, 0

    def _decrypt_part(self, stored: _StoredSharing, session_id: bytes, sharing_id: SharingId) -> Part:
        cipher, ciphertext = self._ciphers[session_id], stored.encrypted_parts[session_id]
        return self._part_decoder.decode(cipher.decrypt_message(_get_nonce(sharing_id), ciphertext))

    def _get_record_key(self, sharing_id: SharingId) -> str:
        return f"{self._record_prefix}{sharing_id.version_digest.hex()}{sharing_id.role:d}"


def _get_nonce(sharing_id: SharingId) -> bytes:
    """A rewritten part repeats its nonce, but the store erases the value that it replaces."""
    return sharing_id.version_digest[: NONCE_SIZE - 1] + bytes([sharing_id.role])


def _get_account(header: Header, role: Role) -> _Account:
    return _Account(header.scope.owner, header.signed.key_generation, role, header.scope.masked_shard_index)
