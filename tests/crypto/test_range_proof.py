"""Completeness, one forgery for each check of the verifier, and the zero-knowledge masking."""

import copy
import itertools
import multiprocessing
import tracemalloc
from fractions import Fraction

import numpy as np
import pytest

from benchmarks.range_proof import build_statement
from peermean.crypto import proof_parameters
from peermean.crypto.circuit import CircuitBuilder
from peermean.crypto.extension import multiply_extension_elements
from peermean.crypto.field import MODULUS, add_vectors, subtract_vectors
from peermean.crypto.polynomials import get_points
from peermean.crypto.proof_encoding import decode_proof, encode_proof
from peermean.crypto.proof_parameters import select_parameters
from peermean.crypto.range_proof import Prover, Verifier, verify_proof

RANDOM_SEED, CHALLENGE_SEED, OTHER_SEED = (bytes([byte]) * 32 for byte in range(3))
ONE = np.uint32(1)


def compute_fingerprint(circuit, vector):
    return circuit.create_challenge(CHALLENGE_SEED).compute_fingerprint(vector)


def find_failed_checks(circuit, prover):
    proof, fingerprint = prover.prove(CHALLENGE_SEED), compute_fingerprint(circuit, prover.output)
    statement = (circuit, prover.commitment, CHALLENGE_SEED, fingerprint)
    verifier = Verifier(*statement, decode_proof(circuit.parameters, proof))
    checks = ("nonce", "fingerprint", "columns")
    failed_checks = [name for name in checks if not getattr(verifier, f"verify_{name}")()]
    assert verify_proof(*statement, proof) == (not failed_checks)
    return failed_checks


def compute_rank(matrix):
    matrix, rank = np.array(matrix, np.int64), 0
    while matrix.any():
        row, column = np.argwhere(matrix)[0]
        pivot = matrix[row] * pow(int(matrix[row, column]), -1, MODULUS) % MODULUS
        matrix, rank = (matrix - np.outer(matrix[:, column], pivot)) % MODULUS, rank + 1
    return rank


@pytest.mark.parametrize("lane_count", [1, 10, 128, 129, 2000, 20000])
def test_valid_witness_is_accepted(lane_count):
    circuit, witness = build_statement(lane_count)
    assert find_failed_checks(circuit, Prover(circuit, witness, RANDOM_SEED)) == []


def test_empty_circuit_proves_only_zero():
    circuit = build_statement(10)[0].empty_circuit
    prover = Prover(circuit, circuit.create_witness(), RANDOM_SEED)
    assert (
        np.flatnonzero(prover.output).tolist() == circuit.blinding_positions.tolist() == list(range(20, 36))
    )
    assert find_failed_checks(circuit, prover) == []
    prover.output[19] = 1
    assert find_failed_checks(circuit, prover) == ["fingerprint"]


@pytest.mark.parametrize("lane", [0, 299])
@pytest.mark.parametrize(("presence", "digit"), [(2, 0), (1, 2), (1, MODULUS - 1), (0, 1)])
def test_violated_constraint_is_rejected(lane, presence, digit):
    circuit, witness = build_statement(300)
    witness.blocks[0][:, lane] = 0
    witness.blocks[0][:2, lane] = presence, digit
    assert not circuit.is_satisfied(witness)
    assert "columns" in find_failed_checks(circuit, Prover(circuit, witness, RANDOM_SEED))


@pytest.mark.parametrize(
    ("row", "slot"),
    [
        pytest.param(24, 3, id="output-differs-from-digits"),
        pytest.param(0, 12, id="padding-of-presence-overlaps-blinding"),
        pytest.param(25, 16, id="padding-of-blinding"),
    ],
)
def test_forged_row_violates_exactly_one_constraint(row, slot):
    class ForgingProver(Prover):
        def _build_rows(self, witness):
            rows = super()._build_rows(witness)
            rows[row, slot] += 1
            assert np.count_nonzero(circuit.constraint_system.evaluate_residuals(rows)) == 1
            return rows

    circuit, witness = build_statement(10)
    assert "columns" in find_failed_checks(circuit, ForgingProver(circuit, witness, RANDOM_SEED))


def test_only_column_check_rejects_out_of_range_digit():
    circuit, witness = build_statement(10)
    witness.blocks[0][1, 0] = 1000
    assert find_failed_checks(circuit, Prover(circuit, witness, RANDOM_SEED)) == ["columns"]


def test_only_fingerprint_check_rejects_other_output():
    circuit, witness = build_statement(10)
    prover = Prover(circuit, witness, RANDOM_SEED)
    prover.output[0] += 1
    assert find_failed_checks(circuit, prover) == ["fingerprint"]


