"""One shard's close: freeze, reports, snapshot, signatures and opening. It has no vote and no mixing."""

import time

import numpy as np

from benchmarks.replay import messages
from benchmarks.replay.logs import get_share_prefix
from benchmarks.replay.settings import SHARE_BYTES
from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.protocol.register.resolver import TableResolver
from peermean.protocol.register.snapshots import SnapshotMerger, verify_proposal


def compute_statement(snapshots):
    return compute_digest("snapshots", [table.digest for table in snapshots.values()])


class CloseRoles:
    """The first member of `group` proposes. The group signs the snapshot, and receives the openings."""

    def __init__(self, endpoint, report_result):
        self.group = endpoint.topology.select_verifiers(endpoint.held_shard_index)
        self._endpoint, self._report_result = endpoint, report_result
        self._shard = endpoint.shards[endpoint.held_shard_index]
        self._snapshots = None
        self._opening_count = 0
        endpoint.handlers |= {
            messages.Close: self._handle_close,
            messages.FrozenTables: self._handle_report,
            messages.Snapshot: self._handle_snapshot,
            messages.Manifest: self._handle_manifest,
            messages.Opening: self._handle_opening,
        }

    def close_sessions(self):
        self._started_at_seconds = time.monotonic()
        self._merger = SnapshotMerger(self._shard, self._endpoint.holder, self._endpoint.session_ids)
        self._endpoint.send_message(self._shard.holders, messages.Close())

    def _handle_close(self, sender, _):
        endpoint = self._endpoint
        writes = endpoint.holder.freeze_sessions(endpoint.session_ids)
        report = endpoint.holder.build_report(endpoint.session_ids)
        endpoint.send_when_durable(writes, [sender], messages.FrozenTables(report))

    def _handle_report(self, _, message):
        endpoint = self._endpoint
        if self._snapshots:
            return
        self._merger.add_report(message.report)
        if all(map(self._merger.has_quorum, endpoint.session_ids)):
            self._snapshots, proposal = self._merger.build_proposal(endpoint.session_ids)
            endpoint.collect_certificate(compute_statement(self._snapshots), self._send_manifest)
            endpoint.send_message(self.group, messages.Snapshot(proposal))

    def _handle_snapshot(self, sender, message):
        endpoint = self._endpoint
        resolvers = {key: TableResolver(self._shard, endpoint.holder, key) for key in endpoint.session_ids}
        statement = compute_statement(verify_proposal(self._shard, message.proposal, resolvers))
        signature = messages.Signature(statement, endpoint.certifier.sign_statement(statement))
        endpoint.send_when_durable({"snapshot": statement}, [sender], signature)

    def _send_manifest(self, certificate):
        self._endpoint.send_message(self._shard.holders, messages.Manifest(certificate))

    def _handle_manifest(self, *_):
        settings, store = self._endpoint.settings, self._endpoint.store
        total = np.zeros(SHARE_BYTES * settings.session_count // 4, np.uint32)
        for key in store.list_keys(get_share_prefix(settings.log)):
            total += np.frombuffer(store.read(key), np.uint32, len(total))
            if settings.sums == "running":
                break  # One correction of the sum in memory.
        self._endpoint.send_message(self.group, messages.Opening(total.tobytes()))

    def _handle_opening(self, *_):
        self._opening_count += 1
        if self._opening_count == READ_QUORUM and self._snapshots:
            input_count = sum(len(table.list_input_rows()) for table in self._snapshots.values())
            self._report_result((time.monotonic() - self._started_at_seconds, input_count))
