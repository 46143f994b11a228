"""Records a simulated session, and decrypts as much of it as a given set of keys allows."""

from collections import defaultdict
from contextlib import suppress
from functools import cached_property
from types import SimpleNamespace

import msgspec

from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import decode_vector, sum_vectors
from peermean.protocol.core.dealers import get_member, get_spare_user, is_guest
from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame, encode, encode_direct_prefix
from peermean.protocol.dealing.items import (
    BLOCK_COUNT,
    FIRST_MASK_ITEM,
    SEED_SIZE,
    derive_block_keys,
    derive_seeds,
    hash_secret,
    split_seeds,
)
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.instance.ephemeral_keys import has_secrets
from peermean.protocol.phases.contribution.encryption import (
    KEYS_PURPOSE,
    SEEDS_PURPOSE,
    decrypt_backup,
    decrypt_payload,
)
from peermean.protocol.phases.contribution.messages import (
    Dealing,
    GuestMessage,
    MaskOffer,
    RoleBackup,
)
from peermean.statistics.layout import build_layout
from peermean.testing.instance_recorder import InstanceRecorder

MAX_SPLIT_SIZE = 1024
"""Longer strings are vectors, proofs and lists of hashes. Nested strings are split by themselves."""


def decode_session_message(data):
    frame = decode_frame(data)
    return decode_message(frame.body) if isinstance(frame, Direct | Gossip | Relayed) else None


def remove_ephemeral_layer(simulation, source, destination, data):
    """Return a frame that is being sent as it appears to a holder of the instance's ephemeral keys."""
    message = decode_session_message(data)
    if message is None or not has_secrets(message):
        return data
    instance_id = decode_frame(data).instance_id
    keys = simulation.nodes[source].engine.router.endpoints[instance_id].context.ephemeral_keys
    decrypted = keys.decrypt_message(destination, message)
    return b"" if decrypted is None else encode_direct_prefix(instance_id) + encode(decrypted)


