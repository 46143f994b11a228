"""Measure the dealing alone, in the simulator with shared processors.

    python -m benchmarks.dealing [--members 128] [--sessions 16] [--seeds 3]

Times are virtual seconds from the first mask offer. Each job costs its measured processor time, and each byte
30 ns. Members are paused at the rate of `benchmarks.burst`, and the cheaters are new to their neighbors.
`lost` classifies the live honest members that are not counted by their last round. For a regional outage:

    python -m benchmarks.dealing --members 400 --sessions 1 --lanes 5 --cost-factor 6 --outage 0.25 --skew 1
"""

import argparse
import json
from collections import Counter
from functools import partial
from itertools import cycle

import msgspec
import numpy as np

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.core.frames import decode_frame
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.phases.contribution.messages import (
    Dealing,
    EntryCertified,
    GuestMessage,
    MaskChallenge,
    MaskOffer,
)
from peermean.testing.cheaters import get_engine_class
from peermean.testing.placement import place_cheaters
from peermean.testing.resources import CostModel, Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEAN_PAUSE_SECONDS = 17.5
LEAD_SECONDS = 7.0
ROUNDS = (MaskChallenge, Dealing, EntryRequest, EntryCertified)
_decoder = msgspec.msgpack.Decoder(
    MaskOffer | MaskChallenge | Dealing | EntryRequest | EntryCertified | GuestMessage | Proposal
)


def create_late_engine(delay_seconds: float) -> type[Engine]:
    """Return an engine that starts to deal `delay_seconds` late."""

    class LateInstance(Instance):
        def contribute(self, submissions) -> None:
            self.context.call_later(delay_seconds, partial(super().contribute, submissions))

    return type("LateEngine", (Engine,), {"instance_class": LateInstance})


class DealingTrace:
    """Follows the frames up to the first proposal of a manifest with entries."""

    def __init__(self, simulation: Simulation) -> None:
        self.simulation = simulation
        self.start_totals: np.ndarray | None = None
        self.entry_seconds: dict[tuple[bytes, int], float] = {}
        self.last_rounds: dict[tuple[bytes, int, bool], str] = {}
        """By instance, member, and whether it dealt as a guest."""
        self.manifest = None
        simulation.frame_listeners.append(self.record_frame)

    def read_totals(self) -> np.ndarray:
        """Return the time, and the mean processor seconds and sent bytes of a member."""
        totals = [(node.processor_seconds, node.sent_bytes) for node in self.simulation.nodes]
        return np.array([self.simulation.now_seconds, *np.mean(totals, axis=0)])

    def record_frame(self, source: int, _destination: int, data: bytes) -> None:
        try:
            message = _decoder.decode(getattr(frame := decode_frame(data), "body", b""))
            if is_guest := isinstance(message, GuestMessage):
                message = _decoder.decode(message.body)
        except msgspec.DecodeError:
            return
        if self.start_totals is None:
            self.start_totals = self.read_totals()
        if isinstance(message, ROUNDS):
            self.last_rounds[frame.instance_id, source, is_guest] = type(message).__name__
        if isinstance(message, EntryCertified):
            elapsed_seconds = self.simulation.now_seconds - self.start_totals[0]
            self.entry_seconds.setdefault((frame.instance_id, source), elapsed_seconds)
        elif isinstance(message, Proposal) and self.manifest is None:
            manifest = decode_manifest(self.simulation.roster, message.value)
            self.manifest = manifest if manifest.entry_count else None

    def classify_loss(self, member: int) -> str:
        instance_id = self.manifest.columns.instance_id
        own, guest = (self.last_rounds.get((instance_id, member, is_guest)) for is_guest in (False, True))
        return f"own: {own}, guest: {guest}" + ", pruned" * bool(self.manifest.pruned_mask[member])


