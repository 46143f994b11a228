"""The frames that engines exchange. Session messages travel inside them, still encoded."""

from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.decoding import decode_peer_data

MAX_JOINT_CLOSE_COUNT = 32
"""The record of each session stores the whole `JointClose`."""
MAX_FINISHED_COUNT = 128
"""The IDs in one `Finished` frame."""


class BaseFrame(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Each subclass declares a unique integer `tag`. Those from 180 on are in the components' packages."""


class BackgroundMixin:
    """Makes `Services` send a frame as a `BackgroundFrame`."""

    __slots__ = ()


class Probe(BaseFrame, tag=0, frozen=True):
    """Asks for a `ProbeReply` at once. A changed `incarnation` reveals a restart of the sender."""

    incarnation: bytes
    number: int = 0
    """A repeated probe has the same."""


class ProbeReply(BaseFrame, tag=1, frozen=True):
    incarnation: bytes
    number: int = 0
    """That of the probe."""


class Direct(BaseFrame, tag=2, frozen=True):
    """A session message from the peer at the other end of the link."""

    instance_id: bytes
    body: msgspec.Raw


class Gossip(BaseFrame, tag=3, frozen=True):
    """A session message for every member, spreading from member `origin`."""

    instance_id: bytes
    origin: int
    are_children_served: bool
    """Whether the receiver's children in the broadcast tree need no copy from it."""
    body: msgspec.Raw


class GossipOffer(BaseFrame, tag=4, frozen=True):
    instance_id: bytes
    origin: int
    digest: bytes


class GossipRequest(BaseFrame, tag=5, frozen=True):
    instance_id: bytes
    digest: bytes


class Relayed(BaseFrame, tag=6, frozen=True):
    """A session message on its way from `source` to `destination` over neighbor links."""

    instance_id: bytes
    source: int
    destination: int
    remaining_hops: int
    authenticator: bytes
    body: msgspec.Raw


class RouteUpdate(BaseFrame, tag=25, frozen=True):
    """The sender's neighbors that would not forward a `Relayed` frame."""

    unusable_members: tuple[int, ...]


class Poll(BaseFrame, tag=7, frozen=True):
    """A collector asks for the receiver's messages over a direct link."""

    instance_id: bytes


class Resend(BaseFrame, tag=8, frozen=True):
    """The sender dropped frames of this session and can now accept them."""

    instance_id: bytes


class Close(BaseFrame, tag=9, frozen=True):
    """The organizer's signed end of the submission window."""

    session_id: bytes
    is_cancellation: bool = False
    """Asks for a refusal. It may follow an ordinary close."""
    signature: bytes = b""
    denial: bytes = b""
    """That of all members. Only with it does a cancellation end a half-opened session, and then no other."""

    @property
    def session_ids(self) -> tuple[bytes, ...]:
        return (self.session_id,)

    def compute_statement(self) -> bytes:
        return compute_digest("close", self.session_id, self.is_cancellation, self.denial)


class JointClose(Close, tag=20, frozen=True):
    """Closes several sessions of one organizer with one signature. It is never a cancellation."""

    organizer: int = 0
    further_ids: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_JOINT_CLOSE_COUNT - 1)] = ()

    @property
    def session_ids(self) -> tuple[bytes, ...]:
        return self.session_id, *self.further_ids

    def compute_statement(self) -> bytes:
        return compute_digest("joint close", self.organizer, self.session_ids)


class Finished(BaseFrame, tag=10, frozen=True):
    """The sender serves the outcome of each session ID, or a decision from a consensus ID on."""

    result_id: bytes
    further_ids: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_FINISHED_COUNT - 1)] = ()
    """The other sessions of the same commit."""


class OutcomeRequest(BaseFrame, tag=11, frozen=True):
    result_id: bytes


class OutcomeReply(BaseFrame, tag=12, frozen=True):
    result_id: bytes
    outcome: bytes


