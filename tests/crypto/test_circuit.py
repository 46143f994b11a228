import doctest

import numpy as np
import pytest

from peermean.crypto import circuit as circuit_module
from peermean.crypto.circuit import CircuitBuilder
from peermean.crypto.field import MODULUS
from peermean.crypto.proof_parameters import MAX_OUTPUT_LENGTH
from peermean.crypto.range_proof import Prover, verify_proof

SEED = bytes(32)


def test_docstring_example():
    results = doctest.testmod(circuit_module)
    assert results.attempted > 0
    assert results.failed == 0


@pytest.mark.parametrize("seed", range(12))
def test_random_circuit_proves_reference_output(seed):
    generator = np.random.default_rng(seed)
    builder, assignments = CircuitBuilder(), []
    expected = np.zeros(3000, object)
    for lane_count in generator.choice([1, 2, 127, 128, 129, 700, 2100], 3).tolist():
        block = builder.add_block(lane_count)
        x, y, z = block.add_variables(3)
        a, b, weights = generator.integers(0, MODULUS, (3, lane_count))
        a, b = a.astype(object), b.astype(object)
        weights[: lane_count // 2] = 5
        block.require_zero(z - (x - 3) * (y + weights) + weights)
        c = ((a - 3) * (b + weights.astype(object)) - weights.astype(object)) % MODULUS
        assignments += [(x, a), (y, b), (z, c)]
        for expression, values in [
            (2 * x - z, 2 * a - c),
            (7 - weights * y + x * z, 7 - b * weights + a * c),
        ]:
            offset = int(generator.integers(0, len(expected) - lane_count + 1))
            builder.add_output(expression, offset)
            expected[offset : offset + lane_count] += values
    circuit = builder.build(minimum_length=len(expected))
    witness = circuit.create_witness()
    for variable, values in assignments:
        witness[variable] = values

    prover = Prover(circuit, witness, SEED)
    fingerprint = circuit.create_challenge(SEED).compute_fingerprint(prover.output)
    assert circuit.is_satisfied(witness)
    assert prover.output[: len(expected)].tolist() == (expected % MODULUS).tolist()
    assert verify_proof(circuit, prover.commitment, SEED, fingerprint, prover.prove(SEED))


def test_builder_rejects_invalid_statements():
    builder = CircuitBuilder()
    first, second = builder.add_block(2), builder.add_block(2)
    x, y = first.add_variable(), second.add_variable()
    for message, operation in [
        ("degree 3", lambda: x * x * x),
        ("degree 3", lambda: np.array([1, 2]) * x * x),
        ("blocks 0 and 1", lambda: x + y),
        ("shape", lambda: np.array([1, 2, 3]) * x),
        ("block 1, not 0", lambda: first.require_zero(y)),
        ("offset is -1", lambda: builder.add_output(x, -1)),
        ("lane_count is 0", lambda: builder.add_block(0)),
        ("output_length", lambda: builder.build(MAX_OUTPUT_LENGTH)),
    ]:
        with pytest.raises(ValueError, match=message):
            operation()
