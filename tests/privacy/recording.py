"""Records a simulated session, and decrypts as much of it as a given set of keys allows."""

from collections import defaultdict
from contextlib import suppress
from functools import cached_property
from types import SimpleNamespace

import msgspec
from peermean.crypto.secret_sharing import interpolate_share

from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame
from peermean.protocol.dealing.items import (
    SHARE_THRESHOLD,
    get_secret_point,
    get_share_hash,
    hash_payload,
)
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.instance.state_machine import decode_message
from peermean.protocol.phases.contribution.encryption import SEED_ROLE, SHARES_ROLE, decrypt_payload
from peermean.protocol.phases.contribution.messages import Dealing, MaskOffer
from peermean.statistics.layout import build_layout
from peermean.testing.instance_recorder import InstanceRecorder


def decode_session_message(data):
    frame = decode_frame(data)
    return decode_message(frame.body) if isinstance(frame, Direct | Gossip | Relayed) else None


def call_on_first_message(simulation, message_type, callback, sender=None):
    """Call `callback(source)` once, when the first message of `message_type` is about to enter a link."""

    def handle_frame(source, _destination, data):
        if sender in (None, source) and isinstance(decode_session_message(data), message_type):
            simulation.frame_listeners = [
                listener for listener in simulation.frame_listeners if listener is not handle_frame
            ]
            callback(source)

    simulation.frame_listeners.append(handle_frame)


def list_byte_strings(data):
    """Return `data` and every byte string that its MessagePack encoding nests, at any depth."""
    strings, pending = [], [data]
    while pending:
        value = pending.pop()
        if isinstance(value, bytes):
            strings.append(value)
            with suppress(ValueError, TypeError):
                pending.append(msgspec.msgpack.decode(value))
        elif isinstance(value, list | dict):
            pending += value.values() if isinstance(value, dict) else value
    return strings


class Recording:
    """All frames of `session` from now on. The properties are valid once the session is done."""

    def __init__(self, session):
        self.session = session
        self.simulation = session.simulation
        self.roster = self.simulation.roster
        self.frames = defaultdict(list)
        self.simulation.frame_listeners.append(
            lambda source, destination, data: self.frames[source, destination].append(data)
        )
        self.layout = build_layout(
            session.spec, self.roster.member_count, self.roster.policy.contributor_threshold
        )
        self._recorder = InstanceRecorder(self.simulation)

    @cached_property
    def instance(self):
        (instance,) = self._recorder.list_instances(self.session.id)
        return instance

    @cached_property
    def scheme(self):
        return Scheme(self.roster, self.instance.context.instance_id, BatchLayout([self.layout]))

    @cached_property
    def manifest(self):
        return self.instance.agreement.manifest

    @cached_property
    def messages(self):
        return {link: list(map(decode_session_message, frames)) for link, frames in self.frames.items()}

    @cached_property
    def dealings(self):
        return {
            source: PublicDealing(self.scheme, source, message.header)
            for (source, _), messages in self.messages.items()
            for message in messages
            if isinstance(message, Dealing)
        }

    @cached_property
    def sharings(self):
        """Per (dealer, item): the dealt vector at every point, as a holder of all keys computes it."""
        sharings = {}
        for key, shares in self.create_view(range(self.roster.member_count)).shares.items():
            basis = dict(list(shares.items())[:SHARE_THRESHOLD])
            sharings[key] = {
                point: interpolate_share(basis, point) for point in range(self.scheme.degree + 1)
            }
        return sharings

    def list_input_terms(self, member):
        """Return the signs by (dealer, item) of the secrets that add up to the input of `member`."""
        dealing = self.dealings[member]
        terms = {(member, item): 1 for item in range(dealing.item_count)}
        received_masks = dealing.header.commitment.received_masks
        for issuer, mask in zip(self.roster.neighbors[member], received_masks, strict=True):
            if mask is not None:
                terms[issuer, self.scheme.get_point(issuer, member)] = -1
        return terms

    def get_input_vector(self, member):
        """Return the encoded submission of `member`, with zeros at the blinding positions."""
        witness = self.layout.build_witness(self.session.market.get_submission(member), b"")
        return self.layout.circuit.compute_output(witness)

    def list_links(self, member):
        return [link for link in self.frames if member in link]

    def create_view(self, key_owners=(), links=None):
        """Return what the plaintext of `links`, by default all, shows to a holder of `key_owners`' keys."""
        strings = set()
        for link in self.frames if links is None else links:
            strings |= self._link_strings[link]
            if not set(link).isdisjoint(key_owners):
                strings.update(self._decrypt_link(*link))
        return View(self, strings)

    @cached_property
    def _link_strings(self):
        return {
            link: {string for data in frames for string in list_byte_strings(data)}
            for link, frames in self.frames.items()
        }

    def _decrypt_link(self, source, destination):
        context = SimpleNamespace(
            roster=self.roster,
            identity=self.simulation.identities[destination],
            own_index=destination,
            instance_id=self.scheme.instance_id,
        )
        for message in self.messages[source, destination]:
            if isinstance(message, MaskOffer):
                yield decrypt_payload(context, SEED_ROLE, source, message.encrypted_seed)
            elif isinstance(message, Dealing):
                shares = decrypt_payload(context, SHARES_ROLE, source, message.encrypted_shares)
                yield from list_byte_strings(shares)


class View:
    """An observer's byte strings. Shares are recognized by their hashes, whichever message carried them."""

    def __init__(self, recording, strings):
        self.strings = strings
        self.shares = defaultdict(dict)
        """Per (dealer, item) and point: the dealt vector."""
        self._scheme = recording.scheme
        payloads = {hash_payload(string): string for string in strings}
        for dealer, dealing in recording.dealings.items():
            for item, hashes in enumerate(dealing.header.commitment.share_hashes):
                for point in range(recording.scheme.degree + 1):
                    if payload := payloads.get(get_share_hash(hashes, point)):
                        self.shares[dealer, item][point] = recording.scheme.expand_item(item, payload)

    def find_secret(self, dealer, item):
        """Return the item's secret at the layout's positions, or None if the shares leave it uniform."""
        shares, point = self.shares[dealer, item], get_secret_point(item, self._scheme.degree)
        if point not in shares and len(shares) < SHARE_THRESHOLD:
            return None
        return self._scheme.scatter_item(item, interpolate_share(shares, point))
