"""The version lists of certified snapshots: stored by their signers, derived or fetched by everybody else."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from peermean.decoding import ProtocolViolationError
from peermean.protocol.entry.certificates import list_signers
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import LaneMask
from peermean.protocol.register.versions import NO_VERSION, Version
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.repair.exchange import FetchKey, Kind, Provider
from peermean.protocol.snapshot.certificates import SnapshotCertificate, SnapshotSummary, compute_list_digest


class VersionLists:
    def __init__(self, entry: EntryComponent, repair: RepairComponent) -> None:
        self._services = entry.services
        self._holders = entry.registers.holders
        self._repair = repair
        self._lists: defaultdict[bytes, dict[bytes, bytes]] = defaultdict(dict)
        """By session and digest."""
        self._stored_summaries: defaultdict[bytes, set[SnapshotSummary]] = defaultdict(set)
        self._callbacks: dict[FetchKey, list[Callable[[bytes], None]]] = {}
        repair.exchange.add_provider(Kind.VERSION_LIST, Provider(bytes, self._serve_list, self._consume_list))

    def finish_session(self, session_id: bytes) -> None:
        self._lists.pop(session_id, None)
        self._stored_summaries.pop(session_id, None)
        self._callbacks = {key: item for key, item in self._callbacks.items() if key.session_id != session_id}
        self._services.host.delete_prefix(_get_list_key(session_id, b""))

    def store_snapshot(
        self,
        session_id: bytes,
        summary: SnapshotSummary,
        version_lists: Sequence[bytes],
        lane_masks: Sequence[LaneMask],
    ) -> None:
        """Write what a signer of `summary` must be able to serve after a restart."""
        if summary in self._stored_summaries[session_id]:
            return
        for digest, version_list in zip(summary.list_digests, version_lists, strict=True):
            self._lists[session_id][digest] = version_list
            self._services.host.write(_get_list_key(session_id, digest), version_list)
        for lane_mask in lane_masks:
            self._repair.shares.store_lane_mask(session_id, lane_mask)
        self._stored_summaries[session_id].add(summary)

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
        if digest not in known:
            for versions in self._guess_versions(session_id, certificate, shard_index):
                version_list = b"".join([version.digest for version in versions])
                if compute_list_digest(version_list) == digest:
                    known[digest] = version_list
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

    def _guess_versions(
        self, session_id: bytes, certificate: SnapshotCertificate, shard_index: int
    ) -> Iterator[list[Version]]:
        owners = certificate.list_owners(self._services.roster, session_id, shard_index)
        if shard_index != certificate.shard_index:
            yield [self._repair.inventory.get_mask_version(session_id, owner) for owner in owners]
        if holder := self._holders.get(certificate.shard_index):
            registers = holder.get_registers(session_id)
            yield list(map(registers.get_registered, owners))
            yield [max(registers.list_certified(owner), default=NO_VERSION) for owner in owners]

    def _serve_list(self, peer: int, key: FetchKey, argument: bytes) -> bytes | None:
        version_list = self._lists[key.session_id].get(key.digest)
        return version_list or self._services.host.read(_get_list_key(key.session_id, key.digest))

    def _consume_list(self, peer: int, key: FetchKey, version_list: bytes) -> bool:
        if compute_list_digest(version_list) != key.digest:
            raise ProtocolViolationError("the version list does not have the certified digest")
        self._lists[key.session_id][key.digest] = version_list
        for on_list in self._callbacks.pop(key, ()):
            on_list(version_list)
        return True


def _get_list_key(session_id: bytes, digest: bytes) -> str:
    return f"snapshot/list/{session_id.hex()}/{digest.hex()}"
