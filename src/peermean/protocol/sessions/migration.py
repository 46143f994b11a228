"""Converts the sessions in a store of an earlier release, once per roster version (journal/upgrade.md).

`_migrate_to_shards` marks the unfinished sessions for `chain.input_migration` and its barrier, and erases
the dealings. `_migrate_to_chain` first carries those of protocol versions 1 and 2 over to the chain:

A closed session stays closed, and its organizer signs the close again. A cancellation stays valid. A
session on whose manifest or cancellation this member had locked may have an outcome, so it never opens it.
A decision had locked a quorum, which shares an honest member with any later one. Inventories spread the flag,
also to members that lose their disks afterwards. `outcome_poll` ends such a half-opened session.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.frozen.interrupted.cancellations import Version2Close
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Close, encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, MANIFEST_ROLE
from peermean.protocol.instance.context import SCRATCH_PREFIX, get_scratch_prefix
from peermean.protocol.liveness.witness import mark_new_groups_complete, mark_new_wide_groups_complete
from peermean.protocol.sessions.announcement import convert_cancellation, sign_close
from peermean.protocol.sessions.period_locks import (
    RECENT_PREFIX,
    RecentSubmission,
    get_lock_key,
    get_recent_prefix,
    read_lock,
)
from peermean.protocol.sessions.registry import Registry
from peermean.protocol.sessions.repeats import SUMMARY_PREFIX
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.repeats.differencing import summarize_submission

UNSHARED_REQUEST_PREFIX = "unshared-request/"
BARRIER_PREFIX = "migration-barrier/"
"""The value lists the neighbors that have not reported their migration. Release 0.5.0 left it empty."""
_MIGRATED_KEY = "chain-started"
_SHARDED, _CURRENT = b"2", b"3"
"""The values of `_MIGRATED_KEY` in release 0.5.0 and in this one. Releases 0.3.0 and 0.4.0 wrote 1."""
LOCKS_MIGRATED_KEY = "locks-normalized"
RELEASED_SESSIONS_KEY = "released-sessions"
"""The IDs of the sessions that were unfinished at the first start of release 0.4.0 or later."""
_OBSOLETE_PREFIXES = (
    SCRATCH_PREFIX,
    "batch/",
    "progress/",
    "instance-result/",
    "first-session",
    "certified-batch-number",
)


class _ReleasedRecord(msgspec.Struct):
    close_signature: bytes | None = None
    close: Version2Close | None = None
    cancellation: Version2Close | None = None


class _Version2Batch(msgspec.Struct):
    number: int
    instance_index: int
    participants: list[tuple[bytes, bytes, bool]]


class _Version2Refusal(msgspec.Struct, array_like=True):
    entry_count: int
    cancellations: tuple[Version2Close, ...]


class _Version2Manifest(msgspec.Struct, array_like=True):
    coordinator: int
    refusal: _Version2Refusal | None


def migrate_store(
    roster: Roster, identity: Identity, host: Host, registry: Registry, submissions: SubmissionStore
) -> None:
    """Convert the keys of `roster`, unless that has been done."""
    if (stage := host.read(_MIGRATED_KEY)) == _SHARDED:
        mark_new_wide_groups_complete(host)
        host.write(_MIGRATED_KEY, _CURRENT)
    if stage in (_SHARDED, _CURRENT):
        return
    if not host.list_keys(RELEASED_SESSIONS_KEY) and not host.list_lost_keys(RELEASED_SESSIONS_KEY):
        host.write(RELEASED_SESSIONS_KEY, encode(list(registry.unfinished)))
    mark_new_groups_complete(host, had_substitutes=stage is not None)
    if stage is None:
        _migrate_to_chain(roster, identity, host, registry)
    if host.read(LOCKS_MIGRATED_KEY) is None:
        _normalize_locks(host, registry, submissions)
    _move_recent_submissions(host)
    _migrate_to_shards(host, registry, submissions, roster.neighbors[roster.get_index(identity.name)])


def _migrate_to_chain(roster: Roster, identity: Identity, host: Host, registry: Registry) -> None:
    locked_ids = _list_version2_locks(roster, host)
    for session_id, record in registry.unfinished.items():
        released = msgspec.msgpack.decode(
            host.read(f"unfinished/{session_id.hex()}") or b"", type=_ReleasedRecord
        )
        record.is_half_opened = session_id in locked_ids or _may_have_lock(host, session_id)
        record.is_closed = bool(
            released.close_signature or (released.close and not released.close.is_cancellation)
        )
        if not record.is_half_opened:
            if record.is_closed and record.organizer == roster.get_index(identity.name):
                record.signed_close = sign_close(identity, Close(session_id))
            if released.cancellation is not None:
                record.signed_cancellation = convert_cancellation(session_id, encode(released.cancellation))
        registry.save_record(record)
    for prefix in _OBSOLETE_PREFIXES:
        host.delete_prefix(prefix)
    host.write(_MIGRATED_KEY, b"1")


def _normalize_locks(host: Host, registry: Registry, submissions: SubmissionStore) -> None:
    """Rebuild the locks of release 0.1.0, which did not normalize names, from the stored submissions."""
    for record in registry.list_records():
        period_digest = compute_digest("period", record.topic, record.period)[:12]
        old_key = f"{LOCK_PREFIX}{period_digest.hex()}/{record.session_id.hex()}"
        if (lock := read_lock(host, old_key)) is not None:
            host.delete_prefix(old_key)
            host.write(get_lock_key(record), encode(lock))
            if (submission := submissions.read_submission(record)) is not None:
                summary = summarize_submission(registry.get_spec(record), submission)
                submissions.locks.write_lock(record, summary, lock.allows_repeat)
    host.write(LOCKS_MIGRATED_KEY, b"1")


def _move_recent_submissions(host: Host) -> None:
    """Move those of release 0.2.0 under their topics, unless their locks have been released since."""
    for key in host.list_keys(RECENT_PREFIX):
        if "/" not in (session_id := key.removeprefix(RECENT_PREFIX)):
            topic, announced_at, submitted_at, _ = msgspec.msgpack.decode(host.read(key) or b"")
            new_key = get_recent_prefix(topic) + session_id
            if host.list_keys(f"{SUMMARY_PREFIX}{session_id}/") and not host.read(new_key):
                host.write(new_key, encode(RecentSubmission(announced_at, submitted_at)))
            host.delete_prefix(key)


def _migrate_to_shards(
    host: Host, registry: Registry, submissions: SubmissionStore, neighbors: tuple[int, ...]
) -> None:
    registry.index_finished_periods()
    for session_id, record in registry.unfinished.items():
        host.write(BARRIER_PREFIX + session_id.hex(), encode(neighbors))
        if record.has_input or submissions.is_withdrawn(record):
            host.write(UNSHARED_REQUEST_PREFIX + session_id.hex(), b"")
    for key in host.list_keys(SCRATCH_PREFIX):
        _, instance_id, name = key.split("/", 2)
        is_vote = len(instance_id) == 2 * CONSENSUS_ID_SIZE and name.startswith(f"{MANIFEST_ROLE}/")
        if not is_vote:
            host.delete_prefix(key)
    host.delete_prefix("guest-waiver/")
    host.write(_MIGRATED_KEY, _CURRENT)


def list_marked_sessions(host: Host, prefix: str) -> list[bytes]:
    return [bytes.fromhex(key.removeprefix(prefix)) for key in host.list_keys(prefix)]


def is_released_session(host: Host, session_id: bytes) -> bool:
    stored = host.read(RELEASED_SESSIONS_KEY)
    return stored is not None and session_id in msgspec.msgpack.decode(stored, type=list[bytes])


def _may_have_lock(host: Host, consensus_id: bytes) -> bool:
    key = f"{get_scratch_prefix(consensus_id)}manifest/certificate"
    return bool(host.list_keys(key) or host.list_lost_keys(key))


def _list_version2_locks(roster: Roster, host: Host) -> set[bytes]:
    """Return the sessions that the locked manifest of a running instance opens or cancels."""
    session_ids: set[bytes] = set()
    for key in host.list_keys("batch/"):
        batch = msgspec.msgpack.decode(host.read(key) or b"", type=_Version2Batch)
        consensus_id = roster.roster_id[:16] + batch.number.to_bytes(4) + batch.instance_index.to_bytes(4)
        if _may_have_lock(host, consensus_id):
            value = host.read(f"{get_scratch_prefix(consensus_id)}manifest/value")
            if value and (refusal := msgspec.msgpack.decode(value, type=_Version2Manifest).refusal):
                session_ids.update(cancellation.session_id for cancellation in refusal.cancellations)
            else:
                session_ids.update(participant[0] for participant in batch.participants)
    return session_ids
