"""A holder's shares, as the summation and the repair read them.

A share is stored ready for addition. Its offset, which only a fraud proof or a disclosure needs, is
recomputed from the share, the stream and the offset's blinding columns. A share without an offset is
its stream, so only the seed is stored.
"""

from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector, encode_vector, expand_seed, subtract_vectors
from peermean.crypto.sharing.commitment import Commitment
from peermean.crypto.sharing.fingerprints import Sharing
from peermean.crypto.sharing.offsets import Offset
from peermean.membership.roster import Roster
from peermean.protocol.core.host import Host
from peermean.protocol.entry.expected_summands import ExpectedSummands, SharingOrigin
from peermean.protocol.entry.header import Header, SharingId
from peermean.protocol.entry.running_sums import RunningSums, Shares
from peermean.protocol.entry.store import SharingStore

_ELEMENT_TYPE = np.dtype("<u4")


class ShareRecord(msgspec.Struct, array_like=True, frozen=True):
    header: Header
    commitment: Commitment
    offset_digests: dict[int, Offset]
    """By share index: the path, and the digest of each session's part."""


class SharePart(msgspec.Struct, array_like=True, gc=False):
    """One share index's data for one session."""

    values: bytes
    """The share without its blinding columns. Empty if it is false, or if `stream_length` replaces it."""
    stream_seed: bytes
    offset_suffix: bytes
    """The offset's columns after those of `values`."""
    recovered_values: bytes = b""
    stream_length: int = 0
    """If it is positive, the share is valid, and consists of this many elements of the stream."""

    @property
    def is_false(self) -> bool:
        return not (self.values or self.recovered_values or self.stream_length)


class DerivedShare(NamedTuple):
    """One share index's data for all sessions of a sharing."""

    seeds: Sequence[bytes]
    offset: Offset
    values: Mapping[int, FieldVector]
    """By session index. It lacks the false parts."""


class ShareSource(NamedTuple):
    """The arguments of `crypto.sharing.fraud` for one session. The dictionaries are by share index."""

    header: Header
    sharing: Sharing
    session_index: int
    seeds: dict[int, bytes]
    offsets: dict[int, Offset]
    false_indexes: list[int]
    """Those whose committed share is false, and is not recovered yet."""


