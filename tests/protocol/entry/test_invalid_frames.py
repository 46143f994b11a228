"""Each check of a peer's frame, on altered copies of the frames of an honest run."""

import contextlib
import random
from enum import IntEnum

import msgspec
import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.offsets import Offset
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import encode
from peermean.protocol.entry import frames
from peermean.protocol.entry.certificates import SignatureCollector, verify_group_certificate
from peermean.protocol.entry.header import SharingId, create_register_shard, verify_header
from peermean.protocol.register.versions import Entry, verify_entry
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.simulator import create_members
from tests.protocol.entry.support import OWNER, alter_frames, alter_type, list_issuers


class Recording:
    """An entry whose dealer omits one holder, and a withdrawal, with each frame's sender and recipient."""

    def __init__(self):
        network = self.network = EntryNetwork(20)
        self.sent, self.wire_data = [], []
        network.simulation.frame_listeners.append(lambda source, peer, data: self.wire_data.append(data))
        for member in range(20):
            alter_frames(
                network.get_component(member),
                lambda peer, frame, member=member: self.sent.append((member, peer, frame)) or frame,
            )
        self.session_id = network.open_session()
        omitted = network.assignment.get_home_shard(OWNER).holders[-1]
        alter_type(network, OWNER, frames.Share, lambda peer, frame: None if peer == omitted else frame)
        network.check_committed(network.withdraw_input(OWNER, self.session_id))
        network.check_committed(network.submit_input(OWNER, self.session_id))
        network.simulation.run_for(3)
        network.get_component(omitted).shares.delete_session(self.session_id)

    def find_frame(self, frame_type):
        return next(
            (sender, peer, frame)
            for sender, peer, frame in self.sent
            if type(frame) is frame_type
            and sender != peer
            and getattr(frame, "role", Role.INPUT) is Role.INPUT
        )

    def handle_frame(self, sender, recipient, frame):
        entry = self.network.get_component(recipient)
        (entry.get_frame_handlers() | entry.channel._handlers)[type(frame)](sender, frame)


@pytest.fixture(scope="module")
def recording():
    return Recording()


def replace_path(value, path, replacement):
    name, _, rest = path.partition(".")
    old = getattr(value, name)
    new = (
        replace_path(old, rest, replacement)
        if rest
        else replacement(old)
        if callable(replacement)
        else replacement
    )
    return replace(value, **{name: new})


def enlarge_offsets(offsets):
    return {
        index: Offset((bytes(2**20),) * len(offset.parts), offset.path[::-1], offset.prekey)
        for index, offset in offsets.items()
    }


