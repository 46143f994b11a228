"""A link between two outbound-only members, through a *relay*: any member with an address.

It gives the guarantees of a direct link: frames are authentic, arrive once and in order, and a possible loss
is reported. So no component needs to know of it. Segments are encrypted under the pairwise key of the two
ends, and a relay can only drop, delay or repeat them. As on a link, those are the ends' newest keys, so a
replaced one opens no tunnel.

A member's tunnels share one small window per relay, the oldest frame first. So a busy relay slows its senders
by the time that their acknowledgements take, and holds little for each. A timeout only sends empty segments
through other relays. The data follows once one of those is answered first (journal/uplinks.md).

Each direction is a numbered *stream* to one process of the receiver. The sender learns that process's
`incarnation` and latest stream from the answer to a fresh nonce, and opens a higher stream. Recorded segments
and answers of earlier streams and processes are therefore ignored.

A light member reaches every full member in this way. Its relays are its gateways, and its links carry nothing
else. A gateway that is itself the other end uses its link to the light member directly.

Such a tunnel carries a few requests and replies, and then the light member's process ends. So its first
segment also opens the reverse stream, and each segment acknowledges the other direction. The full member
resends only after a message that shows a gap, which every repeated request of the light member does.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import cycle, islice
from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.encryption import decrypt_message, encrypt_message
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.member import Member, Record
from peermean.membership.newest_records import find_newest_record
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS, IDLE_ROUND_SECONDS, MIN_ROUND_TRIP_SECONDS
from peermean.protocol.delivery.fragments import MAX_ASSEMBLED_BYTES, split_frame
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.liveness.clock import Clock
from peermean.recent_usage import RecentUsage

MAX_SEGMENT_BYTES = 2**17
SEGMENT_OVERHEAD_BYTES = 2**9
"""It exceeds a segment's headers. The window, the queue and the quotas charge it for each segment."""
WINDOW_BYTES = 2 * MAX_SEGMENT_BYTES
"""In flight per tunnel, and per relay. Through 8 gateways and 200 ms, that allows 80 Mbit/s."""
MIN_BULK_BYTES = 2**12
"""A shorter segment does not wait for its relay's window."""
MAX_QUEUED_BYTES = MAX_ASSEMBLED_BYTES + 2**20
QUEUE_TIMEOUT_SECONDS = 30.0
DELIVERY_SAMPLE_COUNT = 15
DELIVERY_TIMEOUT_FACTOR = 3
"""Times the median of the latest bulk segments' times until their acknowledgement."""
RELAY_SUSPICION_SECONDS = 5.0
"""No tunnel moves to a gateway that another has left after a timeout this recently."""
MAX_TIMEOUT_FACTOR = 8
SOURCE_BYTES_PER_SECOND = 2 * 2**20
DESTINATION_BYTES_PER_SECOND = 4 * SOURCE_BYTES_PER_SECOND
BURST_SECONDS = 2.0
"""A relay drops what exceeds these quotas, or a cheater could fill the relay's link to any destination."""
LIGHT_SEGMENT_OVERHEAD_BYTES = 2**11
"""A gateway's quota for the segments of all light members to one node stays below the limits of that link."""
LIGHT_USAGE_BYTES = 2 * 2**20
"""A light member with this much recent traffic may fill 3/4 of a shared quota's burst, and any one half."""
MAX_QUEUED_BYTES_TO_LIGHT = 4 * 2**20
ACKNOWLEDGEMENT_DELAY_SECONDS = MIN_ROUND_TRIP_SECONDS
"""A light member's segment waits for once to twice this long for a reply that can acknowledge it."""
NONCE_SIZE = 8

_Nonce = Annotated[bytes, msgspec.Meta(max_length=NONCE_SIZE)]


class Tunneled(BaseFrame, tag=153, frozen=True):
    source: int
    destination: int
    ciphertext: bytes


class _Acknowledgement(BaseFrame, tag=1, frozen=True):
    nonce: _Nonce
    incarnation: _Nonce
    stream_number: Annotated[int, msgspec.Meta(ge=0, le=2**62)]
    received_count: int


