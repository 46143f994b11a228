"""Single malformed or misplaced parts of a dealing, an entry or their messages."""

from dataclasses import dataclass

import msgspec
import pytest
from msgspec.structs import replace

from peermean.protocol.core.certificates import verify_dealing_certificate
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.entries import compute_used_digest, verify_entry
from peermean.protocol.dealing.items import hash_secret
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import EntryRequest, ReceivedMask
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution import messages
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, SEEDS_PURPOSE, encrypt_payload
from tests.protocol.contribution_harness import ROTATION_SEED, SESSION_ID, Network, create_members

pytestmark = pytest.mark.dealing_only

ROSTER = create_members(16)[1]
DEALER = min(get_lane_mask_candidates(ROSTER, ROTATION_SEED))
HOLDER = ROSTER.neighbors[DEALER][0]
OUTSIDER = min(set(range(16)) - {HOLDER, *ROSTER.neighbors[HOLDER]})


@dataclass
class Transcript:
    network: Network
    dealing: PublicDealing

    def find_message(self, message_type, receiver=None):
        return next(
            item
            for sender, peer, item in self.network.get_sent_messages(message_type)
            if sender == DEALER and receiver in (None, peer)
        )

    def change_commitment(self, **fields):
        header = self.dealing.header
        return replace(header, commitment=replace(header.commitment, **fields))

    def create_dealing(self, header):
        return PublicDealing(self.dealing.scheme, DEALER, header)


@pytest.fixture(scope="module")
def transcript():
    network = Network()
    network.run_contribution()
    return Transcript(network, network.members[DEALER].contribution.records.load_dealing(DEALER))


def deliver_messages(sender, *items):
    """Return the violations that `items` cause at a fresh `HOLDER`."""
    network = Network()
    for message in items:
        network.deliver_frame(sender, HOLDER, msgspec.msgpack.encode(message))
    return " ".join(text for _, _, text in network.violations)


def flip_first_bit(data):
    return bytes([data[0] ^ 1]) + data[1:]


def test_header_with_a_field_of_another_size_is_rejected(transcript):
    header, commitment = transcript.dealing.header, transcript.dealing.header.commitment
    change = transcript.change_commitment
    for changed_header in [
        change(seed_hashes=commitment.seed_hashes[1:]),
        change(seed_hashes=(bytes(288), *commitment.seed_hashes[1:])),
        change(lane_roots=commitment.lane_roots[1:]),
        change(received_masks=commitment.received_masks[1:]),
        change(proof_commitment=bytes(33)),
        replace(header, binding_seeds=header.binding_seeds + b"\0"),
        replace(header, difference_fingerprint=bytes(32)),
        replace(header, input_fingerprint=bytes(32)),
    ]:
        with pytest.raises(ProtocolViolationError, match="does not fit 9 mask users"):
            transcript.create_dealing(changed_header)
    with pytest.raises(ProtocolViolationError, match="not a bitmap"):
        transcript.create_dealing(change(empty_sessions=b"\0"))


def test_digest_covers_every_fingerprint_and_the_challenge_covers_the_commitment(transcript):
    dealing, header = transcript.dealing, transcript.dealing.header
    # Exchanging two blocks keeps the sums in the excerpt.
    table, size = header.block_fingerprints, len(header.block_fingerprints) // 10
    for changed_header in [
        replace(header, block_fingerprints=table[size:] + table[:size]),
        replace(header, block_fingerprints=flip_first_bit(table)),
        replace(header, difference_fingerprint=flip_first_bit(header.difference_fingerprint)),
        replace(header, input_fingerprint=flip_first_bit(header.input_fingerprint)),
        replace(header, binding_seeds=flip_first_bit(header.binding_seeds)),
    ]:
        assert transcript.create_dealing(changed_header).digest != dealing.digest
    seed_hashes = header.commitment.seed_hashes
    for fields in [
        {"seed_hashes": (flip_first_bit(seed_hashes[0]), *seed_hashes[1:])},
        {"lane_roots": header.commitment.lane_roots[::-1]},
        {"difference_hash": bytes(32)},
        {"received_masks": header.commitment.received_masks[::-1]},
    ]:
        changed = transcript.create_dealing(transcript.change_commitment(**fields))
        assert changed.digest != dealing.digest
        assert changed.challenge_seed != dealing.challenge_seed


def test_receipt_counts_only_for_its_role(transcript):
    certificate = transcript.find_message(messages.DealingCertified).certificate
    assert verify_dealing_certificate(ROSTER, SESSION_ID, certificate)
    assert not verify_dealing_certificate(
        ROSTER, SESSION_ID, replace(certificate, receipts=certificate.receipts[::-1])
    )


