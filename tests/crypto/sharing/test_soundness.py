"""No dealer gets a sharing certified whose vector differs from the proven one."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import add_vectors, reduce_integers, subtract_vectors
from peermean.crypto.fingerprint import Challenge
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.entry import InputDealer, expand_mask, verify_input
from peermean.crypto.sharing.fingerprints import Statement
from peermean.crypto.sharing.lane_masks import verify_lane_mask
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.verifier import IncompleteEvidenceError
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import (
    SEED,
    DealtSharing,
    Shard,
    build_bit_batch,
    flip_bit,
    open_shares,
    submit_input,
)
from tests.crypto.test_circuit_merging import build_sources


def submit_shifted_input(batch, witnesses, shifts):
    """Prove the true input, but add `shifts`, by session index and position, to the shared one."""

    class ShiftingDealer(InputDealer):
        def _build_secret_rows(self, session_index, vector):
            errors = [shifts.get((session_index, position), 0) for position in range(len(vector))]
            return super()._build_secret_rows(session_index, add_vectors(vector, reduce_integers(errors)))

    return submit_input(Shard(0), Shard(1), batch, witnesses, dealer_class=ShiftingDealer)


def open_input(sharings, session_index):
    return subtract_vectors(
        *(
            open_shares({index: parts[session_index] for index, parts in shares.items()})
            for shares in sharings
        )
    )


@pytest.mark.parametrize(
    "shifts",
    [{(0, 0): 1}, {(1, 9): 7}, {(0, 7): 1}, {(0, 8): 1}, {(0, 0): -7, (1, 0): 7}, {(0, 5): -7, (1, 0): 7}],
)
def test_shifted_input_fails_the_joint_proof(shifts):
    with pytest.raises(ProtocolViolationError, match="range proof"):
        submit_shifted_input(*build_bit_batch(5, 10), shifts)


def test_errors_would_cancel_if_padding_shared_a_position():
    """Without alignment, the first session's padding has the weights of the second session's elements."""
    batch, _ = build_bit_batch(5, 10)
    errors = [reduce_integers([np.eye(24)[5] * -7]), reduce_integers([np.eye(12)[0] * 7])]
    statement, unaligned = Statement(b"header", (SEED, SEED)), np.zeros((1, 17), np.uint32)
    unaligned[:, :8] = errors[0][:, :8]
    unaligned[:, 5:] = add_vectors(unaligned[:, 5:], errors[1])
    assert not Challenge(statement.challenge_seed, 17).compute_fingerprints(unaligned).any()
    context = Shard().create_context(batch, Role.UNPACKED_LANE_MASK)
    parts = [
        np.pad(error, ((0, 0), (0, count - error.size)))
        for error, count in zip(errors, context.column_counts, strict=True)
    ]
    assert statement.compute_joint_fingerprints(context, batch, np.hstack(parts)).any()


def test_invalid_witness_fails_the_joint_proof():
    batch, witnesses = build_bit_batch(5, 10)
    assert open_input(submit_shifted_input(batch, witnesses, {}), 1).tolist() == [1] * 10 + [0] * 2
    witnesses[1].blocks[0][0, 3] = 2
    with pytest.raises(ProtocolViolationError, match="range proof"):
        submit_input(Shard(0), Shard(1), batch, witnesses)


@pytest.mark.parametrize("seed", range(10))
def test_layout_is_injective_and_independent_of_the_batch(seed):
    sources, references = list(build_sources()), list(build_sources())
    numbers = np.random.default_rng(seed).permutation(len(sources))[: 1 + seed % len(sources)]
    circuits, witnesses = zip(*(sources[number] for number in numbers), strict=True)
    batch = BatchCircuit(circuits)
    positions = np.concatenate(batch.split_vector(np.arange(batch.circuit.output_length)))
    assert len(set(positions)) == len(positions) == sum(batch.aligned_lengths) + 16
    sharings = submit_input(Shard(0), Shard(1), batch, witnesses)
    for index, number in enumerate(numbers):
        vector = BatchCircuit([circuits[index]]).restore_vector(0, open_input(sharings, index))
        assert vector.tolist() == references[number][0].compute_output(witnesses[index]).tolist()


def deal_lane_masks(shift=0, second_owner=b"member"):
    (batch, _), shard = build_bit_batch(5, 10), Shard()
    vector = expand_mask(SEED, batch)
    packed = Dealer(shard.create_context(batch, Role.PACKED_LANE_MASK), batch, vector, range(16), SEED)
    vector[11] += shift
    unpacked = Dealer(
        shard.create_context(batch, Role.UNPACKED_LANE_MASK, second_owner), batch, vector, range(16), SEED
    )
    statement = Statement(b"header", (packed.digest, unpacked.digest))
    return [shard.distribute_shares(dealer, batch, statement)[0] for dealer in (packed, unpacked)]


def test_unequal_lane_masks_are_rejected():
    verify_lane_mask(*deal_lane_masks())
    with pytest.raises(ProtocolViolationError, match="differ"):
        verify_lane_mask(*deal_lane_masks(shift=1))


def test_sharings_of_other_entries_or_roles_are_rejected():
    packed, unpacked = deal_lane_masks()
    for pair in (
        (unpacked, packed),
        (packed, deal_lane_masks(shift=1)[1]),
        deal_lane_masks(second_owner=b"other"),
    ):
        with pytest.raises(ProtocolViolationError, match="of one entry"):
            verify_lane_mask(*pair)
    with pytest.raises(ProtocolViolationError, match="of one entry"):
        verify_input(build_bit_batch(5, 10)[0], packed, unpacked, b"")


def test_verifiers_reject_an_input_whose_issuer_shares_another_mask():
    class MisinformedMember(InputDealer):
        def __init__(self, context, batch, witnesses, mask_seed, *arguments):
            super().__init__(context, batch, witnesses, flip_bit(mask_seed), *arguments)

    with pytest.raises(ProtocolViolationError, match="range proof is invalid"):
        submit_input(Shard(0), Shard(1), *build_bit_batch(5), dealer_class=MisinformedMember)


def test_false_joint_fingerprints_convince_neither_holders_nor_verifiers():
    dealt = DealtSharing()
    evidence = dealt.collect_evidence(range(64))
    dealt.joint_fingerprints = flip_bit(dealt.joint_fingerprints)
    for index in range(16, 64):
        with pytest.raises(ProtocolViolationError, match="joint_fingerprints"):
            dealt.accept_share(index)
    with pytest.raises(IncompleteEvidenceError, match="36 receipts"):
        dealt.verify_evidence(replace(evidence, joint_fingerprints=dealt.joint_fingerprints))


def test_tags_of_other_or_removed_indexes_do_not_count():
    dealt = DealtSharing(Shard(removed=[63]))
    dealt.shard.verifier_keys[35] = dealt.shard.verifier_keys[63] = dealt.shard.verifier_keys[0]
    evidence = dealt.collect_evidence(range(35))
    assert 63 not in dealt.offsets
    evidence.tags.update(dict.fromkeys((35, 63, 64, -1), evidence.tags[0]))
    with pytest.raises(IncompleteEvidenceError) as error:
        dealt.verify_evidence(evidence)
    assert error.value.missing_receipt_count == 1


def test_offset_replaces_a_false_tag():
    dealt = DealtSharing()
    evidence = dealt.collect_evidence(range(64))
    evidence.tags[3], evidence.tags[40] = b"", flip_bit(evidence.tags[40])
    with pytest.raises(IncompleteEvidenceError) as error:
        dealt.verify_evidence(evidence)
    assert (error.value.missing_receipt_count, error.value.missing_offset_indexes) == (0, [3, 40])
    with pytest.raises(ProtocolViolationError, match="offset_root"):
        dealt.verify_evidence(replace(evidence, offsets={40: dealt.offsets[41]}))
    with pytest.raises(ProtocolViolationError, match="malformed offset"):
        dealt.verify_evidence(replace(evidence, offsets={40: dealt.offsets[40].select_sessions([0])}))
    dealt.verify_evidence(replace(evidence, offsets={index: dealt.offsets[index] for index in (3, 40)}))


def test_verifier_requires_the_possession_proof():
    dealt = DealtSharing()
    dealt.replace_commitment(possession_proof=bytes(96))
    with pytest.raises(ProtocolViolationError, match="possession_proof"):
        dealt.verify_evidence(dealt.collect_evidence())