class _Segment(BaseFrame, tag=0, frozen=True):
    """Without `data`, it only asks for an acknowledgement."""

    nonce: _Nonce
    incarnation: _Nonce
    stream_number: int
    sequence_number: int
    data: bytes
    acknowledgement: _Acknowledgement
    """Of the other direction. It has no nonce."""


_decoder: msgspec.msgpack.Decoder[_Segment | _Acknowledgement] = msgspec.msgpack.Decoder(
    _Segment | _Acknowledgement
)

_tunneled_decoder = msgspec.msgpack.Decoder(Tunneled)


@dataclass
class _Sender:
    relays: deque[int]
    """The current one comes first."""
    nonce: bytes
    incarnation: bytes = b""
    stream_number: int = 0
    """0 until the receiver has answered."""
    acknowledged_count: int = 0
    queue: deque[bytes] = field(default_factory=deque)
    queued_bytes: int = 0
    send_times: deque[float] = field(default_factory=deque)
    """Of the segments at the front of `queue`, which are in flight through the current relay."""
    window_bytes: int = 0
    probe_count: int = 0
    """The timeouts since the latest progress or change of the relay."""
    attempted_at_seconds: float = 0.0
    """When the latest empty segments were sent."""
    progressed_at_seconds: float = 0.0
    timeout_factor: int = 1
    resend_budget: int = 0
    """To a light member: the timeouts that may pass before it must show again that its process runs."""

    @property
    def can_send(self) -> bool:
        has_room = len(self.send_times) < len(self.queue) and self.window_bytes < WINDOW_BYTES
        return has_room and not self.probe_count


@dataclass(slots=True)
class _Receiver:
    stream_number: int = 0
    received_count: int = 0
    unacknowledged_bytes: int = 0


