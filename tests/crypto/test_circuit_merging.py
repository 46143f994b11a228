"""A merged circuit proves exactly what its sources prove."""

import numpy as np
import pytest

from benchmarks.range_proof import build_statement
from peermean.crypto.circuit import CircuitBuilder
from peermean.crypto.circuit_merging import MergedCircuit
from peermean.crypto.constraint_system import PADDING_SOURCE
from peermean.crypto.proof_parameters import SECURITY_BITS
from peermean.crypto.range_proof import Prover, verify_proof

SEED = bytes(32)


def build_bits(lane_count, multiplier=2, shift=0):
    """Return two blocks that share a region, or overlap if there is a `shift`, and one block of its own."""
    builder, generator = CircuitBuilder(), np.random.default_rng(lane_count)
    bits = []
    for count, offset, factor in (
        (lane_count, 0, 1),
        (lane_count - 1, shift, multiplier),
        (5, lane_count, 1),
    ):
        block = builder.add_block(count)
        bits.append(bit := block.add_variable())
        block.require_zero(bit * (bit - 1))
        builder.add_output(bit * factor, offset)
    circuit = builder.build()
    witness = circuit.create_witness()
    for bit in bits:
        witness[bit] = (generator.random(bit.lane_count) < 0.7) | (np.arange(bit.lane_count) == 0)
    return circuit, witness


def build_sources():
    yield from map(build_bits, (2, 300, 77))
    yield from (build_statement(40), build_bits(9, multiplier=3), build_bits(9, shift=1), build_bits(130))


def merge_sources(statements):
    circuits, witnesses = zip(*statements, strict=True)
    return MergedCircuit(circuits), list(witnesses)


def is_provable(circuit, witness):
    prover = Prover(circuit, witness, SEED)
    fingerprint = circuit.create_challenge(SEED).compute_fingerprint(prover.output)
    return verify_proof(circuit, prover.commitment, SEED, fingerprint, prover.prove(SEED))


def test_merged_output_is_a_permutation_of_the_outputs():
    merged, witnesses = merge_sources(build_sources())
    witness = merged.merge_witnesses(witnesses)
    output, inserted = merged.circuit.compute_output(witness), np.zeros(merged.circuit.output_length)
    for index, (source, source_witness) in enumerate(build_sources()):
        expected = source.compute_output(source_witness)
        extracted = np.zeros_like(expected)
        for _, start, merged_start, length in merged.position_table[merged.position_table[:, 0] == index]:
            source_range, merged_range = (
                slice(start, start + length),
                slice(merged_start, merged_start + length),
            )
            extracted[source_range], inserted[merged_range] = output[merged_range], expected[source_range]
        assert np.array_equal(extracted, expected)
    assert np.array_equal(inserted, output)
    assert is_provable(merged.circuit, witness)


@pytest.mark.parametrize("index", range(7))
def test_invalid_witness_of_one_source_is_rejected(index):
    merged, witnesses = merge_sources(build_sources())
    witnesses[index].blocks[-1][0, -1] = 2
    assert not is_provable(merged.circuit, merged.merge_witnesses(witnesses))


def test_padding_lane_has_no_output():
    merged, witnesses = merge_sources(map(build_bits, (4, 6)))
    witness = merged.merge_witnesses(witnesses)
    assert merged.circuit.blocks[1].lane_sources[3] == PADDING_SOURCE
    witness.blocks[1][0, 3] = 1
    assert not is_provable(merged.circuit, witness)


def test_proof_of_many_sources_is_sublinear_and_as_sound():
    single = build_bits(1000)[0].parameters
    parameters = merge_sources(map(build_bits, range(936, 1064)))[0].circuit.parameters
    assert parameters.proof_size < 5 * single.proof_size
    assert parameters.soundness_bits >= SECURITY_BITS
