"""Records the frames and the true secrets of a simulated alliance, and computes what an observer knows.

An observer recognizes a secret by its value, whichever frame or stored record has it. So a leak in a new kind
of frame needs no change here.
"""

from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from functools import cache

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector, encode_vector
from peermean.crypto.sharing import entry, lane_masks
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer, _compute_secret
from peermean.crypto.sharing.key_exchange import KEY_SIZE, ExchangeKey, OneTimeKey
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery.tunnel import Tunnel
from peermean.protocol.entry.channel import EncryptedChannel
from peermean.protocol.entry.distribution import Distribution
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.prekey_store import SECRET_PREFIX
from peermean.protocol.summation.component import SummationComponent
from peermean.protocol.summation.frames import SummationPayloads
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

PAYLOADS_TAG = SummationPayloads.__struct_config__.tag


@cache
def list_byte_strings(data):
    """Return `data` and every byte string that its MessagePack encoding nests, at any depth."""
    strings, pending = {data}, []
    with suppress(ValueError, TypeError):
        pending.append(msgspec.msgpack.decode(data))
    while pending:
        value = pending.pop()
        if isinstance(value, bytes):
            strings |= list_byte_strings(value)
        elif isinstance(value, list | dict):
            pending += value.values() if isinstance(value, dict) else value
    return frozenset(strings)


def observe_calls(monkeypatch, owner, name, listener):
    """Call `listener(result, *arguments)` after each call of the attribute `name` of `owner`."""
    function = getattr(owner, name)

    def call_and_notify(*arguments):
        result = function(*arguments)
        listener(result, *arguments)
        return result

    monkeypatch.setattr(owner, name, call_and_notify)


@dataclass
class Dealing:
    """The true values of one sharing."""

    dealer: Dealer
    one_time_key: OneTimeKey
    joint_vector: FieldVector
    dealer_index: int
    owner: int
    holders: tuple[int, ...]
    sharing_id: SharingId | None = None

    def __post_init__(self):
        context = self.context = self.dealer.context
        self.stream_keys = [
            context.get_stream_key(index, self.dealer._prekeys.get(index)) for index in range(64)
        ]
        secrets = {key: _compute_secret(self.one_time_key, key) for key in set(self.stream_keys)}
        self.shared_secrets = [secrets[key] for key in self.stream_keys]
        self.seeds = [context.derive_stream_seeds(*item) for item in enumerate(self.shared_secrets)]
        self.stream_indexes = list(self.dealer._stream_indexes)
        self.basis_points = [*list_secret_points(context.row_count), *self.stream_indexes]
        self.encoder = interpolate_rows(
            self.basis_points, np.eye(context.basis_size, dtype=np.uint32), range(64)
        )
        self.shares = [interpolate_rows(self.basis_points, basis, range(64)) for basis in self.dealer._bases]
        """Per session, with the blinding columns."""

    def split_vector(self, joint_vector):
        parts = self.dealer._batch.split_vector(joint_vector)
        return [part[:length] for part, length in zip(parts, self.context.aligned_lengths, strict=True)]