class HistoryRequest(BaseFrame, tag=23, frozen=True):
    """An empty `session_id` asks for the topic's newest history, and an empty digest for any summary."""

    topic_digest: bytes
    session_id: bytes
    summary_digest: bytes = b""


class HistoryOffer(BaseFrame, tag=42, frozen=True):
    """Answers a `HistoryRequest` with the session and the digest of the record."""

    request: HistoryRequest
    session_id: bytes
    record_digest: bytes


class HistoryRecordRequest(BaseFrame, tag=43, frozen=True):
    topic_digest: bytes
    session_id: bytes
    summary_digest: bytes = b""


class HistoryReply(BaseFrame, tag=24, frozen=True):
    request: HistoryRecordRequest
    record: bytes


class Inventory(BaseFrame, tag=13, frozen=True):
    """The number of announcements that the sender has per organizer, and what it is waiting for."""

    announcement_counts: dict[int, int]
    open_ids: tuple[bytes, ...]
    closed_ids: tuple[bytes, ...]
    slot_numbers: tuple[int, ...]
    """The slots that it runs, which include its head."""
    forked_ids: tuple[bytes, ...]
    """The sessions that share their organizer and sequence number with another one."""
    due_ids: tuple[bytes, ...] = ()
    """Those of `open_ids` whose `closes_at` has passed on the sender's clock, or that are closed."""
    half_opened_ids: tuple[bytes, ...] = ()
    outdated_ids: tuple[bytes, ...] = ()
    """Those of `open_ids` that have the format of release 0.1.0, and reached the sender after its upgrade."""
    set_back_ids: tuple[bytes, ...] = ()
    """Those that would be in `due_ids`, had the sender's clock not been set back since their announcement."""


class AnnouncementRequest(BaseFrame, tag=14, frozen=True):
    organizer: int
    first_sequence: int
    max_count: int | None = None


class PeriodRequest(BaseFrame, tag=30, frozen=True):
    """Asks a neighbor with all of `announcement_counts` for the sessions of one topic and period."""

    topic_digest: bytes
    period_digest: bytes
    announcement_counts: dict[int, int]


class PeriodReply(BaseFrame, tag=31, frozen=True):
    request: PeriodRequest
    session_ids: tuple[bytes, ...]
    result_count: int
    """Of the whole topic."""


class ForkRequest(BaseFrame, tag=21, frozen=True):
    """Asks for the announcement of a session whose sequence number the sender knows under another ID."""

    session_id: bytes


class AnnouncementDelta(msgspec.Struct, array_like=True, frozen=True):
    """An encoded announcement, compressed with the specification of session `base_id` as the dictionary."""

    organizer: int
    sequence: int
    base_id: bytes
    data: bytes


class AnnouncementReply(BaseFrame, tag=15, frozen=True):
    announcements: tuple[bytes | AnnouncementDelta, ...]


BulkRequest = AnnouncementRequest | ForkRequest | OutcomeRequest | HistoryRequest | HistoryRecordRequest


class ReplyChunk(BaseFrame, tag=40, frozen=True):
    """A part of the encoded reply to `request`. Without `data`, it only ends the answer."""

    request: BulkRequest
    total_size: int
    offset: int
    data: bytes


class ChunkAcknowledgement(BaseFrame, tag=41, frozen=True):
    request: BulkRequest
    received_size: int | None
    """None declines the rest of the reply."""


class ReplicationQuery(BaseFrame, tag=50, frozen=True):
    """An organizer asks a neighbor to answer once it has stored the announcement and the flagged closes."""

    session_id: bytes
    has_close: bool
    has_cancellation: bool


class ReplicationAnswer(BaseFrame, tag=51, frozen=True):
    query: ReplicationQuery


class OutcomeQuery(BaseFrame, tag=34, frozen=True):
    """The organizer of a half-opened session asks whether a member has its outcome."""

    session_id: bytes
    needs_denial: bool
    member: int
    """The one that is asked. Its neighbors forward the query if the organizer cannot connect to it."""