TOO_MANY_IDS = (SharingId(bytes(32), Role.INPUT),) * (frames.MAX_IDS_PER_FRAME + 1)
ALTERATIONS = [
    (frames.Share, "header.scope.owner", -1, "not in the roster"),
    (frames.Share, "header.scope.issuer", 20, "is no issuer"),
    (frames.Share, "header.scope.session_ids", lambda ids: ids * 2, "strictly ascending"),
    (frames.Share, "header.scope.aligned_lengths", (2**30,), "one valid length"),
    (frames.Share, "header.scope.terms_digest", bytes(2**20), "32 bytes"),
    (frames.Share, "header.scope.terms_digest", bytes(32), "does not match the header"),
    (frames.Share, "header.scope.masked_shard_index", 0, "dealt by one holder"),
    (frames.Share, "header.proof_commitment", bytes(2**20), "too long"),
    (frames.Share, "header.signed.member", 2, "does not match the header"),
    (frames.Share, "header.signed.is_withdrawal", True, "does not match the header"),
    (frames.Share, "header.signed.key_generation", 1, "lacks the signature of member"),
    (frames.Share, "header.signed.signature", bytes(64), "header lacks the signature"),
    (frames.Share, "role", Role.PACKED_LANE_MASK, "no sharing with role"),
    (frames.Share, "offsets", {}, "does not hold"),
    (frames.Share, "offsets", enlarge_offsets, "offset"),
    (frames.Share, "commitment.offset_root", bytes(32), "does not match the header"),
    (frames.Share, "joint_fingerprints", bytes(320), "does not match joint_fingerprints"),
    (frames.Certify, "header.signed.signature", bytes(64), "header lacks the signature"),
    (frames.Certify, "proof", bytes(2**20), "the proof has 1048576 bytes"),
    (frames.Certify, "evidence.tags", {0: bytes(2**20)}, "tags of 16 bytes"),
    (frames.Certify, "evidence.offsets", enlarge_offsets, "does not match offset_root"),
    (frames.OffsetReply, "offsets", enlarge_offsets, "offset"),
    (frames.OffsetReply, "commitment.possession_proof", bytes(96), "invalid possession_proof"),
    (frames.MaskRequest, "request_id", bytes(2**20), "request_id must have"),
    (frames.MaskRequest, "scope.issuer", OWNER, "its sender and its recipient"),
    (frames.MaskRequest, "scope.terms_digest", bytes(32), "terms_digest does not match"),
    (
        frames.MaskRequest,
        "scope.aligned_lengths",
        lambda lengths: (lengths[0] + 4,),
        "aligned_lengths do not match",
    ),
    (frames.PrepareWithdrawal, "signed.is_withdrawal", False, "withdrawal of its sender"),
    (frames.Register, "entry.certificate", b"\x80", "invalid certificate"),
    (frames.Register, "entry.signed.member", 20, "not in the home shard"),
    (frames.OffsetOffer, "sharing_ids", TOO_MANY_IDS, "at most 64"),
    (frames.OffsetRequest, "missing_ids", TOO_MANY_IDS, "more than 64"),
    (frames.LaneMaskNotice, "lane_mask.certificate", b"", "invalid certificate"),
    (frames.LaneMaskNotice, "lane_mask.header.scope.masked_shard_index", None, "does not hold"),
    (frames.KeyOffer, "sender_state", frames.ChannelState(bytes(32), 0), "small order"),
    (frames.Encrypted, "ciphertext", bytes(100), "invalid tag"),
]


@pytest.mark.parametrize(
    ("frame_type", "path", "replacement", "message"),
    ALTERATIONS,
    ids=[f"{frame_type.__name__}.{path}" for frame_type, path, _, _ in ALTERATIONS],
)
def test_altered_frame_is_rejected(recording, frame_type, path, replacement, message):
    sender, recipient, frame = recording.find_frame(frame_type)
    recording.network.get_component(recipient).verifier._answers.clear()
    recording.network.get_component(recipient).issuer.finish_session(recording.session_id)
    with pytest.raises(ProtocolViolationError, match=message):
        recording.handle_frame(sender, recipient, replace_path(frame, path, replacement))


@pytest.mark.parametrize(
    "frame_type", [frames.Share, frames.Certify, frames.MaskRequest, frames.PrepareWithdrawal]
)
def test_frame_of_another_sender_is_rejected(recording, frame_type):
    sender, recipient, frame = recording.find_frame(frame_type)
    with pytest.raises(ProtocolViolationError, match=r"not the dealer|its sender"):
        recording.handle_frame(sender + 1, recipient, frame)


def test_no_seed_or_offset_is_visible_on_a_link(recording):
    wire_data = b"".join(recording.wire_data)
    secrets = [frame.mask_seed for _, _, frame in recording.sent if type(frame) is frames.MaskOffer]
    for _, _, frame in recording.sent:
        if type(frame) is frames.Share and not frame.header.scope.is_lane_mask:
            secrets += [part for offset in frame.offsets.values() for part in offset.parts]
    assert len(secrets) > 80
    assert not any(secret in wire_data for secret in secrets)
    assert recording.find_frame(frames.Register)[2].entry.certificate in wire_data


def test_lane_mask_is_no_valid_entry_even_with_its_dealers_signature(recording):
    roster, placements = recording.network.roster, recording.network.assignment.placements
    masks = (frame.lane_mask for _, _, frame in recording.sent if type(frame) is frames.LaneMaskNotice)
    mask = next(
        mask
        for mask in masks
        if placements[mask.header.scope.owner].home_shard_index == mask.header.scope.masked_shard_index
    )
    verify_header(roster, mask.header)
    shard, signed = create_register_shard(roster, mask.header.scope.masked_shard_index), mask.header.signed
    with pytest.raises(ProtocolViolationError, match="lacks the signature"):
        verify_entry(shard, Entry(signed, mask.certificate))
    signature = recording.network.simulation.identities[signed.member].sign(mask.header.digest)
    with pytest.raises(ProtocolViolationError, match="invalid certificate"):
        verify_entry(shard, Entry(replace(signed, signature=signature), mask.certificate))


