"""Measure each role of a sharing beside its roofline: `python -m benchmarks.sharing [--proofs]`.

Times are medians of CPU time for a whole batch. A roofline is the time of the step's exchanges, signatures,
stream elements, hashed bytes and field products alone, each at the bulk rate that this run measures.
"""

import argparse
import itertools
import os
import statistics
import time
from typing import NamedTuple

import msgspec
from blake3 import blake3
from nacl.signing import SigningKey

from benchmarks.batch_vector import MEMBER_COUNT, create_session
from peermean.crypto import signatures
from peermean.crypto.field import encode_vector, expand_seed
from peermean.crypto.fingerprint import Challenge
from peermean.crypto.range_proof import Prover, verify_proof
from peermean.crypto.sharing.commitment import Role, SharingContext
from peermean.crypto.sharing.entry import deal_mask
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.holder import accept_share, derive_holder_seeds
from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.opening import ShareDecoder, sum_shares
from peermean.crypto.sharing.receipts import compute_receipt_subject, create_receipt, extract_tag
from peermean.crypto.sharing.verifier import Evidence, verify_sharing
from peermean.node.runtime.memory import configure_allocator
from peermean.statistics.plan import Plan
from peermean.testing.topic import Topic

SEED = os.urandom(32)
CASES = (("history", 2000, 1), ("first", 2000, 1), ("first", 10_500, 1), ("history", 2000, 40))
"""The kind of session, its number of lanes and the number of sessions."""
ABSENT_COUNT = 3
SUMMED_SHARE_COUNT = 333


def measure_milliseconds(function, repeat_count=15):
    durations = []
    for _ in range(repeat_count):
        started_at = time.thread_time()
        function()
        durations.append(1000 * (time.thread_time() - started_at))
    return statistics.median(durations)


class Operations(NamedTuple):
    """Counts of elementary operations, or the milliseconds of one of each."""

    exchanges: float = 0
    signature_checks: float = 0
    stream_elements: float = 0
    hashed_bytes: float = 0
    products: float = 0


def measure_unit_costs():
    key, signer, length = ExchangeKey(SEED), SigningKey(SEED), 2**16
    signed, vector, challenge = signer.sign(SEED), expand_seed(SEED, length), Challenge(SEED, length)
    data = vector.tobytes()
    peer_keys = itertools.cycle((key.public_key, ExchangeKey(data[:32]).public_key))  # A repeat is cached.
    return Operations(
        measure_milliseconds(lambda: key.compute_shared_secret(next(peer_keys))),
        measure_milliseconds(lambda: signer.verify_key.verify(signed)),
        measure_milliseconds(lambda: expand_seed(SEED, length)) / length,
        measure_milliseconds(lambda: blake3(data).digest()) / len(data),
        measure_milliseconds(lambda: challenge.compute_fingerprint(vector)) / (4 * length),
    )


def report_step(name, function, operations, message):
    roofline = sum(count * cost for count, cost in zip(operations, measure_unit_costs(), strict=True))
    size = len(msgspec.msgpack.encode(message))
    print(
        f"  {name:<26}{measure_milliseconds(function):9.3f} ms, roofline {roofline:8.3f} ms {size:>11,} bytes"
    )


