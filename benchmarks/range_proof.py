"""Measure the range proof: `python -m benchmarks.range_proof [--sweep] [LANE_COUNT ...]`.

The circuit has a presence bit and a value of 18 to 23 bits on each lane. The cost is the time to prove
once, and to send (at 20 ns per byte) and verify the proof 5 times.
"""

import argparse
import itertools
import os
import statistics
import time

import numpy as np

from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, CircuitBuilder, Witness
from peermean.crypto.proof_parameters import find_parameters
from peermean.crypto.range_proof import Prover, verify_proof

DIGIT_COUNT = 23
COPY_COUNT = 5
MILLISECONDS_PER_BYTE = 20e-6


def build_statement(lane_count: int) -> tuple[Circuit, Witness]:
    generator = np.random.default_rng(lane_count)
    remainders = (2 ** generator.uniform(17, DIGIT_COUNT, lane_count)).astype(np.int64)
    builder = CircuitBuilder()
    block = builder.add_block(lane_count)
    present, *digits = block.add_variables(1 + DIGIT_COUNT)
    block.require_zero(present * (present - 1))
    terms = []
    for position, digit in enumerate(digits):
        block.require_zero(digit * (digit - present))
        weights = np.minimum(1 << position, remainders)
        remainders -= weights
        terms.append(weights * digit)
    builder.add_output(sum(terms[1:], terms[0]), offset=0)
    builder.add_output(present, offset=lane_count)
    circuit = builder.build()
    witness = circuit.create_witness()
    witness[present] = generator.integers(0, 2, lane_count)
    for digit in digits:
        witness[digit] = witness[present] * generator.integers(0, 2, lane_count)
    return circuit, witness


def measure_proof(circuit: Circuit, witness: Witness) -> tuple[float, float]:
    """Return the milliseconds of CPU time to prove and to verify."""
    challenge_seed = os.urandom(32)
    started_at = time.process_time()
    prover = Prover(circuit, witness, os.urandom(32))
    proof = prover.prove(challenge_seed)
    proved_at = time.process_time()
    fingerprint = circuit.create_challenge(challenge_seed).compute_fingerprint(prover.output)
    if not verify_proof(circuit, prover.commitment, challenge_seed, fingerprint, proof):
        raise RuntimeError(f"a valid proof with {circuit.parameters} was rejected")
    return 1000 * (proved_at - started_at), 1000 * (time.process_time() - proved_at)


def print_measurement(lane_count: int, circuit: Circuit, witness: Witness, repeat_count: int) -> None:
    samples = [measure_proof(circuit, witness) for _ in range(repeat_count)]
    prove_ms, verify_ms = map(statistics.median, zip(*samples, strict=True))
    parameters = circuit.parameters
    cost_ms = prove_ms + COPY_COUNT * (verify_ms + MILLISECONDS_PER_BYTE * parameters.proof_size)
    print(
        f"| {lane_count} | {parameters.row_length} | {parameters.row_count} | {parameters.column_count}"
        f" | {parameters.query_count} | {parameters.grinding_bits} | {parameters.soundness_bits:.1f}"
        f" | {prove_ms:.2f} | {verify_ms:.2f} | {parameters.proof_size / 1000:.1f} | {cost_ms:.1f}"
        f" | {parameters.estimate_cost() / 1e6:.1f} |"
    )


def sweep_parameters(lane_count: int, repeat_count: int) -> None:
    block_shapes = ((lane_count, DIGIT_COUNT + 2), (BLINDING_LENGTH, 1))
    for arguments in itertools.product((512, 1024, 2048), (5, 6, 7), (96, 112, 128, 144)):
        if parameters := find_parameters(block_shapes, *arguments):
            circuit, witness = build_statement(lane_count)
            circuit.parameters = parameters
            print_measurement(lane_count, circuit, witness, repeat_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lane_counts", nargs="*", type=int, default=[5, 200, 2000, 20000])
    parser.add_argument("--sweep", action="store_true", help="vary row length, tree depth and query count")
    parser.add_argument("--repeat-count", type=int, default=51)
    arguments = parser.parse_args()
    print("| Lanes | Row length | Rows | Columns | Queries | Grinding | Bits ", end="")
    print("| Prove ms | Verify ms | KB | Cost ms | Model ms |\n" + "|---" * 12 + "|")
    for lane_count in arguments.lane_counts:
        if arguments.sweep:
            sweep_parameters(lane_count, arguments.repeat_count)
        else:
            print_measurement(lane_count, *build_statement(lane_count), arguments.repeat_count)


if __name__ == "__main__":
    main()
