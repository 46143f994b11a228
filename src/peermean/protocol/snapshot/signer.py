"""A holder's check of an offered snapshot. It signs once the entries, lists and lane masks are durable."""

from collections import defaultdict
from functools import partial
from operator import countOf

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import encode
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.expected_summands import LANE_MASK_COUNT
from peermean.protocol.entry.header import LaneMask, verify_lane_mask_certificate
from peermean.protocol.register.reports import MAX_SESSIONS_PER_REPORT
from peermean.protocol.register.snapshots import SnapshotProposal, verify_proposal
from peermean.protocol.register.tables import Table
from peermean.protocol.snapshot.certificates import (
    SnapshotSummary,
    compute_snapshot_statement,
    summarize_snapshot,
)
from peermean.protocol.snapshot.frames import SnapshotOffer, SnapshotSignature
from peermean.protocol.snapshot.lists import VersionLists
from peermean.protocol.snapshot.tables import ClosedTables

MAX_SNAPSHOTS_PER_PROPOSER = 4
"""Per session. An honest proposer changes its snapshot only after a restart or the split of an offer."""
MAX_REPORT_BYTES = 2**13
"""A report of 64 sessions, with room for its part of an offer's lane masks."""
JOB_PRIORITY = 0

_SnapshotKey = tuple[bytes, tuple[bytes, ...]]
"""The digests of a table, and of its lane masks."""