def test_only_column_check_rejects_response_fitted_to_other_output():
    class ForgingProver(Prover):
        def _compute_response(self, transcript, polynomials):
            # Add 1 on slot 0 of the presence row, which is output position 10.
            polynomials = polynomials.copy()
            inverse = np.uint32(pow(128, -1, MODULUS))
            polynomials[0, :128] = add_vectors(polynomials[0, :128], inverse)
            return super()._compute_response(transcript, polynomials)

    circuit, _ = build_statement(10)
    prover = ForgingProver(circuit, circuit.create_witness(), RANDOM_SEED)
    prover.output[10] = 1
    assert find_failed_checks(circuit, prover) == ["columns"]


def test_only_column_check_rejects_row_of_high_degree():
    class ForgingProver(Prover):
        def _build_polynomials(self, rows):
            polynomials = np.pad(super()._build_polynomials(rows), ((0, 0), (0, 1)))
            polynomials[0, -1] = 1
            return polynomials

        def _compute_response(self, transcript, polynomials):
            return super()._compute_response(transcript, polynomials[:, :-1].copy())

    builder = CircuitBuilder()
    builder.add_block(10).add_variable()
    circuit = builder.build()
    assert find_failed_checks(circuit, ForgingProver(circuit, circuit.create_witness(), RANDOM_SEED)) == [
        "columns"
    ]


def test_only_column_check_rejects_witness_chosen_after_commitment():
    circuit, witness = build_statement(10)
    prover = Prover(circuit, witness, RANDOM_SEED)
    prover.commitment = Prover(circuit, circuit.create_witness(), RANDOM_SEED).commitment
    assert find_failed_checks(circuit, prover) == ["columns"]


def test_only_nonce_check_rejects_skipped_grinding():
    class ForgingProver(Prover):
        def _find_nonce(self, transcript):
            return super()._find_nonce(transcript) + 1

    circuit, witness = build_statement(10)
    assert find_failed_checks(circuit, ForgingProver(circuit, witness, RANDOM_SEED)) == ["nonce"]


def test_first_message_cannot_compensate_for_other_output():
    class ForgingProver(Prover):
        def _compute_response(self, transcript, polynomials):
            test_fingerprint, response = super()._compute_response(copy.copy(transcript), polynomials)
            factor = copy.copy(transcript).draw_output_factor(test_fingerprint)
            error = multiply_extension_elements(factor, np.array([1, 0, 0, 0], np.uint32))
            test_fingerprint = subtract_vectors(test_fingerprint, error)
            transcript.draw_output_factor(test_fingerprint)
            return test_fingerprint, response

    circuit, witness = build_statement(10)
    prover = ForgingProver(circuit, witness, RANDOM_SEED)
    prover.output[0] += 1
    assert "fingerprint" in find_failed_checks(circuit, prover)


def test_altered_statement_or_proof_is_rejected():
    circuit, witness = build_statement(10)
    prover = Prover(circuit, witness, RANDOM_SEED)
    proof = prover.prove(CHALLENGE_SEED)
    fingerprint = compute_fingerprint(circuit, prover.output)
    arguments = [circuit, prover.commitment, CHALLENGE_SEED, fingerprint, proof]
    decoded = decode_proof(circuit.parameters, proof)
    proofs = [b"", proof[:-1], proof + b"\0", bytes(len(proof)), b"\xff" * len(proof)]
    proofs.append(encode_proof(decoded._replace(columns=decoded.columns + np.uint32(MODULUS))))
    for offset in [0, len(proof) - 1, *np.random.default_rng(0).integers(0, len(proof), 300).tolist()]:
        proofs.append(proof[:offset] + bytes([proof[offset] ^ 1]) + proof[offset + 1 :])
    replacements = [
        [build_statement(11)[0], circuit.empty_circuit],
        [b"", OTHER_SEED],
        [b"", OTHER_SEED],
        [add_vectors(fingerprint, ONE), fingerprint + np.uint32(MODULUS), fingerprint[:3]],
        proofs,
    ]
    assert verify_proof(*arguments)
    for index, values in enumerate(replacements):
        for value in values:
            assert not verify_proof(*arguments[:index], value, *arguments[index + 1 :])


def test_prover_answers_one_challenge():
    prover = Prover(*build_statement(10), RANDOM_SEED)
    assert prover.prove(CHALLENGE_SEED) == prover.prove(CHALLENGE_SEED)
    with pytest.raises(ValueError, match="second challenge_seed"):
        prover.prove(OTHER_SEED)


