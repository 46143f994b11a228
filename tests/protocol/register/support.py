"""A shard in memory. Signatures are digests that name their signer, and the tests forge none."""

from functools import partial

import msgspec
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.resolver import TableResolver
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.snapshots import SnapshotMerger, verify_proposal
from peermean.protocol.register.versions import Entry, Rank, SignedVersion, compute_withdrawal_statement
from peermean.protocol.register.writer import Writer

MEMBER = 100
VERSION_BYTES = 1000
SESSION_IDS = tuple(bytes([index]) * 32 for index in range(1, 41))
FIRST, SECOND = SESSION_IDS[:2]


def sign_statement(signer, statement):
    return compute_digest("test signature", signer, statement) * 2


class DigestValidator:
    def verify_member_signature(self, member, key_generation, statement, signature):
        return signature == sign_statement((member, key_generation), statement)

    def verify_holder_signature(self, holder, statement, signature):
        return signature == sign_statement(holder, statement)

    def verify_certificate(self, member, version_digest, certificate):
        return certificate == sign_statement("group", version_digest)


class Disk(dict):
    def read(self, key):
        return self.get(key)

    def list_keys(self, prefix):
        return sorted(key for key in self if key.startswith(prefix))

    def apply_writes(self, writes):
        for key, value in writes.items():
            if value is None:
                del self[key]
            else:
                self[key] = value


def transmit_message(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


def create_entry(
    number,
    session_ids=(FIRST,),
    *,
    member=MEMBER,
    rank=Rank.MANUAL,
    is_withdrawal=False,
    nonce=0,
    generation=0,
):
    header_digest = compute_digest("test header", nonce)
    signed = SignedVersion(member, session_ids, rank, generation, number, is_withdrawal, header_digest)
    signed = replace(signed, signature=sign_statement((member, generation), signed.version.digest))
    if is_withdrawal:
        return Entry(
            signed, sign_statement((member, generation), compute_withdrawal_statement(signed.version))
        )
    return Entry(signed, sign_statement("group", signed.version.digest))


class HolderNode:
    """A Holder whose writes are applied at once."""

    def __init__(self, shard, index, session_ids):
        self.shard, self.index, self.disk = shard, index, Disk()
        self.restart_process()
        for session_id in session_ids:
            self.disk.apply_writes(self.core.open_session(session_id, VERSION_BYTES))

    def restart_process(self, is_confirmed=True):
        self.core = Holder(self.shard, self.index, partial(sign_statement, self.index), self.disk)
        if is_confirmed:
            self.core.confirm_disk()

    def handle_request(self, request):
        handle = self.core.handle_register if isinstance(request, Entry) else self.core.handle_prepare
        writes, reply = handle(transmit_message(request))
        self.disk.apply_writes(writes)
        return transmit_message(reply)

    def adopt_entry(self, entry):
        self.disk.apply_writes(self.core.adopt_entry(entry))

    def freeze_sessions(self, session_ids):
        self.disk.apply_writes(self.core.freeze_sessions(session_ids))
        return self.core.build_report(session_ids)

    def get_registered(self, session_id=FIRST, member=MEMBER):
        return self.core.get_registers(session_id).get_registered(member)


class WriterNode:
    """A Writer whose writes are applied at once. `results` has the latest result of each session."""

    def __init__(self, shard, disk=(), key_generation=0):
        self.shard, self.disk, self.key_generation, self.results = shard, Disk(disk), key_generation, {}
        self.restart_process()

    def restart_process(self):
        sign = partial(sign_statement, (MEMBER, self.key_generation))
        self.core = Writer(self.shard, MEMBER, sign, self.disk, self.key_generation)

    def apply_effects(self, effects):
        self.disk.apply_writes(effects.writes)
        self.results |= {session_id: result for _, session_id, result in effects.results}

    def begin_write(self, session_ids=(FIRST,), rank=Rank.MANUAL, is_withdrawal=False, nonce=0):
        attempt, effects = self.core.begin_attempt(session_ids, rank)
        self.apply_effects(effects)
        self.core.sign_version(attempt, compute_digest("test header", nonce), is_withdrawal)
        return attempt

    def certify_attempt(self, attempt):
        if attempt.signed.is_withdrawal:
            self.apply_effects(self.core.register_withdrawal(attempt))
        else:
            self.core.begin_certification(attempt)
            certificate = sign_statement("group", attempt.signed.version.digest)
            self.apply_effects(self.core.register_entry(attempt, certificate))

    def send_request(self, request, holders):
        for holder in holders:
            self.apply_effects(self.core.handle_reply(holder.index, holder.handle_request(request)))

    def run_write(self, prepare_holders, register_holders, **options):
        attempt = self.begin_write(**options)
        self.send_request(attempt.signed, prepare_holders)
        if attempt.is_promised:
            self.certify_attempt(attempt)
            self.send_request(attempt.entry, register_holders)
        return attempt

    def get_state(self, session_id=FIRST):
        return self.core.get_input(session_id).state


def create_shard(holders=range(64), member_count=3, session_ids=(FIRST, SECOND), **quorums):
    members = tuple(range(MEMBER, MEMBER + member_count))
    shard = RegisterShard(b"shard", tuple(holders), members, DigestValidator(), **quorums)
    return shard, [HolderNode(shard, index, session_ids) for index in shard.holder_weights]


def fetch_table(resolver, table, source):
    """Complete `table` in `resolver` as over the network. `source` has its entries."""
    resolver.add_buckets(table.digest, table.find_different_buckets(resolver.base.compute_bucket_digests()))
    for version in resolver.list_missing_versions(table.digest):
        resolver.add_entry(source.find_entry(version))


def merge_reports(shard, proposer, reporters, session_ids):
    merger = SnapshotMerger(shard, proposer.core, session_ids)
    for holder in reporters:
        if report := holder.freeze_sessions(session_ids):
            merger.add_report(transmit_message(report))
    sources = {holder.index: holder.core for holder in reporters}
    for session_id in session_ids:
        for report in merger.list_unresolved_reports(session_id):
            source = sources[report.holder]
            fetch_table(merger.resolvers[session_id], source.get_registers(session_id).get_table(), source)
    return merger


def close_session(shard, reporters, verifier, session_id=FIRST):
    """Return the version of MEMBER in the snapshot that `reporters[0]` proposes and `verifier` accepts."""
    merger = merge_reports(shard, reporters[0], reporters, [session_id])
    snapshots, proposal = merger.build_proposal([session_id])
    resolvers = {session_id: TableResolver(shard, verifier.core, session_id)}
    if verify_proposal(shard, proposal, resolvers) is None:
        fetch_table(resolvers[session_id], snapshots[session_id], merger.resolvers[session_id])
    return verify_proposal(shard, transmit_message(proposal), resolvers)[session_id].get_version(0)