class Signer:
    def __init__(self, entry: EntryComponent, tables: ClosedTables, lists: VersionLists) -> None:
        self._services = entry.services
        self._sessions = entry.context.sessions
        self._lane_masks = entry.lane_masks
        self._tables = tables
        self._lists = lists
        table_bytes = len(Table.create_empty(len(tables.shard.members)).data)
        self._max_bytes_per_session = READ_QUORUM * (2 * table_bytes + MAX_REPORT_BYTES)
        self._waiting: defaultdict[bytes, dict[int, SnapshotOffer]] = defaultdict(dict)
        """By the session whose close or table the offer awaits, and by proposer."""
        self._offered: defaultdict[bytes, dict[bytes, int]] = defaultdict(dict)
        """By session: the first proposer of each snapshot, by the hash of its unverified `_SnapshotKey`."""
        self._signed: defaultdict[bytes, dict[_SnapshotKey, SnapshotSummary]] = defaultdict(dict)
        """By session. A second proposer usually offers the same snapshots, which need no second proof."""
        tables.listeners.append(self._resume_offers)

    def finish_session(self, session_id: bytes) -> None:
        self._waiting.pop(session_id, None)
        self._offered.pop(session_id, None)
        self._signed.pop(session_id, None)

    def handle_offer(self, proposer: int, offer: SnapshotOffer) -> None:
        sessions = offer.sessions
        if (
            not 1 <= len(sessions) <= MAX_SESSIONS_PER_REPORT
            or sessions.keys() != offer.lane_mask_digests.keys()
        ):
            raise ProtocolViolationError(
                f"expected 1..{MAX_SESSIONS_PER_REPORT} sessions, each with lane masks"
            )
        if len(encode(offer)) > len(sessions) * self._max_bytes_per_session:
            raise ProtocolViolationError(f"an offer exceeds {self._max_bytes_per_session} bytes per session")
        if sessions.keys() <= self._sessions.keys():
            self._charge_proposer(proposer, offer)
            self._sign_if_complete(proposer, offer)

    def _charge_proposer(self, proposer: int, offer: SnapshotOffer) -> None:
        for session_id, snapshot_key in _list_snapshot_keys(offer).items():
            offered, key = self._offered[session_id], compute_digest("offered snapshot", snapshot_key)
            if key not in offered and countOf(offered.values(), proposer) == MAX_SNAPSHOTS_PER_PROPOSER:
                raise ProtocolViolationError(
                    f"member {proposer} offered more than {MAX_SNAPSHOTS_PER_PROPOSER} snapshots of a session"
                )
            offered.setdefault(key, proposer)

    def _resume_offers(self, session_id: bytes) -> None:
        """Use a job per offer, so that an invalid one affects no other."""
        for proposer, offer in self._waiting.pop(session_id, {}).items():
            self._services.job_queue.add_job(JOB_PRIORITY, partial(self._sign_if_complete, proposer, offer))

    def _sign_if_complete(self, proposer: int, offer: SnapshotOffer) -> None:
        if not offer.sessions.keys() <= self._sessions.keys():
            return
        services, keys = self._services, _list_snapshot_keys(offer)
        if not all(key in self._signed[session_id] for session_id, key in keys.items()):
            if (tables := self._resolve_tables(proposer, offer)) is None:
                return
            if (lane_masks := self._resolve_lane_masks(offer)) is None:
                services.counters["snapshot_unknown_lane_masks"] += 1
                return
            self._verify_selections(offer, lane_masks)
            self._store_snapshots(offer, tables, lane_masks)
        snapshots = {session_id: self._signed[session_id][key] for session_id, key in keys.items()}
        statement = compute_snapshot_statement(services.roster, offer.shard_index, snapshots)
        frame = SnapshotSignature(offer.shard_index, statement, services.identity.sign(statement))
        services.clock.call_when_durable(partial(services.send_frame, proposer, frame))

    def _store_snapshots(
        self, offer: SnapshotOffer, tables: dict[bytes, Table], lane_masks: dict[bytes, LaneMask]
    ) -> None:
        roster = self._services.roster
        for session_id, table in tables.items():
            digests = offer.lane_mask_digests[session_id]
            if (table.digest, digests) not in self._signed[session_id]:
                summary, version_lists = summarize_snapshot(roster, offer.shard_index, table, digests)
                selection = [lane_masks[digest] for digest in digests]
                self._lists.store_snapshot(session_id, summary, version_lists, selection)
                self._signed[session_id][table.digest, digests] = summary

    def _resolve_tables(self, proposer: int, offer: SnapshotOffer) -> dict[bytes, Table] | None:
        """Return the verified snapshots. Otherwise make the offer wait."""
        sessions, resolvers = offer.sessions, self._tables.resolvers
        awaited_ids = [session_id for session_id in sessions if session_id not in resolvers]
        if not awaited_ids:
            selected = {session_id: resolvers[session_id] for session_id in sessions}
            proposal = SnapshotProposal(sessions, offer.reports.unpack_reports())
            if tables := verify_proposal(self._tables.shard, proposal, selected):
                return tables
            for session_id, session in sessions.items():
                if not resolvers[session_id].find_certified_table(session.snapshot.digest):
                    self._tables.fetch_table(session_id, session.snapshot.digest, [proposer])
                    awaited_ids.append(session_id)
        self._waiting[awaited_ids[0]][proposer] = offer
        return None

    def _resolve_lane_masks(self, offer: SnapshotOffer) -> dict[bytes, LaneMask] | None:
        """Return the certified lane masks by digest, or None if an abridged offer names an unknown one."""
        roster, digests = self._services.roster, set[bytes]().union(*offer.lane_mask_digests.values())
        known = {
            lane_mask.header.digest: lane_mask
            for session_id in offer.sessions
            for lane_mask in self._lane_masks.list_masks(session_id, offer.shard_index)
        }
        if roster.protocol.has_abridged_offers and not offer.lane_masks:
            return known if digests <= known.keys() else None
        lane_masks = {lane_mask.header.digest: lane_mask for lane_mask in offer.lane_masks}
        if lane_masks.keys() != digests:
            raise ProtocolViolationError("an offer does not have exactly the lane masks that it names")
        for digest, lane_mask in lane_masks.items():
            if lane_mask != known.get(digest):
                verify_lane_mask_certificate(roster, lane_mask)
        return lane_masks

    def _verify_selections(self, offer: SnapshotOffer, lane_masks: dict[bytes, LaneMask]) -> None:
        """Each session needs three dealers of one group, so that one is honest."""
        roster = self._services.roster
        groups = roster.shard_assignment.shards[offer.shard_index].groups
        for session_id, digests in offer.lane_mask_digests.items():
            scopes = [lane_masks[digest].header.scope for digest in digests]
            dealers = {scope.owner for scope in scopes}
            if not len(dealers) == len(digests) == LANE_MASK_COUNT or not any(map(dealers.issubset, groups)):
                raise ProtocolViolationError(f"expected lane masks of {LANE_MASK_COUNT} members of one group")
            for scope in scopes:
                if scope.masked_shard_index != offer.shard_index or session_id not in scope.session_ids:
                    raise ProtocolViolationError("a lane mask is for another shard or session")


def _list_snapshot_keys(offer: SnapshotOffer) -> dict[bytes, _SnapshotKey]:
    return {
        session_id: (session.snapshot.digest, offer.lane_mask_digests[session_id])
        for session_id, session in offer.sessions.items()
    }
