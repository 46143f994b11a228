"""The durable data of sharings: one record per sharing, and one part per sharing and session.

A part is deleted at its session's outcome, and a record with its last part. A session fixes the size of its
parts, so the byte budget is a number of sharings per account and session.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from itertools import filterfalse
from typing import Generic, TypeVar

import msgspec

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.entry.header import Header, SharingId
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.records import Writes

LANE_MASK_BUDGET_COUNT = 8
"""A dealer needs one, and another after each restart during its dealing. Other dealers can replace it."""

Record = TypeVar("Record")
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
    """Recovery reads only keys. A sharing whose record is damaged counts as absent."""

    def __init__(self, host: Host, name: str, record_type: type[Record], part_type: type[Part]) -> None:
        self._host = host
        self._record_prefix, self._part_prefix = f"entry/{name}/record/", f"entry/{name}/part/"
        self._record_decoder = msgspec.msgpack.Decoder(record_type)
        self._part_decoder = msgspec.msgpack.Decoder(part_type)
        self._accounts: dict[SharingId, str] = {}
        self._sessions: defaultdict[bytes, set[SharingId]] = defaultdict(set)
        self._part_counts: Counter[SharingId] = Counter()
        self._charges: defaultdict[bytes, Counter[str]] = defaultdict(Counter)
        sharing_ids = {}
        for key in host.list_keys(self._record_prefix):
            name, account = key.removeprefix(self._record_prefix).split("/")
            sharing_ids[name] = SharingId(bytes.fromhex(name[:-1]), Role(int(name[-1])))
            self._accounts[sharing_ids[name]] = account
        for key in host.list_keys(self._part_prefix):
            session_name, name = key.removeprefix(self._part_prefix).split("/")
            if name in sharing_ids:
                self._index_part(bytes.fromhex(session_name), sharing_ids[name])
        for sharing_id in sorted(self._accounts.keys() - self._part_counts.keys()):
            self._delete_record(sharing_id)

    def has_record(self, sharing_id: SharingId) -> bool:
        return sharing_id in self._accounts

    def has_part(self, session_id: bytes, sharing_id: SharingId) -> bool:
        return sharing_id in self._sessions.get(session_id, ())

    def find_missing_parts(self, session_id: bytes, sharing_ids: Iterable[SharingId]) -> set[SharingId]:
        return set(filterfalse(self._sessions.get(session_id, frozenset()).__contains__, sharing_ids))

    def has_room(self, header: Header, role: Role) -> bool:
        """Return whether the sharing is stored, or fits its owner's budget in each of its sessions."""
        account = _format_account(header, role)
        return self.has_record(SharingId(header.digest, role)) or all(
            self._charges[session_id][account] < get_budget(header)
            for session_id in header.scope.session_ids
            if session_id in self._charges
        )

    def list_sharings(self, session_id: bytes) -> list[SharingId]:
        return sorted(self._sessions.get(session_id, ()))

    def read_record(self, sharing_id: SharingId) -> Record | None:
        value = self._host.read(self._get_record_key(sharing_id)) if self.has_record(sharing_id) else None
        return None if value is None else self._record_decoder.decode(value)

    def read_part(self, session_id: bytes, sharing_id: SharingId) -> Part | None:
        value = self._host.read(self._get_part_key(session_id, sharing_id))
        return None if value is None else self._part_decoder.decode(value)

    def write_sharing(self, header: Header, role: Role, record: Record, parts: Mapping[bytes, Part]) -> None:
        """Store `record`, and `parts` by session ID. There must be at least one part."""
        sharing_id = SharingId(header.digest, role)
        self._accounts[sharing_id] = _format_account(header, role)
        self._host.write(self._get_record_key(sharing_id), encode(record))
        for session_id, part in parts.items():
            self.write_part(session_id, sharing_id, part)

    def write_part(self, session_id: bytes, sharing_id: SharingId, part: Part) -> None:
        self._host.write(self._get_part_key(session_id, sharing_id), encode(part))
        self._index_part(session_id, sharing_id)

    def delete_session(self, session_id: bytes) -> None:
        self._host.delete_prefix(f"{self._part_prefix}{session_id.hex()}/")
        for sharing_id in self.list_sharings(session_id):
            self._part_counts[sharing_id] -= 1
            if not self._part_counts[sharing_id]:
                self._delete_record(sharing_id)
        self._sessions.pop(session_id, None)
        self._charges.pop(session_id, None)

    def _delete_record(self, sharing_id: SharingId) -> None:
        self._host.delete_prefix(self._get_record_key(sharing_id))
        del self._accounts[sharing_id], self._part_counts[sharing_id]

    def _index_part(self, session_id: bytes, sharing_id: SharingId) -> None:
        if sharing_id not in self._sessions[session_id]:
            self._sessions[session_id].add(sharing_id)
            self._part_counts[sharing_id] += 1
            self._charges[session_id][self._accounts[sharing_id]] += 1

    def _get_record_key(self, sharing_id: SharingId) -> str:
        return f"{self._record_prefix}{_format_sharing_id(sharing_id)}/{self._accounts[sharing_id]}"

    def _get_part_key(self, session_id: bytes, sharing_id: SharingId) -> str:
        return f"{self._part_prefix}{session_id.hex()}/{_format_sharing_id(sharing_id)}"


def _format_sharing_id(sharing_id: SharingId) -> str:
    return f"{sharing_id.version_digest.hex()}{sharing_id.role:d}"


def _format_account(header: Header, role: Role) -> str:
    scope = header.scope
    return f"{scope.owner}-{header.signed.key_generation}-{role:d}-{scope.masked_shard_index or 0}"