def measure_dealing(options: argparse.Namespace, seed: int) -> dict[str, object]:
    costs = CostModel(options.cost_factor, frame_seconds=60e-6, byte_seconds=15e-9)
    resources = Resources(costs, 32, 8, uplink_bits_per_second=options.uplink)
    neighbors = Simulation(options.members, seed).roster.neighbors
    positions = [index for index in place_cheaters(neighbors, None, seed) if index][
        : round(options.cheater_share * options.members)
    ]
    cheaters = dict(zip(positions, cycle(map(get_engine_class, options.cheaters)), strict=False))
    delays = np.random.default_rng(seed).uniform(0, options.skew, options.members).tolist()
    engines = dict(enumerate(map(create_late_engine, delays))) | cheaters
    simulation = Simulation(options.members, seed, cheaters=engines, resources=resources)
    sessions = [
        FreightSession(simulation, number, options.lanes, mode="protected", **options.session_fields)
        for number in range(options.sessions)
    ]
    honest_members = [index for index in range(1, options.members) if index not in cheaters]
    for member in simulation.random.sample(honest_members, round(options.absent * options.members)):
        simulation.pause(member)
        simulation.call_later(
            simulation.random.uniform(0, 2 * options.pause), partial(simulation.resume, member)
        )
    for member in honest_members:
        simulation.nodes[member].max_commit_seconds = 0.02
        pause_seconds = simulation.random.expovariate(0.05 / MEAN_PAUSE_SECONDS)
        simulation.call_later(pause_seconds, partial(simulation.pause, member))
    simulation.run_for(LEAD_SECONDS)
    trace = DealingTrace(simulation)
    honest_members = [member for member in honest_members if not simulation.nodes[member].is_paused]
    for session in sessions:
        session.close()
    for member in range(round((1 - options.outage) * options.members), options.members):
        simulation.call_later(options.outage_after, partial(simulation.crash, member))
    while trace.manifest is None:
        if simulation.now_seconds > 120:
            return {"seed": seed, "manifest_seconds": None}
        simulation.run_for(0.01)
    elapsed_seconds, processor_seconds, sent_bytes = trace.read_totals() - trace.start_totals
    live_members = sorted(set(honest_members).intersection(simulation.list_live_members()))
    keys = [(trace.manifest.columns.instance_id, member) for member in live_members]
    entry_seconds = [trace.entry_seconds[key] for key in keys if key in trace.entry_seconds]
    lost_members = [member for member in live_members if not trace.manifest.input_mask[member]]
    is_live = np.isin(range(options.members), live_members) & trace.manifest.entry_mask
    is_live_link = is_live[:, np.newaxis] & is_live[simulation.roster.neighbor_array]
    return {
        "seed": seed,
        "entry_seconds_p50_p95_max": np.percentile(entry_seconds, [50, 95, 100]).round(2).tolist(),
        "manifest_seconds": round(elapsed_seconds, 2),
        "live_counted_share": round(trace.manifest.input_mask[live_members].mean(), 4),
        "lost": Counter(map(trace.classify_loss, lost_members)),
        "guests": len(trace.manifest.guests),
        "used_mask_share": round(trace.manifest.used_masks[:, :8][is_live_link].mean(), 3),
        "cpu_milliseconds": round(1000 * processor_seconds),
        "megabytes_sent": round(sent_bytes / 1e6, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--members", type=int, default=128)
    add("--sessions", type=int, default=16, help="protected sessions without history")
    add("--lanes", type=int, default=2000)
    add("--session-fields", type=json.loads, default={})
    add(
        "--absent", type=float, default=0.04, help="share that is paused before the first of the other pauses"
    )
    add("--cheater-share", type=float, default=0.02)
    add("--cheaters", nargs="*", default=["slow", "false-load", "false-reports"])
    add("--pause", type=float, default=MEAN_PAUSE_SECONDS, help="mean seconds until those resume")
    add("--outage", type=float, default=0.0, help="share that stops for good after the close")
    add("--outage-after", type=float, default=0.8, help="seconds")
    add("--skew", type=float, default=0.0, help="honest members start to deal up to this many seconds late")
    add("--cost-factor", type=float, default=1.0, help="multiplies the processor time of each job")
    add("--uplink", type=float, help="bits per second")
    add("--seeds", type=int, default=3)
    options = parser.parse_args()
    for seed in range(options.seeds):
        print(json.dumps(measure_dealing(options, seed)), flush=True)


if __name__ == "__main__":
    main()