class ShareStore(SharingStore[ShareRecord, dict[int, SharePart]]):
    """`has_part` is also true for a false share, for which `read_shares` returns None until its recovery."""

    def __init__(self, host: Host, roster: Roster) -> None:
        self.sums = RunningSums(self.read_shares)
        self.origins: dict[SharingId, SharingOrigin] = {}
        self._roster = roster
        self._expected = ExpectedSummands(roster, self.origins)
        self._false_ids: dict[bytes, set[SharingId]] = {}
        self._recovered_shares: dict[bytes, dict[SharingId, tuple[int, Shares]]] = {}
        """By session, those that other holders have supplied, with their shard index. They are not stored."""
        super().__init__(host, "shares", ShareRecord, dict[int, SharePart])

    def get_false_ids(self, session_id: bytes) -> Set[SharingId]:
        """Return the sharings of which the session's part has a false share that is not recovered yet."""
        return self._false_ids.get(session_id, frozenset())

    def has_false_shares(self) -> bool:
        return any(self._false_ids.values())

    def read_shares(self, session_id: bytes, sharing_id: SharingId) -> dict[int, FieldVector] | None:
        """Return the read-only share of each own share index without blinding, or None if one is missing."""
        if recovered := self._recovered_shares.get(session_id, {}).get(sharing_id):
            return recovered[1]
        return _decode_shares(self.read_part(session_id, sharing_id) or {})

    def read_held_shares(self, session_id: bytes, shard_index: int, sharing_id: SharingId) -> Shares | None:
        """Like `read_shares`, but return None if the sharing was dealt to another shard."""
        if recovered := self._recovered_shares.get(session_id, {}).get(sharing_id):
            return recovered[1] if recovered[0] == shard_index else None
        is_held = sharing_id in self.origins and self.origins[sharing_id].shard_index == shard_index
        return self.read_shares(session_id, sharing_id) if is_held else None

    def get_recovered_ids(self, session_id: bytes) -> Set[SharingId]:
        return self._recovered_shares.get(session_id, {}).keys()

    def add_recovered_shares(
        self, session_id: bytes, shard_index: int, sharing_id: SharingId, shares: Shares
    ) -> None:
        self._recovered_shares.setdefault(session_id, {})[sharing_id] = shard_index, shares

    def read_source(
        self, session_id: bytes, sharing_id: SharingId, fingerprints: bytes = b""
    ) -> ShareSource | None:
        """A peer's binding `fingerprints` complete an abridged commitment, or raise if they are false."""
        record, parts = self.read_record(sharing_id), self.read_part(session_id, sharing_id)
        if record is None or parts is None:
            return None
        commitment = record.commitment
        if commitment.is_abridged:
            commitment = msgspec.structs.replace(commitment, binding_fingerprints=fingerprints)
        sharing = record.header.create_sharing(self._roster, sharing_id.role, commitment)
        session_index = record.header.scope.session_ids.index(session_id)
        offsets = {
            index: _restore_offset(sharing, session_index, record.offset_digests[index], part)
            for index, part in parts.items()
        }
        seeds = {index: part.stream_seed for index, part in parts.items()}
        false_indexes = [index for index, part in parts.items() if part.is_false]
        return ShareSource(record.header, sharing, session_index, seeds, offsets, false_indexes)

    def write_shares(
        self,
        header: Header,
        sharing: Sharing,
        shares: Mapping[int, DerivedShare],
        session_indexes: Sequence[int],
    ) -> None:
        """Store the parts for `session_indexes` of `shares`, which are by share index."""
        all_session_ids = header.scope.session_ids
        parts: dict[bytes, dict[int, SharePart]] = {all_session_ids[index]: {} for index in session_indexes}
        valid_shares: dict[bytes, Shares] = {session_id: {} for session_id in parts}
        for share_index, (seeds, offset, values) in shares.items():
            for index in session_indexes:
                session_id = all_session_ids[index]
                if (vector := values.get(index)) is None:
                    part = SharePart(b"", seeds[index], offset.parts[index] if offset.parts else b"")
                else:
                    valid_shares[session_id][share_index] = vector
                    if offset.parts:
                        part = SharePart(
                            encode_vector(vector), seeds[index], offset.parts[index][vector.nbytes :]
                        )
                    else:
                        part = SharePart(b"", seeds[index], b"", b"", len(vector))
                parts[session_id][share_index] = part
        digests = {index: share.offset.select_sessions(()) for index, share in shares.items()}
        record, role = ShareRecord(header, sharing.commitment, digests), sharing.context.role
        self.write_sharing(role, record, parts)
        false_session_ids = [key for key, valid in valid_shares.items() if len(valid) < len(shares)]
        self._index_shares(SharingId(header.digest, role), header, valid_shares, false_session_ids)

    def delete_session(self, session_id: bytes) -> None:
        super().delete_session(session_id)
        self.sums.delete_session(session_id)
        self._expected.delete_session(session_id)
        self._false_ids.pop(session_id, None)
        self._recovered_shares.pop(session_id, None)

    def write_recovered_share(
        self, session_id: bytes, sharing_id: SharingId, share_index: int, values: FieldVector
    ) -> None:
        """Store the result of `fraud.recover_part` for one of the `false_indexes`."""
        record, parts = self.read_record(sharing_id), self.read_part(session_id, sharing_id)
        if record and parts:
            parts[share_index].recovered_values = encode_vector(values)
            self.write_sharing(sharing_id.role, record, {session_id: parts})
            self._index_recovered_parts(sharing_id, record, {session_id: parts})

    def _index_recovered_parts(
        self, sharing_id: SharingId, record: ShareRecord, parts: Mapping[bytes, dict[int, SharePart]]
    ) -> None:
        super()._index_recovered_parts(sharing_id, record, parts)
        shares = {session_id: _decode_shares(part) or {} for session_id, part in parts.items()}
        self._index_shares(sharing_id, record.header, shares, [key for key in shares if not shares[key]])

    def _index_shares(
        self,
        sharing_id: SharingId,
        header: Header,
        shares: dict[bytes, Shares],
        false_session_ids: Sequence[bytes],
    ) -> None:
        """`shares` has every written session. It loses the `false_session_ids`."""
        scope, roster = header.scope, self._roster
        shard_index = scope.get_shard_index(roster, sharing_id.role)
        self.origins[sharing_id] = SharingOrigin(
            header.signed.version, scope.owner, shard_index, scope.get_verifier_shard_index(roster)
        )
        for session_id in false_session_ids:
            del shares[session_id]
            self._false_ids.setdefault(session_id, set()).add(sharing_id)
        for session_id in self._false_ids.keys() & shares.keys():
            self._false_ids[session_id].discard(sharing_id)
        added, removed = self._expected.add_sharing(sharing_id, shares)
        for added_id, session_ids in added.items():
            if added_id == sharing_id:
                parts = {key: shares[key] for key in session_ids}
            else:
                parts = {key: part for key in session_ids if (part := self.read_shares(key, added_id))}
            self.sums.add_shares(shard_index, added_id, parts)
        for removed_id, session_ids in removed.items():
            for session_id in session_ids:
                self.sums.remove_shares(session_id, shard_index, removed_id)

    def _delete_part(self, session_id: bytes, sharing_id: SharingId) -> None:
        self._expected.remove_sharing(session_id, sharing_id)
        self.sums.remove_shares(session_id, self.origins[sharing_id].shard_index, sharing_id)
        self._false_ids.get(session_id, set()).discard(sharing_id)
        super()._delete_part(session_id, sharing_id)

    def _delete_value(self, sharing_id: SharingId) -> None:
        super()._delete_value(sharing_id)
        self.origins.pop(sharing_id, None)


def _decode_shares(parts: Mapping[int, SharePart]) -> dict[int, FieldVector] | None:
    shares = {}
    for index, part in parts.items():
        if part.is_false:
            return None
        if part.stream_length:
            shares[index] = expand_seed(part.stream_seed, part.stream_length)
        else:
            shares[index] = np.frombuffer(part.values or part.recovered_values, _ELEMENT_TYPE)
    return shares or None


def _restore_offset(sharing: Sharing, session_index: int, digests: Offset, part: SharePart) -> Offset:
    if not digests.parts:
        return digests
    values = np.frombuffer(part.values, _ELEMENT_TYPE)
    stream = expand_seed(part.stream_seed, sharing.context.column_counts[session_index])
    parts = list(digests.parts)
    parts[session_index] = encode_vector(subtract_vectors(values, stream[: len(values)])) + part.offset_suffix
    return Offset(tuple(parts), digests.path, digests.prekey)
