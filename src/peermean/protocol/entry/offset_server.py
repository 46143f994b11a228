"""A verifier's durable copies of the offsets without a receipt, and their delivery to the holders."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import islice

from peermean.crypto.sharing.commitment import Commitment, Role
from peermean.crypto.sharing.offsets import Offset
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.frames import MAX_IDS_PER_FRAME, OffsetOffer, OffsetReply, OffsetRequest
from peermean.protocol.entry.header import Header, SharingId
from peermean.protocol.entry.share_store import ShareRecord
from peermean.protocol.entry.store import SharingStore

MAX_SERVED_LENGTH_PER_ROUND = 2**20
"""Per holder, in elements of the shared vectors. That is about 1 MB of offsets per share index."""


class OffsetServer:
    def __init__(self, context: EntryContext) -> None:
        self.store = SharingStore(context.services.host, "offsets", ShareRecord, dict[int, bytes])
        self._context = context
        self._undelivered: defaultdict[int, dict[SharingId, None]] = defaultdict(dict)
        """Per holder, in the order of the next offers."""
        self._backoffs: dict[int, Backoff] = {}
        self._served_lengths: Counter[int] = Counter()

    def start(self) -> None:
        sharing_ids = {key for session in self._context.sessions for key in self.store.list_sharings(session)}
        for sharing_id in sorted(sharing_ids):
            if record := self.store.read_record(sharing_id):
                self._schedule_offers(sharing_id, record)

    def store_offsets(
        self, header: Header, role: Role, commitment: Commitment, offsets: Mapping[int, Offset]
    ) -> None:
        """Keep `offsets`, by share index, until the outcomes. A stream-only index has no parts."""
        digests = {index: offset.select_sessions(()) for index, offset in offsets.items()}
        parts = {
            session_id: {index: offset.parts[position] for index, offset in offsets.items() if offset.parts}
            for position, session_id in enumerate(header.scope.session_ids)
        }
        record = ShareRecord(header, commitment, digests)
        self.store.write_sharing(role, record, parts)
        self._schedule_offers(SharingId(header.digest, role), record)

    def handle_round(self) -> None:
        self._served_lengths.clear()
        for holder, backoff in list(self._backoffs.items()):
            if backoff.consume_expiry():
                self._send_offer(holder)

    def handle_request(self, holder: int, request: OffsetRequest) -> None:
        if len(request.missing_ids) + len(request.stored_ids) > MAX_IDS_PER_FRAME:
            raise ProtocolViolationError(f"an offset request has more than {MAX_IDS_PER_FRAME} sharing IDs")
        delivered_ids = list(request.stored_ids)
        for sharing_id in request.missing_ids:
            if self._served_lengths[holder] > MAX_SERVED_LENGTH_PER_ROUND:
                break
            if record := self.store.read_record(sharing_id):
                self._served_lengths[holder] += sum(record.header.scope.aligned_lengths)
                self._served_lengths[holder] += len(record.commitment.binding_fingerprints)
                self._send_offsets(holder, sharing_id, record)
                delivered_ids.append(sharing_id)
        for sharing_id in delivered_ids:
            self._undelivered.get(holder, {}).pop(sharing_id, None)

    def _schedule_offers(self, sharing_id: SharingId, record: ShareRecord) -> None:
        holders = self._context.get_shard(record.header.scope, sharing_id.role).holders
        for holder in map(holders.__getitem__, record.offset_digests):
            self._undelivered[holder][sharing_id] = None
            self._backoffs.setdefault(holder, Backoff(self._context.services.clock, STALL_ROUND_TRIPS))

    def _send_offer(self, holder: int) -> None:
        self._undelivered[holder] = dict.fromkeys(filter(self.store.has_record, self._undelivered[holder]))
        if sharing_ids := tuple(islice(self._undelivered[holder], MAX_IDS_PER_FRAME)):
            self._context.services.send_frame(holder, OffsetOffer(sharing_ids))
        else:
            del self._undelivered[holder], self._backoffs[holder]

    def _send_offsets(self, holder: int, sharing_id: SharingId, record: ShareRecord) -> None:
        scope = record.header.scope
        indexes = self._context.get_shard(scope, sharing_id.role).share_indexes.get(holder)
        if indexes is None or not record.offset_digests.keys() >= set(indexes):
            return
        session_parts = [self.store.read_part(key, sharing_id) or {} for key in scope.session_ids]
        offsets = {}
        for index in indexes:
            digests = record.offset_digests[index]
            parts = (
                session_parts[position].get(index, digest) for position, digest in enumerate(digests.parts)
            )
            offsets[index] = Offset(tuple(parts), digests.path, digests.prekey)
        reply = OffsetReply(record.header, sharing_id.role, record.commitment, offsets)
        self._context.channel.send_encrypted(holder, reply)