def measure_roles(batch):
    keys, mac_keys = [ExchangeKey(os.urandom(32)) for _ in range(64)], dict.fromkeys(range(64), SEED)
    session_ids = tuple(os.urandom(16) for _ in batch.aligned_lengths)
    public_keys = tuple(key.public_key for key in keys)
    context = SharingContext(session_ids, batch.aligned_lengths, b"j", b"i", 1, Role.MASK, 0, public_keys)

    def run_dealer():
        _, dealer = deal_mask(context, batch, range(16), SEED)
        statement = Statement(SEED, (SEED, dealer.digest))
        return dealer, statement, dealer.compute_joint_fingerprints(statement)

    def run_holder(index=63):
        sharing = Sharing(context, dealer.commitment)
        seeds = derive_holder_seeds(sharing, index, keys[index])
        share = accept_share(sharing, index, seeds, dealer.offsets[index], batch, statement, fingerprints)
        return share, create_receipt(
            compute_receipt_subject(sharing, statement, fingerprints, SEED), index, mac_keys
        )

    def run_verifier():
        signatures._valid_signatures.clear()
        verify_sharing(Sharing(context, dealer.commitment), statement, evidence, mac_keys, SEED)

    dealer, statement, fingerprints = run_dealer()
    shares, receipts = zip(*map(run_holder, range(64)), strict=True)
    tags = {index: extract_tag(receipts[index], 0) for index in range(64 - ABSENT_COUNT)}
    evidence = Evidence(fingerprints, tags, {index: dealer.offsets[index] for index in range(len(tags), 64)})
    messages = [(dealer.commitment, dealer.offsets[index], fingerprints) for index in range(64)]
    length = sum(context.column_counts)
    report_step(
        "dealer", run_dealer, Operations(65, 1, 68 * length, 192 * length, 20 * 60 * length), messages
    )
    report_step(
        "holder, with receipt", run_holder, Operations(1, 0, length, 4 * length, 12 * length), messages[63]
    )
    operations = Operations(1, 1, hashed_bytes=4 * ABSENT_COUNT * length)
    report_step("verifier, without proof", run_verifier, operations, (dealer.commitment, evidence))
    if len(session_ids) == 1:
        measure_opening([share[0] for share in shares])


def measure_opening(shares):
    length, encoded = len(shares[0]), list(map(encode_vector, shares))
    operands = [shares[index % 64].copy() for index in range(SUMMED_SHARE_COUNT)]
    operations = Operations(products=SUMMED_SHARE_COUNT * length)
    report_step(
        "holder, sum of 333", lambda: sum_shares(operands[::2], operands[1::2]), operations, encoded[0]
    )

    def decode_shares(received):
        decoder = ShareDecoder(4 * length, 4, SEED)
        for index, data in enumerate(received):
            decoder.add_share(index, data)
        if decoder.vector is None:
            raise RuntimeError("36 correct shares were not decoded")

    correct, mixed = encoded[:36], encoded[1:17] + encoded[16:52]
    report_step("replica", lambda: decode_shares(correct), Operations(products=4 * 56 * length), correct)
    report_step(
        "replica, 16 false shares", lambda: decode_shares(mixed), Operations(products=4 * 72 * length), mixed
    )


def measure_proof(circuits, witnesses):
    batch = BatchCircuit(circuits)

    def create_proof():
        prover = Prover(batch.circuit, batch.merged_circuit.merge_witnesses(witnesses), os.urandom(32))
        return prover, prover.prove(SEED)

    def check_proof():
        if not verify_proof(batch.circuit, prover.commitment, SEED, fingerprint, proof):
            raise RuntimeError("a valid proof was rejected")

    prover, proof = create_proof()
    fingerprint = batch.circuit.create_challenge(SEED).compute_fingerprint(prover.output)
    steps = {
        "merge": lambda: BatchCircuit(circuits),
        "merge and compile": lambda: BatchCircuit(circuits).circuit.constraint_system,
        "prove": create_proof,
        "verify": check_proof,
    }
    durations = ", ".join(f"{name} {measure_milliseconds(step):.2f} ms" for name, step in steps.items())
    print(f"  proof: {len(proof):,} bytes, {durations}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--proofs", action="store_true", help="only the joint proof, for 1, 8 and 40 sessions"
    )
    only_proofs = parser.parse_args().proofs
    configure_allocator()
    for kind, lane_count, count in (
        [("history", 2000, count) for count in (1, 8, 40)] if only_proofs else CASES
    ):
        circuits, witnesses = [], []
        for seed in range(1, count + 1):
            session = create_session(kind, lane_count, seed)
            layout = Plan(session.spec, MEMBER_COUNT, 5, session.history, Topic.persistent_noise).layout
            circuits.append(layout.circuit)
            witnesses.append(layout.build_witness(session.submission, SEED, SEED))
        batch = BatchCircuit(circuits)
        source_length = sum(circuit.output_length for circuit in circuits)
        print(f"{count} x {kind}: {source_length:,} elements, {sum(batch.aligned_lengths):,} aligned")
        measure_proof(circuits, witnesses)
        if not only_proofs:
            measure_roles(batch)


if __name__ == "__main__":
    main()