def call_on_first_message(simulation, message_type, callback, sender=None, condition=lambda _: True):
    """Call `callback(source)` once, when the first message of `message_type` is about to enter a link."""

    def handle_frame(source, _destination, data):
        message = decode_session_message(data) if sender in (None, source) else None
        if isinstance(message, message_type) and condition(message):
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
        self.simulation.frame_listeners.append(self._record_frame)
        self.layout = build_layout(
            session.spec, self.roster.member_count, self.roster.policy.contributor_threshold
        )
        self._found_shares = {}
        self._recorder = InstanceRecorder(self.simulation)

    def _record_frame(self, source, destination, data):
        """Record the messages of a guest without their envelope, on a link of its guest ID.

        The observer gets every ephemeral key, so only the long-term keys protect the recording.
        """
        if not (data := remove_ephemeral_layer(self.simulation, source, destination, data)):
            return  # It is a resend of a recorded secret, for the receiver's earlier process.
        if isinstance(message := decode_session_message(data), GuestMessage):
            is_from_guest = get_member(self.roster, message.guest_id) == source
            source, destination = (
                (message.guest_id, destination) if is_from_guest else (source, message.guest_id)
            )
            data = encode_direct_prefix(decode_frame(data).instance_id) + message.body
        self.frames[source, destination].append(data)

    @cached_property
    def instance(self):
        (instance,) = self._recorder.list_instances(self.session.id)
        return instance

    @cached_property
    def scheme(self):
        return Scheme(self.roster, self.instance.context.instance_id, self.instance.context.layout)

    @cached_property
    def manifest(self):
        return self.instance.manifest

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
    def differences(self):
        return {
            source: decode_vector(message.difference, self.layout.length)
            for (source, _), messages in self.messages.items()
            for message in messages
            if isinstance(message, Dealing) and message.difference
        }

    @cached_property
    def sharings(self):
        """Per (dealer, item): the expansion of every block, as a holder of all keys computes it."""
        sharings = dict(self.create_view(range(self.roster.member_count)).shares)
        assert set(map(len, sharings.values())) == {BLOCK_COUNT}
        return sharings

    def get_mask_item(self, issuer, user):
        if is_guest(self.roster, user):
            masks = self.dealings[user].header.commitment.received_masks
            user = get_spare_user(masks[self.scheme.get_mask_issuers(user).index(issuer)].spare_index)
        return FIRST_MASK_ITEM + self.dealings[issuer].users.index(user)

    def list_input_terms(self, member):
        """Return the signs by (dealer, item) of the secrets that add up to the input minus the difference."""
        dealing = self.dealings[member]
        terms = {(member, item): 1 for item in range(dealing.item_count)}
        received_masks = dealing.header.commitment.received_masks
        for issuer, mask in zip(self.scheme.get_mask_issuers(member), received_masks, strict=True):
            if mask is not None:
                terms[issuer, self.get_mask_item(issuer, member)] = -1
        return terms

    def find_shares(self, string):
        """Return ((dealer, item), block, expansion) for each seed that a part of `string` is or derives."""
        if string not in self._found_shares:
            parts = split_seeds(string) if len(string) <= MAX_SPLIT_SIZE else []
            parts = [part for part in parts if len(part) == SEED_SIZE]
            keys = parts + [key for part in parts for key in derive_block_keys(part).values()]
            keys = [key for key in keys if hash_secret(derive_seeds(key, 1)[0]) in self._seed_owners]
            item_count = max(dealing.item_count for dealing in self.dealings.values()) if keys else 0
            seeds = parts + [seed for key in keys for seed in derive_seeds(key, item_count)]
            self._found_shares[string] = [
                (*owner, expand_shared_seed(seed, self.layout.length))
                for seed in seeds
                if (owner := self._seed_owners.get(hash_secret(seed)))
            ]
        return self._found_shares[string]

    @cached_property
    def _seed_owners(self):
        return {
            seed_hash: ((dealer, item), block)
            for dealer, dealing in self.dealings.items()
            for item, hashes in enumerate(dealing.header.commitment.seed_hashes)
            for block, seed_hash in enumerate(split_seeds(hashes))
        }

    def get_input_vector(self, member):
        """Return the encoded submission of `member`, with zeros at the blinding positions."""
        witness = self.layout.build_witness(
            self.session.market.get_submission(get_member(self.roster, member)), b""
        )
        return self.layout.circuit.compute_output(witness)

    def list_links(self, member):
        return [link for link in self.frames if member in link]

    def create_view(self, key_owners=(), links=None):
        """Return what the plaintext of `links`, by default all, shows to a holder of `key_owners`' keys."""
        strings = set()
        for link in self.frames if links is None else links:
            strings |= self._link_strings[link]
            if not set(link).isdisjoint(key_owners):
                strings.update(self._decrypt_link(*link, key_owners))
        return View(self, strings)

    @cached_property
    def _link_strings(self):
        return {
            link: {string for data in frames for string in list_byte_strings(data)}
            for link, frames in self.frames.items()
        }

    def _create_context(self, member):
        return SimpleNamespace(
            roster=self.roster,
            identity=self.simulation.identities[get_member(self.roster, member)],
            own_index=member,
            instance_id=self.scheme.instance_id,
        )

    def _decrypt_link(self, source, destination, key_owners):
        context = self._create_context(destination)
        for message in self.messages[source, destination]:
            if isinstance(message, MaskOffer):
                yield decrypt_payload(context, SEEDS_PURPOSE, source, message.encrypted_seeds)
            elif isinstance(message, Dealing):
                yield decrypt_payload(context, KEYS_PURPOSE, source, message.encrypted_keys)
            elif isinstance(message, RoleBackup) and source in key_owners:
                owner = self._create_context(source)
                yield from list_byte_strings(
                    decrypt_backup(owner, message.dealing_digest, message.encrypted_role)
                )


class View:
    """An observer's byte strings. Seeds and keys are recognized by the hashes, whichever message had them."""

    def __init__(self, recording, strings):
        self.strings = strings
        self.shares = defaultdict(dict)
        """Per (dealer, item) and block: the expansion."""
        for string in strings:
            for key, block, expansion in recording.find_shares(string):
                self.shares[key][block] = expansion

    def find_secret(self, dealer, item):
        """Return the item, or None if a missing block leaves it uniform."""
        shares = self.shares[dealer, item]
        return sum_vectors(shares.values()) if len(shares) == BLOCK_COUNT else None