class MissingOutcome(BaseFrame, tag=35, frozen=True):
    session_id: bytes
    denial: bytes
    member: int
    signers_roster_id: bytes = b""
    """`Signers.roster_id` in the view of `member`, which `denial` covers."""


class WitnessStore(BaseFrame, tag=16, frozen=True):
    """Asks a witness to store the sender's signed progress record."""

    counter: int
    record: bytes
    needs_acknowledgement: bool = True
    """If false, the record causes no commit of its own at the witness."""
    group_index: int = 0
    epoch: bytes = b""


class WitnessAcknowledgement(BaseFrame, tag=17, frozen=True):
    counter: int
    group_index: int = 0
    epoch: bytes = b""


class WitnessConflict(BaseFrame, tag=26, frozen=True):
    """Refuses a `WitnessQuery` or `WitnessStore`, because the witness has a later `epoch` or `record`."""

    epoch: bytes
    record: bytes
    group_index: int = 0


class WitnessQuery(BaseFrame, tag=18, frozen=True):
    """Asks a witness for the sender's progress record, and to refuse lower epochs from now on."""

    epoch: bytes
    group_index: int = 0


class WitnessAnswer(BaseFrame, tag=19, frozen=True):
    """The stored progress record, `b""` if there never was one, or None if it may have been lost."""

    epoch: bytes
    record: bytes | None
    group_index: int = 0
    is_copy: bool = False
    """Whether the witness has `record` from the other witnesses, after losing its own."""
    is_restored: bool = False
    """Whether the witness was restored from a marked backup, and has had no record from the member since."""
    is_first_epoch: bool = False
    """Whether the witness knows that it has seen no other epoch of the member."""


class RecordQuery(BaseFrame, tag=36, frozen=True):
    """Asks for the progress record of `member`, a neighbor of both ends."""

    nonce: bytes
    member: int


class RecordReply(BaseFrame, tag=37, frozen=True):
    """`record` and `is_copy` are as in a `WitnessAnswer`."""

    nonce: bytes
    member: int
    record: bytes | None
    is_copy: bool


ProbeFrame = Probe | ProbeReply
InstanceFrame = Direct | Gossip | GossipOffer | GossipRequest | Poll | Resend
Frame = (
    InstanceFrame
    | ProbeFrame
    | Relayed
    | RouteUpdate
    | Close
    | JointClose
    | HistoryRequest
    | HistoryOffer
    | HistoryRecordRequest
    | HistoryReply
    | Finished
    | OutcomeRequest
    | OutcomeReply
    | Inventory
    | AnnouncementRequest
    | ForkRequest
    | PeriodRequest
    | PeriodReply
    | AnnouncementReply
    | ReplyChunk
    | ChunkAcknowledgement
    | ReplicationQuery
    | ReplicationAnswer
    | OutcomeQuery
    | MissingOutcome
    | WitnessStore
    | WitnessAcknowledgement
    | WitnessConflict
    | WitnessQuery
    | WitnessAnswer
    | RecordQuery
    | RecordReply
)

encode = msgspec.msgpack.Encoder().encode
_frame_decoder: msgspec.msgpack.Decoder[Frame] = msgspec.msgpack.Decoder(Frame)


def encode_direct_prefix(instance_id: bytes) -> bytes:
    """Return the bytes that precede the body in an encoded `Direct` frame."""
    return encode(Direct(instance_id, msgspec.Raw(b"\0")))[:-1]


def encode_gossip_prefix(instance_id: bytes, origin: int, are_children_served: bool) -> bytes:
    """Return the bytes that precede the body in an encoded `Gossip` frame."""
    return encode(Gossip(instance_id, origin, are_children_served, msgspec.Raw(b"\0")))[:-1]


class LazyFrame(msgspec.Struct, frozen=True, gc=False):
    """A frame that is encoded on each use, so that it shares the fields of the immutable `message`."""

    prefix: bytes
    message: object

    def __bytes__(self) -> bytes:
        return self.prefix + encode(self.message)


def decode_frame(data: bytes) -> Frame:
    return decode_peer_data(data, _frame_decoder, "frame")