class Recording:
    """A recorded simulation. Install any patch of a positive control first."""

    def __init__(self, monkeypatch, member_count, seed=1, **options):
        self.dealings, self.sessions = [], {}
        self.mask_seeds = {}
        """By the bytes of each joint mask."""
        self.summands = defaultdict(set)
        """By session, each list of sharings whose sum a holder has been told to open."""
        self.frames = defaultdict(list)
        """The plaintext by link, without TLS or a tunnel's encryption."""
        self.encrypted_frames = defaultdict(list)
        """By link, the plaintext within the channel, with the sender's channel key."""
        for module in (entry, lane_masks):
            observe_calls(monkeypatch, module, "expand_mask", self._record_mask)
        observe_calls(monkeypatch, Dealer, "_compute_offsets", self._record_dealing)
        observe_calls(monkeypatch, Distribution, "__init__", self._record_distribution)
        observe_calls(monkeypatch, EncryptedChannel, "send_encrypted", self._record_encrypted_frame)
        observe_calls(monkeypatch, Tunnel, "send_frame", self._record_tunneled_frame)
        observe_calls(monkeypatch, SummationComponent, "_set_summands", self._record_summands)
        self.simulation = Simulation(member_count, seed, **options)
        self.simulation.frame_listeners.append(lambda *item: self.frames[item[:2]].append(item[2]))
        self.roster, self.members = self.simulation.roster, range(member_count)
        self.assignment = self.roster.shard_assignment
        self._indexes = {member.signing_key: index for index, member in enumerate(self.roster.members)}

    def get_pipeline(self, member):
        return self.simulation.nodes[member].engine.chain.pipeline

    def open_session(self, **options):
        """Return a `FreightSession` with `key`, `layout`, and the aligned `positions` and their `groups`."""
        session = FreightSession(self.simulation, len(self.sessions), **options)
        session.key = bytes.fromhex(session.id)
        self.simulation.run_until(lambda: session.key in self.get_pipeline(0).entry.context.sessions)
        session.layout = self.get_pipeline(0).entry.context.sessions[session.key].layout
        session.positions = BatchCircuit([session.layout.circuit]).list_source_positions(0)
        session.groups = np.where(
            session.positions < 0, -(2**15), session.layout.position_groups[session.positions]
        )
        self.sessions[session.key] = session
        return session

    def finish_session(self, session):
        session.close()
        session.result = session.wait_for_result(self.simulation.list_live_members())
        session.counted = session.list_counted(session.result)

    def encode_input(self, session, member):
        """Return the aligned vector of the member's first submission, computed without its node."""
        witness = session.layout.build_witness(session.market.get_submission(member), b"")
        vector = session.layout.circuit.compute_output(witness)
        return np.where(session.positions < 0, 0, vector[session.positions])

    def list_links(self, member, hidden_peer=None):
        """Return the links of `member`, without the one from `hidden_peer`."""
        return [link for link in self.frames if member in link and link != (hidden_peer, member)]

    def list_key_file_secrets(self):
        return [identity.exchange_secret for identity in self.simulation.identities]

    def list_input_dealings(self, owner):
        return [item for item in self.dealings if (item.owner, item.context.role) == (owner, Role.INPUT)]

    def read_prekey_secrets(self):
        """Return a list per member."""
        disks = (node.disk for node in self.simulation.nodes)
        return [[value for key, value in disk.items() if key.startswith(SECRET_PREFIX)] for disk in disks]

    def read_disks(self):
        return [value for node in self.simulation.nodes for value in node.disk.values()]

    def _record_mask(self, vector, mask_seed, batch):
        self.mask_seeds[vector.tobytes()] = mask_seed

    def _record_dealing(self, parts, dealer, key, joint_vector):
        context = dealer.context
        members = self._indexes[context.dealer], self._indexes[context.owner]
        holders = self.assignment.shards[context.shard].holders
        self.dealings.append(Dealing(dealer, key, joint_vector, *members, holders))

    def _record_distribution(self, _, distribution, context, header, dealer, *arguments):
        next(item for item in self.dealings if item.dealer is dealer).sharing_id = distribution.sharing_id

    def _record_encrypted_frame(self, _, channel, peer, frame):
        self.encrypted_frames[channel._services.own_index, peer].append(
            (channel._key.public_key, encode(frame))
        )

    def _record_tunneled_frame(self, _, tunnel, peer, data):
        self.frames[tunnel._own_index, peer].append(data)

    def _record_summands(self, _, component, session_id, key, sharing_ids):
        self.summands[session_id].add(tuple(sharing_ids))


class Observer:
    """Has the TLS plaintext of `links`, by default all, and everything that `coalition` ever knew.

    `channel_owners` decrypt their links but have no prekeys. `stolen_values` are private keys or stored
    records. A coalition also has every offset, because a verifier can request those.
    """

    def __init__(self, recording, coalition=(), links=None, channel_owners=(), stolen_values=()):
        self.recording, self.coalition = recording, set(coalition)
        links = list(recording.frames) if links is None else links
        self.public_keys = {ExchangeKey(item).public_key for item in stolen_values if len(item) == KEY_SIZE}
        values = [*stolen_values, *(data for link in links for data in recording.frames[link])]
        readable_links = {link for link in links if not set(channel_owners).isdisjoint(link)}
        for link, frames in recording.encrypted_frames.items():
            is_readable = link in readable_links or not self.coalition.isdisjoint(link)
            values += [data for key, data in frames if is_readable or key in self.public_keys]
        if self.coalition:
            values += [
                data
                for link, frames in recording.frames.items()
                if self.coalition & {*link}
                for data in frames
            ]
            values += [encode((item.dealer.commitment, item.dealer.offsets)) for item in recording.dealings]
        self.strings = set().union(*map(list_byte_strings, values))
        payloads = (data for data in values if data[1:3] == encode(PAYLOADS_TAG))
        strings = {item for data in payloads for item in list_byte_strings(data) if len(item) % 4 == 0}
        self.opened_elements = set(np.frombuffer(b"".join(strings), "<u4").tolist())

    def knows_mask(self, dealing, mask):
        return (
            dealing.dealer_index in self.coalition
            or self.recording.mask_seeds[mask.tobytes()] in self.strings
        )

    def knows_stream(self, dealing, share_index, session_index):
        return (
            not self.coalition.isdisjoint((dealing.dealer_index, dealing.holders[share_index]))
            or dealing.seeds[share_index][session_index] in self.strings
            or dealing.shared_secrets[share_index] in self.strings
            or (
                dealing.stream_keys[share_index] in self.public_keys
                and dealing.one_time_key.public_key in self.strings
            )
        )

    def knows_offset(self, dealing, share_index, session_index):
        """A cheating dealer's offset of zeros is false, and gives no equation."""
        parts = dealing.dealer.offsets[share_index].parts
        return bool(parts) and parts[session_index] in self.strings and any(parts[session_index])

    def knows_plain_share(self, dealing, share_index, session_index):
        share = dealing.shares[session_index][share_index]
        length = dealing.context.aligned_lengths[session_index] // dealing.context.row_count
        return not self.strings.isdisjoint((encode_vector(share), encode_vector(share[:length])))
