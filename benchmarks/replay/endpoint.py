"""What the roles of one process share: the product's transport, batcher, store and register."""

import asyncio
import time

import msgspec

from benchmarks.replay.certificates import Certifier
from benchmarks.replay.logs import LOG_OPENERS
from benchmarks.replay.messages import Hello, PushedOffset, Signature, decoder
from benchmarks.replay.settings import SHARE_BYTES
from benchmarks.replay.topology import SHARDS
from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.parameters import GROUP_THRESHOLD, SHARE_COUNT
from peermean.decoding import decode_peer_data
from peermean.node.runtime.batches import Batcher, decode_batch
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.shard import RegisterShard


def consume_cpu(duration_ms):
    """Stand in for a computation whose CPU time was measured elsewhere."""
    end_seconds = time.thread_time() + duration_ms / 1000
    while time.thread_time() < end_seconds:
        pass


class Endpoint:
    def __init__(self, settings, topology, identity, roster, transport, directory):
        self.settings, self.topology, self.identity, self.roster = settings, topology, identity, roster
        self.index = roster.get_index(identity.name)
        self.loop = asyncio.get_running_loop()
        self.store = LOG_OPENERS[settings.log](directory)
        self.certifier = Certifier(settings.certificates, identity, roster)
        self.session_ids = [compute_digest("session", index) for index in range(settings.session_count)]
        self.handlers = {Signature: self._handle_signature, Hello: None, PushedOffset: None}
        self.shards = [
            RegisterShard(
                bytes([index]) * 8,
                tuple(holders),
                tuple(range(index, roster.member_count, 2)),
                self.certifier,
            )
            for index, holders in enumerate(SHARDS)
        ]
        self.held_shard_index = self.index // SHARE_COUNT
        self.is_holder = self.held_shard_index < len(SHARDS)
        if self.is_holder:
            self.holder = Holder(self.shards[self.held_shard_index], self.index, identity.sign, self.store)
            self.holder.confirm_disk()
            for session_id in self.session_ids:
                self.commit_writes(self.holder.open_session(session_id, SHARE_BYTES))
        self._batcher = Batcher(roster, transport.send_frames, self._request_flush)
        self._signature_requests = {}

    def send_message(self, peers, message):
        frame = msgspec.msgpack.encode(message)
        for peer in peers:
            if peer == self.index:
                self.loop.call_soon(self._dispatch_frames, peer, [frame])
            else:
                self._batcher.send_frame(peer, frame)
        if self.settings.coalescing_ms < 0:
            self._batcher.flush()

    def receive_batch(self, name, data):
        arguments = self.roster.get_index(name), decode_batch(data).frames
        if self.settings.round_trip_ms:
            self.loop.call_later(self.settings.round_trip_ms / 2000, self._dispatch_frames, *arguments)
        else:
            self._dispatch_frames(*arguments)

    def commit_writes(self, writes, callback=lambda: None):
        """Call `callback` once `writes` are durable. A deletion is replayed as an empty value."""
        for key, value in writes.items():
            self.store.write(key, value or b"")
        if self.settings.commit_delay_ms:
            delay_seconds = -self.loop.time() % (self.settings.commit_delay_ms / 1000)
            self.loop.call_later(delay_seconds, self.store.call_when_durable, callback)
        else:
            self.store.call_when_durable(callback)

    def send_when_durable(self, writes, peers, message):
        self.commit_writes(writes, lambda: self.send_message(peers, message))

    def collect_certificate(self, statement, callback):
        self._signature_requests[statement] = {}, callback

    def _handle_signature(self, sender, message):
        signatures, callback = self._signature_requests[message.statement]
        signatures[sender] = message.signature
        if len(signatures) == GROUP_THRESHOLD:
            certificate = self.certifier.build_certificate(signatures)
            assert self.certifier.verify_certificate(self.index, message.statement, certificate)
            callback(certificate)

    def _request_flush(self):
        self.loop.call_later(max(self.settings.coalescing_ms, 0) / 1000, self._batcher.flush)

    def _dispatch_frames(self, sender, frames):
        for frame in frames:
            message = decode_peer_data(frame, decoder, "frame")
            if handler := self.handlers[type(message)]:
                handler(sender, message)
