"""Measure one member's work on the vector of a batch: `python -m benchmarks.batch_vector [KIND ...]`.

Each session has its own catalog and data. Times are medians, in milliseconds of CPU for the whole batch.
"""

import argparse
import json
import os
import statistics
import time
import tracemalloc
from collections import defaultdict
from contextlib import contextmanager
from dataclasses import dataclass

import numpy as np

from peermean.crypto.range_proof import Prover, verify_proof
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.node.runtime.memory import configure_allocator
from peermean.statistics.plan import Plan
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.statistics.submission import Submission
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic

MEMBER_COUNT = 1000
SIMULATED_MEMBER_COUNT = 8
KINDS = ("history", "first", "exact")


@dataclass(frozen=True)
class Session:
    spec: SessionSpec
    history: bytes
    submission: Submission


def create_session(kind: str, lane_count: int, seed: int) -> Session:
    market = generate_market(SIMULATED_MEMBER_COUNT, lane_count, seed, dense=True)
    mode = "exact" if kind == "exact" else "protected"
    spec = decode_spec(json.dumps(market.get_spec_document(f"topic {seed}", "1", mode=mode)))
    submissions = [market.get_submission(member) for member in range(SIMULATED_MEMBER_COUNT)]
    topic = Topic(MEMBER_COUNT)
    if kind == "history":
        topic.run_session(spec, submissions)
    history = topic.history
    submission = generate_market(MEMBER_COUNT, lane_count, seed).get_submission(seed)
    return Session(spec, history, submission)


def run_batch(sessions: list[Session], durations: dict[str, list[float]]) -> BatchCircuit:
    @contextmanager
    def measure_step(name):
        started_at = time.process_time()
        yield
        durations[name].append(1000 * (time.process_time() - started_at))

    seed = os.urandom(32)
    with measure_step("Layouts"):
        plans = [
            Plan(session.spec, MEMBER_COUNT, 5, session.history, Topic.persistent_noise)
            for session in sessions
        ]
        layouts = [plan.layout for plan in plans]
    with measure_step("Compile"):
        batch = BatchCircuit([layout.circuit for layout in layouts])
        _ = batch.circuit.constraint_system
    with measure_step("Witness"):
        witness = batch.merged_circuit.merge_witnesses(
            [
                layout.build_witness(session.submission, seed, seed)
                for layout, session in zip(layouts, sessions, strict=True)
            ]
        )
    with measure_step("Prove"):
        prover = Prover(batch.circuit, witness, seed)
        del witness
        proof = prover.prove(seed)
    fingerprint = batch.circuit.create_challenge(seed).compute_fingerprint(prover.output)
    with measure_step("Verify"):
        if not verify_proof(batch.circuit, prover.commitment, seed, fingerprint, proof):
            raise RuntimeError(f"a valid proof with {batch.circuit.parameters} was rejected")
    return batch


def print_measurement(kind: str, sessions: list[Session], repeat_count: int) -> None:
    durations: dict[str, list[float]] = defaultdict(list)
    for _ in range(repeat_count):
        run_batch(sessions, durations)
    tracemalloc.start()
    batch = run_batch(sessions, defaultdict(list))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    parameters = batch.circuit.parameters
    timings = ", ".join(f"{name} {statistics.median(values):.1f}" for name, values in durations.items())
    print(
        f"{kind}: {timings} ms; {batch.circuit.output_length} elements;"
        f" proof {parameters.proof_size / 1000:.0f} KB,"
        f" {parameters.soundness_bits:.1f} bits, {tuple(parameters)}; peak {peak_bytes / 1e6:.1f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=KINDS, help=f"any of {KINDS}")
    parser.add_argument("--sessions", type=int, default=40)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--uneven", action="store_true", help="vary the lane counts from 50%% to 150%%")
    parser.add_argument("--repeat-count", type=int, default=11)
    arguments = parser.parse_args()
    configure_allocator()
    spread = 0.5 * arguments.uneven
    lane_counts = arguments.lanes * np.linspace(1 - spread, 1 + spread, arguments.sessions)
    for kind in arguments.kinds:
        sessions = [create_session(kind, round(count), seed) for seed, count in enumerate(lane_counts)]
        print_measurement(kind, sessions, arguments.repeat_count)


if __name__ == "__main__":
    main()
