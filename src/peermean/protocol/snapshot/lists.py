"""The version lists of certified snapshots: stored by their signers, derived or fetched by everybody else."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.protocol.entry.certificates import list_signers
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import LaneMask
from peermean.protocol.register.versions import NO_VERSION
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.repair.exchange import FetchKey, Kind, Provider
from peermean.protocol.snapshot.certificates import SnapshotCertificate, SnapshotSummary, compute_list_digest

_RECORD_PREFIX = "snapshot/list/"
"""A session ID and a digest of the lists follow. The value has the snapshot's lists by digest."""


class VersionLists:
    def __init__(self, entry: EntryComponent, repair: RepairComponent) -> None:
        self._services = entry.services
        self._holders = entry.registers.holders
        self._repair = repair
        self._lists: defaultdict[bytes, dict[bytes, bytes]] = defaultdict(dict)
        """By session and digest."""
        self._derived_lists: dict[bytes, bytes] = {}
        """By digest, since a session last finished. The sessions of a burst have mostly equal lists."""
        self._record_keys: defaultdict[bytes, set[str]] = defaultdict(set)
        """By session: those of the snapshots that this member has signed."""
        self._unread_ids: set[bytes] = set()
        """The sessions whose records of an earlier process are not in `_lists` yet."""
        for key in self._services.host.list_keys(_RECORD_PREFIX):
            session_id = bytes.fromhex(key.split("/")[-2])
            self._record_keys[session_id].add(key)
            self._unread_ids.add(session_id)
        self._callbacks: dict[FetchKey, list[Callable[[bytes], None]]] = {}
        repair.exchange.add_provider(Kind.VERSION_LIST, Provider(bytes, self._serve_list, self._consume_list))

    def finish_session(self, session_id: bytes) -> None:
        self._lists.pop(session_id, None)
        self._derived_lists.clear()
        self._record_keys.pop(session_id, None)
        self._unread_ids.discard(session_id)
        self._callbacks = {key: item for key, item in self._callbacks.items() if key.session_id != session_id}
        self._services.host.delete_prefix(_get_record_key(session_id, b""))
        self._repair.shares.retain_lane_masks(self._record_keys.keys())

    def store_snapshot(
        self,
        session_id: bytes,
        summary: SnapshotSummary,
        version_lists: Sequence[bytes],
        lane_masks: Sequence[LaneMask],
    ) -> None:
        """Write what a signer of `summary` must be able to serve after a restart."""
        lists = dict(zip(summary.list_digests, version_lists, strict=True))
        self._lists[session_id].update(lists)
        key = _get_record_key(session_id, compute_digest("snapshot lists", summary.list_digests))
        if key not in self._record_keys[session_id]:
            self._record_keys[session_id].add(key)
            self._services.host.write(key, msgspec.msgpack.encode(lists))
        self._repair.shares.store_lane_masks(lane_masks)

    def resolve_list(
        self,
        session_id: bytes,
        certificate: SnapshotCertificate,
        shard_index: int,
        on_list: Callable[[bytes], None],
        is_required: bool = True,
    ) -> None:
        """Call `on_list` with the snapshot's list for `shard_index`, which this member need not hold."""
        digest, known = certificate.snapshots[session_id].list_digests[shard_index], self._lists[session_id]
        if digest not in known and digest in self._derived_lists:
            known[digest] = self._derived_lists[digest]
        if digest not in known:
            for version_list in self._guess_lists(session_id, certificate, shard_index):
                if compute_list_digest(version_list) == digest:
                    known[digest] = self._derived_lists[digest] = version_list
                    break
        if digest in known:
            on_list(known[digest])
            return
        exchange, key = self._repair.exchange, FetchKey(Kind.VERSION_LIST, session_id, shard_index, digest)
        self._callbacks.setdefault(key, []).append(on_list)
        signers = exchange.rotate_sources(list_signers(certificate.signatures))
        exchange.fetcher.fetch_key(
            key, signers + exchange.list_other_holders(shard_index), is_required, fanout=2
        )

    def _guess_lists(
        self, session_id: bytes, certificate: SnapshotCertificate, shard_index: int
    ) -> Iterator[bytes]:
        roster, home_index = self._services.roster, certificate.shard_index
        holder = self._holders.get(home_index)
        if holder and shard_index == home_index:
            table = holder.get_registers(session_id).get_table()
            yield table.version_digests[certificate.list_rows(roster, session_id, shard_index)].tobytes()
        owners = certificate.list_owners(roster, session_id, shard_index)
        if shard_index != home_index:
            versions = self._repair.inventory.list_mask_versions(session_id, home_index, shard_index, owners)
            yield b"".join([version.digest for version in versions])
        if holder:
            registers = holder.get_registers(session_id)
            yield b"".join(registers.get_registered(owner).digest for owner in owners)
            yield b"".join(
                max(registers.list_certified(owner), default=NO_VERSION).digest for owner in owners
            )

    def _serve_list(self, peer: int, key: FetchKey, argument: bytes) -> bytes | None:
        if key.session_id in self._unread_ids:
            self._unread_ids.remove(key.session_id)
            for record in filter(None, map(self._services.host.read, self._record_keys[key.session_id])):
                self._lists[key.session_id].update(msgspec.msgpack.decode(record, type=dict[bytes, bytes]))
        return self._lists[key.session_id].get(key.digest)

    def _consume_list(self, peer: int, key: FetchKey, version_list: bytes) -> bool:
        if compute_list_digest(version_list) != key.digest:
            raise ProtocolViolationError("the version list does not have the certified digest")
        self._lists[key.session_id][key.digest] = version_list
        for on_list in self._callbacks.pop(key, ()):
            on_list(version_list)
        return True


def _get_record_key(session_id: bytes, digest: bytes) -> str:
    return f"{_RECORD_PREFIX}{session_id.hex()}/{digest.hex()}"