class Tunnel:
    """`on_frame` gets the source and the data of each frame, and `on_loss` the peer."""

    def __init__(
        self,
        roster: Roster,
        identity: Identity,
        host: Host,
        clock: Clock,
        on_frame: Callable[[int, bytes], None],
        on_loss: Callable[[int], None],
        lineage: Lineage | None = None,
    ) -> None:
        self.on_light_frame: Callable[[int, bytes], None] = lambda peer, data: None
        self.on_light_loss: Callable[[int], None] = lambda peer: None
        """These two replace `on_frame` and `on_loss` for a light peer."""
        self.on_progress: Callable[[int], None] = lambda peer: None
        """Called when `peer` acknowledges a further segment."""
        self._lineage = lineage or Lineage(identity, lambda _: None, [roster])
        self._keys: dict[int, bytes] = {}
        self._has_address: dict[int, bool] = {}
        self._cached_version = 0
        """The newest roster version when `_keys` and `_has_address` were filled."""
        self._roster = roster
        self._identity = identity
        self._own_index = roster.get_any_index(identity.name)
        self._is_light = roster.is_light(self._own_index)
        self._host = host
        self._clock = clock
        self._on_frame = on_frame
        self._on_full_loss = on_loss
        self._senders: dict[int, _Sender] = {}
        self._timed_senders: dict[int, _Sender] = {}
        """Those that resend after a timeout: all to full members, and others with a `resend_budget`."""
        self._waiting_senders: dict[int, _Sender] = {}
        """Those with a bulk segment that has not fit its relay's window, the oldest first."""
        self._delivery_times = deque([MIN_ROUND_TRIP_SECONDS], DELIVERY_SAMPLE_COUNT)
        self._suspected_until: defaultdict[int, float] = defaultdict(float)
        """By relay."""
        self._swept_at_seconds = 0.0
        self._receivers: defaultdict[int, _Receiver] = defaultdict(_Receiver)
        self._delayed_acknowledgements: dict[int, tuple[int, float]] = {}
        """Per light source, the relay and the due time."""
        self._is_acknowledgement_scheduled = False
        self._responsive_gateways: set[int] = set()
        """At a light member: those that have delivered an authentic message."""
        self._source_refill_times: defaultdict[int, float] = defaultdict(float)
        self._destination_refill_times: defaultdict[int, float] = defaultdict(float)
        self._light_refill_times: defaultdict[int, float] = defaultdict(float)
        """Per destination, for the segments of all light members."""
        self._light_usage = RecentUsage()
        """The offered bytes, by light member and direction, so that no holder can raise what it has sent."""

    @property
    def is_active(self) -> bool:
        return any(
            item.queue and item.timeout_factor < MAX_TIMEOUT_FACTOR for item in self._timed_senders.values()
        )

    @property
    def queued_bytes(self) -> int:
        """The unacknowledged bytes of all tunnels to full members."""
        return sum(item.queued_bytes for item in self._timed_senders.values())

    @cached_property
    def _incarnation(self) -> bytes:
        return self._host.generate_random_bytes(NONCE_SIZE)

    def has_address(self, member: int) -> bool:
        """Return whether the full `member` has an address in this version, and still has one."""
        self._expire_caches()
        if member not in self._has_address:
            record = self._find_newest_record(member)
            self._has_address[member] = bool(
                self._roster.members[member].address and isinstance(record, Member) and record.address
            )
        return self._has_address[member]

    def send_frame(self, peer: int, data: bytes) -> None:
        sender = self._senders.get(peer) or self._senders.setdefault(peer, self._create_sender(peer))
        segments, was_idle = split_frame(data, MAX_SEGMENT_BYTES), not sender.queue
        byte_count = sum(map(_count_bytes, segments))
        max_bytes = MAX_QUEUED_BYTES_TO_LIGHT if self._roster.is_light(peer) else MAX_QUEUED_BYTES
        if sender.queued_bytes + byte_count > max_bytes:
            self._host.call_later(0.0, partial(self._report_loss, peer))
            return
        sender.queue += segments
        sender.queued_bytes += byte_count
        if was_idle:
            sender.progressed_at_seconds = self._clock.get_seconds()
            if not self._roster.is_light(peer):
                self._start_timer(peer, sender)
        if sender.stream_number:
            self._send_segments(peer, sender)
        elif was_idle:
            has_known_relay = sender.relays[0] == peer or sender.relays[0] in self._responsive_gateways
            self._send_probes(peer, sender, 0, 1 if has_known_relay else FAULT_BOUND + 1)

    def receive_encoded_frame(self, peer: int, data: bytes) -> None:
        """Handle `data` from a link between a light member and its gateway. An invalid frame is dropped."""
        with suppress(ProtocolViolationError):
            self.handle_frame(peer, decode_peer_data(data, _tunneled_decoder, "tunneled frame"))

    def handle_frame(self, peer: int, frame: Tunneled) -> None:
        self._check_route(peer, frame)
        if len(frame.ciphertext) > MAX_SEGMENT_BYTES + SEGMENT_OVERHEAD_BYTES:
            raise ProtocolViolationError(f"a tunnel's segment has more than {MAX_SEGMENT_BYTES} bytes")
        if frame.destination != self._own_index:
            self._forward_frame(peer, frame)
        elif self._roster.is_light(frame.source):
            with suppress(ProtocolViolationError):  # An honest gateway must not be charged for it.
                self._handle_message(self._own_index if peer == frame.source else peer, frame)
        else:
            self._handle_message(peer, frame)

    def handle_round(self) -> None:
        now_seconds = self._clock.get_seconds()
        if now_seconds - self._swept_at_seconds > IDLE_ROUND_SECONDS:
            self._swept_at_seconds = now_seconds
            self._expire_senders(now_seconds)
        for peer, sender in list(self._timed_senders.items()):
            if not sender.queue or (self._roster.is_light(peer) and not sender.resend_budget):
                del self._timed_senders[peer]
            elif self._is_overdue(sender, sender.timeout_factor, sender.attempted_at_seconds):
                if sender.stream_number and not sender.probe_count:
                    sender.nonce = self._host.generate_random_bytes(NONCE_SIZE)
                self._send_probes(peer, sender, 1 + sender.probe_count * (FAULT_BOUND + 1), FAULT_BOUND + 1)
                sender.probe_count += 1
                sender.timeout_factor = min(sender.timeout_factor + 1, MAX_TIMEOUT_FACTOR)
                sender.resend_budget = max(sender.resend_budget - 1, 0)
        self._send_waiting_segments()

    def _is_overdue(self, sender: _Sender, timeout_factor: int = 1, probed_at_seconds: float = 0.0) -> bool:
        """Return whether `timeout_factor` timeouts have passed since the oldest segment and the probes."""
        if sender.stream_number and not sender.send_times:
            return False
        timeout_seconds = DOWN_ROUND_TRIPS * self._clock.round_trip_seconds
        if self._is_light and sender.stream_number:
            timeout_seconds += 2 * ACKNOWLEDGEMENT_DELAY_SECONDS
        if sender.window_bytes > MIN_BULK_BYTES:
            median_seconds = sorted(self._delivery_times)[len(self._delivery_times) // 2]
            timeout_seconds += DELIVERY_TIMEOUT_FACTOR * median_seconds
        started_at_seconds = max(sender.send_times[0] if sender.send_times else 0.0, probed_at_seconds)
        return self._clock.get_seconds() - started_at_seconds > timeout_factor * timeout_seconds

    def _expire_senders(self, now_seconds: float) -> None:
        for peer, sender in list(self._senders.items()):
            if peer in self._waiting_senders and not sender.send_times:
                sender.progressed_at_seconds = now_seconds
            if now_seconds - sender.progressed_at_seconds <= QUEUE_TIMEOUT_SECONDS:
                continue
            if self._roster.is_light(peer):
                del self._senders[peer]
            elif sender.queue:
                self._senders[peer] = _Sender(sender.relays, self._host.generate_random_bytes(NONCE_SIZE))
            else:
                continue
            self._timed_senders.pop(peer, None)
            self._waiting_senders.pop(peer, None)
            self._report_loss(peer)

    def _start_timer(self, peer: int, sender: _Sender) -> None:
        self._timed_senders[peer] = sender
        self._clock.set_active(True)

    def _check_route(self, peer: int, frame: Tunneled) -> None:
        members, (first_end, last_end) = self._roster.members, sorted((frame.source, frame.destination))
        if first_end not in range(len(members)) or first_end == last_end:
            raise ProtocolViolationError("a tunnel must connect a full member with another member")
        if not self._roster.is_light(last_end):
            if last_end >= len(members) or self.has_address(first_end) or self.has_address(last_end):
                raise ProtocolViolationError("a tunnel must connect two outbound-only members")
            if self._roster.is_light(peer):
                raise ProtocolViolationError("a light member is no relay")
            return
        is_relay = frame.destination != self._own_index or peer == last_end
        if (self._own_index if is_relay else peer) not in self._roster.list_gateways(last_end):
            raise ProtocolViolationError("only a light member's gateways relay its segments")

    def _handle_message(self, relay: int, frame: Tunneled) -> None:
        subject = self._compute_subject(frame.source, frame.destination)
        plaintext = decrypt_message(self._get_key(frame.source), subject, frame.ciphertext)
        message = decode_peer_data(plaintext, _decoder, "tunnel segment")
        if self._is_light:
            self._responsive_gateways.add(relay)
        if isinstance(message, _Segment):
            self._handle_segment(relay, frame.source, message)
        else:
            self._handle_acknowledgement(relay, frame.source, message)

    def _report_loss(self, peer: int) -> None:
        (self.on_light_loss if self._roster.is_light(peer) else self._on_full_loss)(peer)

    def _create_sender(self, peer: int) -> _Sender:
        """Prefer the two ends' neighbors: at most `FAULT_BOUND` of each neighborhood cheat."""
        if self._roster.is_light(light_end := max(peer, self._own_index)):
            gateways = deque(self._roster.list_gateways(light_end))
            if responsive := sorted(self._responsive_gateways):
                _move_to_front(gateways, responsive[peer % len(responsive)])
            _move_to_front(gateways, min(peer, self._own_index))
            nonce = self._host.generate_random_bytes(NONCE_SIZE)
            return _Sender(gateways, nonce, progressed_at_seconds=self._clock.get_seconds())
        neighbors = self._roster.neighbors
        candidates = dict.fromkeys((*neighbors[peer], *neighbors[self._own_index]))
        relays = deque(filter(self.has_address, candidates))
        if len(relays) <= 2 * FAULT_BOUND:
            relays = deque(filter(self.has_address, range(self._roster.member_count)))
        relays.rotate(self._own_index)
        return _Sender(relays, self._host.generate_random_bytes(NONCE_SIZE))

    def _send_probes(self, peer: int, sender: _Sender, first_index: int, relay_count: int) -> None:
        """Ask for an acknowledgement through `relay_count` relays. The segments belong to no stream."""
        sender.attempted_at_seconds = self._clock.get_seconds()
        for relay in dict.fromkeys(islice(cycle(sender.relays), first_index, first_index + relay_count)):
            probe = _Segment(sender.nonce, b"", 0, 0, b"", self._create_acknowledgement(peer))
            self._send_message(relay, peer, probe)

    def _send_segments(self, peer: int, sender: _Sender) -> None:
        """A light member's process may have ended, so the segments to it occupy no shared window."""
        while sender.can_send:
            if len(sender.queue[len(sender.send_times)]) > MIN_BULK_BYTES and not self._roster.is_light(peer):
                self._waiting_senders[peer] = sender
                break
            self._send_next_segment(peer, sender)
        self._send_waiting_segments()

    def _send_waiting_segments(self) -> None:
        """Overdue segments only make their relay the last choice, or absent peers could fill every window."""
        if not self._waiting_senders:
            return
        relay_bytes: Counter[int] = Counter()
        window_bytes: Counter[int] = Counter()
        for peer, sender in self._timed_senders.items():
            if sender.window_bytes and not self._roster.is_light(peer):
                relay_bytes[sender.relays[0]] += sender.window_bytes
                window_bytes[sender.relays[0]] += 0 if self._is_overdue(sender) else sender.window_bytes
        now_seconds = self._clock.get_seconds()
        gateways = sorted(
            key for key in self._responsive_gateways if self._suspected_until[key] <= now_seconds
        )
        for peer, sender in list(self._waiting_senders.items()):
            relay = sender.relays[0]
            if gateways and not sender.send_times:
                relay = peer if peer in gateways else min(gateways, key=relay_bytes.__getitem__)
            while sender.can_send and window_bytes[relay] < WINDOW_BYTES:
                _move_to_front(sender.relays, relay)
                byte_count = self._send_next_segment(peer, sender)
                relay_bytes[relay] += byte_count
                window_bytes[relay] += byte_count
            if len(sender.send_times) == len(sender.queue):
                del self._waiting_senders[peer]

    def _send_next_segment(self, peer: int, sender: _Sender) -> int:
        """Return the bytes that the segment occupies in a window."""
        index, acknowledgement = len(sender.send_times), self._create_acknowledgement(peer)
        number, data = sender.acknowledged_count + index, sender.queue[index]
        segment = _Segment(
            sender.nonce, sender.incarnation, sender.stream_number, number, data, acknowledgement
        )
        self._send_message(sender.relays[0], peer, segment)
        sender.send_times.append(self._clock.get_seconds())
        sender.window_bytes += _count_bytes(data)
        return _count_bytes(data)

    def _resend_segments(self, relay: int, peer: int, sender: _Sender) -> None:
        _move_to_front(sender.relays, relay)
        sender.send_times.clear()
        sender.window_bytes = sender.probe_count = 0
        self._send_segments(peer, sender)

    def _handle_segment(self, relay: int, source: int, segment: _Segment) -> None:
        receiver, is_light = self._receivers[source], self._roster.is_light(source)
        earlier_number = receiver.stream_number
        is_current = segment.incarnation == self._incarnation and segment.stream_number >= earlier_number
        is_new = segment.stream_number > earlier_number
        is_next = is_current and segment.sequence_number == (0 if is_new else receiver.received_count)
        if is_next:
            receiver.stream_number = segment.stream_number
            receiver.received_count = segment.sequence_number + 1
            receiver.unacknowledged_bytes += _count_bytes(segment.data)
        if (
            not (is_next and (is_light or self._is_light))
            or receiver.unacknowledged_bytes > MAX_SEGMENT_BYTES
        ):
            self._send_message(relay, source, self._create_acknowledgement(source, segment.nonce))
        elif is_light:
            self._delay_acknowledgement(relay, source)
        if is_next and is_new and is_light:  # Whatever is queued was for an earlier process.
            self._timed_senders.pop(source, None)
            self._senders[source] = self._create_sender(source)
            self._open_stream(relay, source, self._senders[source], segment.acknowledgement)
        else:
            self._handle_acknowledgement(relay, source, segment.acknowledgement)
        if is_next and is_light and (sender := self._senders.get(source)):
            sender.progressed_at_seconds = self._clock.get_seconds()  # An expiry would discard its fragments.
            if not sender.send_times:
                _move_to_front(sender.relays, relay)
        if is_next and is_new and earlier_number:
            self._report_loss(source)
        if is_next:
            (self.on_light_frame if is_light else self._on_frame)(source, segment.data)

    def _create_acknowledgement(self, peer: int, nonce: bytes = b"") -> _Acknowledgement:
        """Return the position in the stream from `peer`. The caller must send it."""
        receiver = self._receivers[peer]
        receiver.unacknowledged_bytes = 0
        self._delayed_acknowledgements.pop(peer, None)
        return _Acknowledgement(nonce, self._incarnation, receiver.stream_number, receiver.received_count)

    def _delay_acknowledgement(self, relay: int, peer: int) -> None:
        due_at_seconds = self._host.get_monotonic_seconds() + ACKNOWLEDGEMENT_DELAY_SECONDS
        self._delayed_acknowledgements.setdefault(peer, (relay, due_at_seconds))
        self._schedule_acknowledgements()

    def _schedule_acknowledgements(self) -> None:
        if self._delayed_acknowledgements and not self._is_acknowledgement_scheduled:
            self._is_acknowledgement_scheduled = True
            self._host.call_later(ACKNOWLEDGEMENT_DELAY_SECONDS, self._send_due_acknowledgements)

    def _send_due_acknowledgements(self) -> None:
        self._is_acknowledgement_scheduled = False
        for peer, (relay, due_at_seconds) in list(self._delayed_acknowledgements.items()):
            if due_at_seconds <= self._host.get_monotonic_seconds():
                self._send_message(relay, peer, self._create_acknowledgement(peer))
        self._schedule_acknowledgements()

    def _handle_acknowledgement(self, relay: int, peer: int, frame: _Acknowledgement) -> None:
        if (sender := self._senders.get(peer)) is None:
            return
        is_same_process = sender.stream_number > 0 and frame.incarnation == sender.incarnation
        if is_same_process and frame.stream_number <= sender.stream_number:
            # The receiver has an earlier stream until the first segment arrives.
            received_count = frame.received_count if frame.stream_number == sender.stream_number else 0
            for _ in range(min(received_count - sender.acknowledged_count, len(sender.queue))):
                self._remove_first_segment(peer, sender)
                self.on_progress(peer)
            if sender.probe_count and frame.nonce == sender.nonce and self._is_overdue(sender):
                self._suspected_until[sender.relays[0]] = self._clock.get_seconds() + RELAY_SUSPICION_SECONDS
                self._resend_segments(relay, peer, sender)
            else:
                self._send_segments(peer, sender)
        elif frame.nonce == sender.nonce:
            self._open_stream(relay, peer, sender, frame)
        if sender.queue and self._roster.is_light(peer):
            sender.resend_budget = FAULT_BOUND
            self._start_timer(peer, sender)

    def _open_stream(self, relay: int, peer: int, sender: _Sender, position: _Acknowledgement) -> None:
        had_stream = sender.stream_number > 0
        # The random increment avoids the number of a stream that an earlier process has left in flight.
        increment = 1 + int.from_bytes(self._host.generate_random_bytes(4))
        sender.incarnation, sender.stream_number = position.incarnation, position.stream_number + increment
        sender.nonce, sender.acknowledged_count = self._host.generate_random_bytes(NONCE_SIZE), 0
        self._resend_segments(relay, peer, sender)
        if had_stream:
            self._report_loss(peer)

    def _remove_first_segment(self, peer: int, sender: _Sender) -> None:
        byte_count = _count_bytes(sender.queue.popleft())
        sender.queued_bytes -= byte_count
        sender.acknowledged_count += 1
        sender.progressed_at_seconds, sender.probe_count = self._clock.get_seconds(), 0
        if sender.send_times:
            delivery_seconds = self._clock.get_seconds() - sender.send_times.popleft()
            sender.window_bytes -= byte_count
            if byte_count > MIN_BULK_BYTES and not self._roster.is_light(peer):
                self._delivery_times.append(delivery_seconds)
        if not sender.queue:
            sender.timeout_factor = 1

    def _forward_frame(self, peer: int, frame: Tunneled) -> None:
        if frame.source != peer:
            raise ProtocolViolationError("a relay forwards only the segments of their sender")
        now_seconds, byte_count = self._host.get_monotonic_seconds(), _count_bytes(frame.ciphertext)
        destination_quota = self._destination_refill_times, frame.destination, DESTINATION_BYTES_PER_SECOND
        if self._roster.is_light(frame.source):
            byte_count += LIGHT_SEGMENT_OVERHEAD_BYTES
            destination_quota = self._light_refill_times, frame.destination, SOURCE_BYTES_PER_SECOND
        source_quota = self._source_refill_times, frame.source, SOURCE_BYTES_PER_SECOND
        shared_burst_seconds = self._charge_light_member(frame, byte_count, now_seconds)
        for refill_times, member, rate in (source_quota, destination_quota):
            refill_time = max(refill_times[member], now_seconds) + byte_count / rate
            burst_seconds = BURST_SECONDS if self._roster.is_light(member) else shared_burst_seconds
            if refill_time > now_seconds + burst_seconds:
                return
            refill_times[member] = refill_time
        self._host.send_frame(frame.destination, encode(frame))

    def _charge_light_member(self, frame: Tunneled, byte_count: int, now_seconds: float) -> float:
        """Return the part of a full member's burst that `frame` may fill, in seconds.

        It shrinks with the recent traffic of the light end. A flood therefore leaves room for every member
        with less traffic, and gets none of the refill until that member is served.
        """
        light_end = max(frame.source, frame.destination)
        if not self._roster.is_light(light_end):
            return BURST_SECONDS
        key = light_end, light_end == frame.source
        self._light_usage.add_amount(key, byte_count, now_seconds)
        usage_ratio = self._light_usage.get_amount(key, now_seconds) / LIGHT_USAGE_BYTES
        return BURST_SECONDS * (1 + 1 / (1 + usage_ratio)) / 2

    def _send_message(self, relay: int, peer: int, message: _Segment | _Acknowledgement) -> None:
        subject = self._compute_subject(self._own_index, peer)
        ciphertext = encrypt_message(self._get_key(peer), subject, encode(message))
        next_hop = peer if relay == self._own_index else relay
        self._host.send_frame(next_hop, encode(Tunneled(self._own_index, peer, ciphertext)))

    def _get_key(self, peer: int) -> bytes:
        """Between a light and a full member, the full one has the key that the session's version lists."""
        self._expire_caches()
        if peer not in self._keys:
            identity = self._identity
            if not (self._is_light or self._roster.is_light(peer)):
                identity, _ = self._lineage.select_writer(self._roster, identity)
            self._keys[peer] = identity.get_shared_key(self._find_newest_record(peer).exchange_key)
        return self._keys[peer]

    def _find_newest_record(self, member: int) -> Record:
        record = self._roster.all_members[member]
        return find_newest_record(self._lineage.rosters.values(), record.name) or record

    def _expire_caches(self) -> None:
        if self._cached_version != (version := self._lineage.latest.version):
            self._keys, self._has_address, self._cached_version = {}, {}, version

    def _compute_subject(self, source: int, destination: int) -> bytes:
        return compute_digest("tunnel", self._roster.roster_id, source, destination)


def _move_to_front(relays: deque[int], relay: int) -> None:
    if relay in relays:
        relays.rotate(-relays.index(relay))


def _count_bytes(segment: bytes) -> int:
    return len(segment) + SEGMENT_OVERHEAD_BYTES