def test_certificate_needs_six_signatures_of_one_group_of_the_shard():
    identities, roster = create_members(72, 8, 0)
    groups, statement = roster.shard_assignment.shards[0].groups, bytes(32)
    signatures = {member: identity.sign(statement) for member, identity in enumerate(identities)}
    collector = SignatureCollector(roster, 0, statement)
    mixed = [*groups[0][:5], min(set(groups[1]) - set(groups[0]))]
    for member in mixed * 2:
        collector.add_signature(member, signatures[member])
    assert collector.certificate is None
    with pytest.raises(ProtocolViolationError, match="is invalid"):
        collector.add_signature(groups[0][5], signatures[groups[0][6]])
    with pytest.raises(ProtocolViolationError, match="no verifier group"):
        collector.add_signature(72, b"")
    collector.add_signature(groups[0][5], signatures[groups[0][5]])
    assert verify_group_certificate(roster, 0, statement, collector.certificate)
    assert not verify_group_certificate(roster, 1, statement, collector.certificate)
    assert not verify_group_certificate(roster, 0, b"other", collector.certificate)
    repeated = b"\x8c" + 2 * collector.certificate[1:]
    subsets = [encode({member: signatures[member] for member in members}) for members in (mixed, mixed[:5])]
    for certificate in (b"", repeated, *subsets):
        assert not verify_group_certificate(roster, 0, statement, certificate)


def mutate_value(value, generator):
    """Return `value` with one random leaf or container replaced by another of the same type."""
    if isinstance(value, msgspec.Struct):
        name = generator.choice(value.__struct_fields__)
        return replace(value, **{name: mutate_value(getattr(value, name), generator)})
    if isinstance(value, dict | tuple) and value and generator.random() < 0.7:
        if isinstance(value, dict):
            key = generator.choice(list(value))
            return value | {generator.choice([key, key, -1, 64]): mutate_value(value[key], generator)}
        index = generator.randrange(len(value))
        return (*value[:index], mutate_value(value[index], generator), *value[index + 1 :])
    if isinstance(value, bytes | tuple | str):
        return generator.choice([value[:0], value[1:], value * 2, value[::-1]])
    if isinstance(value, dict | bool):
        return type(value)() if value else value
    if isinstance(value, IntEnum):
        return generator.choice(list(type(value)))
    return generator.choice([-1, 0, 1, 3, 19, 64, 2**63])


@pytest.mark.parametrize("seed", range(3))
def test_mutated_frames_raise_only_violations_and_block_no_honest_member(seed):
    generator, network = random.Random(seed), EntryNetwork(9, seed)
    cheater, mutated_types = list_issuers(network)[0], set()

    def send_mutations(peer, frame):
        if (
            peer != cheater
            and type(frame).__module__ == frames.__name__
            and not hasattr(frame, "sender_state")
        ):
            mutated_types.add(type(frame))
            entry = network.get_component(peer)
            handler = (entry.get_frame_handlers() | entry.channel._handlers)[type(frame)]
            for _ in range(10):
                entry.guard._violation_counts.clear()
                with contextlib.suppress(ProtocolViolationError, msgspec.ValidationError):
                    handler(
                        cheater,
                        msgspec.msgpack.decode(encode(mutate_value(frame, generator)), type=type(frame)),
                    )
        return frame

    alter_frames(network.get_component(cheater), send_mutations)
    # Rejections of its mutated mask requests would end the cheater's attempts before any `Challenge`.
    network.get_component(cheater).submitter.handle_rejection = lambda peer, rejection: None
    session_id = network.open_session()
    for paused in set(range(9)) - {OWNER, cheater}:
        network.simulation.crash(paused)
        network.withdraw_input(cheater, session_id)
        network.submit_input(cheater, session_id)
        network.check_committed(network.submit_input(OWNER, session_id))
        network.simulation.restart(paused)
        network.simulation.run_for(3)
    assert mutated_types >= {frames.Share, frames.Certify, frames.Challenge, frames.Receipt, frames.MaskOffer}