@pytest.mark.parametrize("lane_count", [1, 100, 2000, 20000, 500000])
@pytest.mark.parametrize("variable_count", [1, 25, 400])
def test_parameters_give_100_bits_in_exact_arithmetic(lane_count, variable_count):
    parameters = select_parameters(((lane_count, variable_count), (16, 1)))
    column_count, dimension = parameters.column_count, parameters.dimension
    agreement = max(Fraction(column_count + dimension, 2), 2 * dimension - 2) / Fraction(column_count)
    assert agreement**parameters.query_count / 2**parameters.grinding_bits <= Fraction(1, 2**100)
    assert parameters.soundness_bits >= 100
    assert MODULUS**parameters.row_count >= column_count * 2**128
    assert parameters.row_length <= parameters.domain_start
    assert parameters.interpolation_size <= column_count


def test_selected_parameters_are_those_of_an_exhaustive_search():
    choices = (proof_parameters._ROW_LENGTHS, proof_parameters._TREE_DEPTHS, proof_parameters._QUERY_COUNTS)
    for lane_count in np.geomspace(1, 500_000, 100).astype(int).tolist():
        shapes = ((lane_count, 1 + lane_count % 40), (16, 1))
        candidates = (proof_parameters.find_parameters(shapes, *item) for item in itertools.product(*choices))
        expected = min(filter(None, candidates), key=lambda parameters: parameters.estimate_cost())
        assert select_parameters(shapes) == expected


def test_blinding_hides_fingerprints_under_four_challenges():
    circuit, _ = build_statement(2000)
    basis = np.zeros((16, circuit.output_length), np.uint32)
    basis[np.arange(16), circuit.blinding_positions] = 1
    images = [circuit.create_challenge(bytes([byte]) * 32).compute_fingerprints(basis) for byte in range(4)]
    assert [compute_rank(np.hstack(images[:count])) for count in (1, 2, 4)] == [4, 8, 16]


def test_opened_values_and_response_have_full_rank():
    """For a fixed witness and fixed queries, the randomness spans every value that a proof can reveal.

    It also spans one unopened column, which the hash of that column needs in order to hide it.
    """
    circuit, _ = build_statement(3)
    parameters = circuit.parameters
    queries = np.arange(parameters.query_count, dtype=np.uint32) << parameters.tree_depth
    openings, masks = [], []
    for index in range(parameters.dimension + 1):
        prover = Prover(circuit, circuit.create_witness(), index.to_bytes(32))
        polynomials = prover._build_polynomials(circuit.build_rows(circuit.create_witness()))
        opened, unopened = (prover._open_columns(polynomials, queries + offset)[0] for offset in (0, 1))
        openings.append([*opened[0], *opened[-1], *unopened[:, 0]])
        masks.append(polynomials[-1])
    assert compute_rank(openings) == 2 * parameters.query_count + parameters.row_count
    assert compute_rank(masks) == parameters.dimension
    points = get_points(parameters.domain_start + parameters.column_count)
    assert not set(points[: parameters.row_length].tolist()) & set(points[parameters.domain_start :].tolist())


def test_proof_size_at_2000_lanes():
    circuit, witness = build_statement(2000)
    assert len(Prover(circuit, witness, OTHER_SEED).prove(CHALLENGE_SEED)) < 63_000


def measure_prover_memory():
    circuit, witness = build_statement(40_000)
    parameters, _ = circuit.parameters, circuit.constraint_system
    tracemalloc.start()
    prover = Prover(circuit, witness, RANDOM_SEED)
    prover.prove(CHALLENGE_SEED)
    retained_bytes, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return parameters, retained_bytes, peak_bytes


def test_prover_never_holds_the_whole_codeword():
    # In a process that has run other tests, tracemalloc would also count their threads and caches.
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        parameters, retained_bytes, peak_bytes = pool.apply(measure_prover_memory)
    polynomial_bytes = 4 * parameters.row_count * parameters.dimension
    assert polynomial_bytes < retained_bytes < 1.25 * polynomial_bytes
    assert peak_bytes < 3 * polynomial_bytes < 4 * parameters.row_count * parameters.column_count


@pytest.mark.parametrize("is_empty", [False, True])
def test_proof_does_not_depend_on_uninitialized_memory(monkeypatch, is_empty):
    """The empty circuit has rows that belong to no block."""
    circuit, witness = build_statement(10)
    if is_empty:
        circuit, witness = circuit.empty_circuit, circuit.empty_circuit.create_witness()
    proofs = set()
    for garbage in (0, 12345):
        monkeypatch.setattr(np, "empty", lambda shape, dtype, garbage=garbage: np.full(shape, garbage, dtype))
        proofs.add(Prover(circuit, witness, RANDOM_SEED).prove(CHALLENGE_SEED))
    assert len(proofs) == 1
