"""Measure the contribution and the opening alone, per member, on the tests' in-memory network.

    python -m benchmarks.dealing [--lanes 2000 80000] [--profile]

Nobody deals a lane mask, as is the case for 98% of 1,000 members. TLS and the disk are not included, and the
members share one cache of signature verdicts. The range proofs' time is reported separately.
"""

import argparse
import cProfile
import pstats
import time
from collections.abc import Callable
from typing import Any

from peermean.crypto.range_proof import Prover
from peermean.protocol.dealing import entries
from peermean.protocol.manifest import model
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.phases.contribution.dealer import Dealer
from tests.protocol.contribution_harness import Network

MEMBER_COUNT = 16
proof_seconds: list[float] = []


def time_calls(owner: object, name: str) -> None:
    """Add the duration of each call of the attribute `name` to `proof_seconds`."""
    function: Callable[..., Any] = getattr(owner, name)

    def call_timed(*arguments: object) -> object:
        started_at = time.process_time()
        result = function(*arguments)
        proof_seconds.append(time.process_time() - started_at)
        return result

    setattr(owner, name, call_timed)


def measure_dealing(lane_count: int) -> str:
    network = Network(MEMBER_COUNT, lane_count)
    network.duplicate_probability = 0
    proof_seconds.clear()
    started_at = time.process_time()
    network.run_contribution()
    manifest = model.build_manifest(network.roster, network.get_entries().values(), ())
    for member in network.members:
        for step in (member.opening, member.audit):
            step.start(manifest, MixingGraph(network.roster, manifest.entry_mask))
    network.run_ticks()
    elapsed_seconds = time.process_time() - started_at - sum(proof_seconds)
    if not network.sent_bytes["ClaimCertificate"]:
        raise RuntimeError("no cluster sum was attested")
    proof_bytes = network.sent_bytes["EntryRequest"]
    stored_bytes = sum(len(value) for member in network.members for value in member.storage.values())
    totals = {
        "ms without proofs": 1000 * elapsed_seconds,
        "ms of proofs": 1000 * sum(proof_seconds),
        "KB sent without entry requests": (network.sent_bytes.total() - proof_bytes) / 1000,
        "KB of entry requests": proof_bytes / 1000,
        "KB stored": stored_bytes / 1000,
        "messages": len(network.sent_messages),
    }
    figures = ", ".join(f"{total / MEMBER_COUNT:.1f} {unit}" for unit, total in totals.items())
    return f"{network.layout.length} elements: {figures}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--lanes", type=int, nargs="+", default=[2000, 80_000])
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    model.LANE_MASK_NEIGHBORHOOD_COUNT = 0
    for owner, name in ((Dealer, "create_prover"), (Prover, "prove"), (entries, "verify_proof")):
        time_calls(owner, name)
    measure_dealing(20)
    profiler = cProfile.Profile()
    for lane_count in options.lanes:
        print(
            profiler.runcall(measure_dealing, lane_count) if options.profile else measure_dealing(lane_count)
        )
    if options.profile:
        pstats.Stats(profiler).sort_stats("tottime").print_stats(25)


if __name__ == "__main__":
    main()