def test_entry_needs_the_certificate_of_its_own_dealing(transcript):
    dealing, request = (
        transcript.find_message(messages.Dealing, HOLDER),
        transcript.find_message(EntryRequest),
    )
    certificate = request.dealing_certificate
    assert deliver_messages(DEALER, dealing, request) == ""
    forged = replace(request, dealing_certificate=replace(certificate, receipts=certificate.receipts[::-1]))
    assert "the dealing certificate of member" in deliver_messages(DEALER, dealing, forged)
    other = replace(request, dealing_certificate=replace(certificate, dealing_digest=bytes(32)))
    with pytest.raises(ProtocolViolationError, match="for another dealing"):
        verify_entry(transcript.dealing, other)


def test_entry_needs_a_justification_for_each_mask(transcript):
    request = transcript.find_message(EntryRequest)
    first, *others = request.mask_justification
    for justifications, reason in [
        (others, "expected justifications for 8 masks"),
        ([replace(first, mask_fingerprints=b""), *others], "lacks the user's binding"),
    ]:
        with pytest.raises(ProtocolViolationError, match=reason):
            verify_entry(transcript.dealing, replace(request, mask_justification=tuple(justifications)))


def test_mask_that_was_not_added_or_has_too_few_seeds_is_rejected(transcript):
    short_seeds = bytes(33)
    masks = (None, ReceivedMask(bytes(32), hash_secret(short_seeds))) * 4
    dealing = transcript.create_dealing(transcript.change_commitment(received_masks=masks))
    with pytest.raises(ProtocolViolationError, match="did not enter the challenge"):
        compute_used_digest(dealing, 0, transcript.find_message(EntryRequest).mask_justification[0])
    for offset, seeds in enumerate((bytes(320), short_seeds)):
        with pytest.raises(ProtocolViolationError, match=f"disclosed mask {offset}"):
            dealing.verify_disclosed_seeds(offset, seeds)


@pytest.mark.parametrize(
    ("role", "size", "needs_receipt", "reason"),
    [
        (-1, 192, True, "not the keys of role -1"),
        (5, 192, True, "not the keys of role 5"),
        (0, 160, True, "160 bytes are not"),
        (0, 192, False, "does not match its hash"),
    ],
)
def test_invalid_role_is_rejected(transcript, role, size, needs_receipt, reason):
    keys = encrypt_payload(transcript.network.members[DEALER], KEYS_PURPOSE, HOLDER, bytes(size))
    message = replace(transcript.find_message(messages.Dealing), role=role, encrypted_keys=keys)
    assert reason in deliver_messages(DEALER, message if needs_receipt else replace(message, proof=b""))


def test_holder_without_a_receipt_rejects_a_false_difference(transcript):
    message = replace(transcript.find_message(messages.Dealing, HOLDER), difference=bytes(4), proof=b"")
    assert "the difference does not match its hash" in deliver_messages(DEALER, message)


def test_fields_of_the_first_rounds_need_their_sizes(transcript):
    def create_offer(commitment_size, seeds_size):
        seeds = encrypt_payload(transcript.network.members[DEALER], SEEDS_PURPOSE, HOLDER, bytes(seeds_size))
        return messages.MaskOffer(bytes(commitment_size), seeds)

    for message in (create_offer(31, 320), create_offer(32, 288), messages.MaskChallenge(bytes(31))):
        assert "wrong size" in deliver_messages(DEALER, message)


def test_certificates_must_be_valid_and_of_their_sender(transcript):
    dealing_message = transcript.find_message(messages.DealingCertified)
    entry_message = transcript.find_message(messages.EntryCertified)
    other = next(neighbor for neighbor in ROSTER.neighbors[HOLDER] if neighbor != DEALER)
    for message in (dealing_message, entry_message):
        assert deliver_messages(DEALER, message) == ""
        assert "is invalid" in deliver_messages(other, message)
        forged = replace(message, certificate=replace(message.certificate, receipts=()))
        assert "is invalid" in deliver_messages(DEALER, forged)


def test_every_message_of_a_member_that_takes_no_part_is_rejected(transcript):
    """Members at distance 2 exchange only backups, and those only about a common neighbor."""
    special_messages = [messages.Abstention(), messages.BackupRequest(0), messages.BackupReply(0, None, ())]
    special_messages += [
        messages.BindingRequest(0, b"", b""),
        messages.BindingReceipt(0, b""),
        messages.MaskRequest(),
    ]
    examples = {type(message): message for message in special_messages}
    non_neighbor = min(set(range(16)) - {DEALER, *ROSTER.neighbors[DEALER]})
    guest_types = {messages.HolderQuery, messages.HolderReply, messages.GuestMessage}
    for message_type in [kind for kind in messages.MESSAGE_TYPES if kind not in guest_types]:
        message = examples.get(message_type) or transcript.find_message(message_type)
        cases = [(OUTSIDER, message)]
        if hasattr(message, "dealer"):
            cases = [
                (non_neighbor, replace(message, dealer=DEALER)),
                (ROSTER.neighbors[OUTSIDER][0], replace(message, dealer=OUTSIDER)),
            ]
        for sender, item in cases:
            assert "takes part in this exchange" in deliver_messages(sender, item)
