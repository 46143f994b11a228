"""The acknowledgements of a simulated burst, with and without a model of the transport's upload scheduler.

    python -m benchmarks.alternatives.upload_order [--members 64] [--seed 1] [--concurrent-frames 4]

Times are virtual and arithmetic is free, so a busy machine changes no figure (journal/upload-scheduler.md).
"""

import argparse
import json
from collections import deque
from unittest.mock import patch

import numpy as np

from peermean.protocol.core.host import BackgroundFrame
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources, Uplink
from peermean.testing.simulator import Simulation

MIN_SCHEDULED_SIZE = 4096


def create_uplink_class(max_frame_count: int) -> type[Uplink]:
    class ScheduledUplink(Uplink):
        """Starts `max_frame_count` large background frames at a time, oldest first."""

        def __init__(self, call_later, bits_per_second, on_sent) -> None:
            super().__init__(call_later, bits_per_second, self._finish_frame)
            self._deliver_frame = on_sent
            self._waiting: deque[tuple[int, bytes]] = deque()
            self._started_count = 0

        def send_frame(self, destination: int, frame: bytes) -> None:
            if type(frame) is BackgroundFrame:
                self._waiting.append((destination, frame))
                self._start_frames()
            else:
                super().send_frame(destination, frame)

        def _finish_frame(self, destination: int, frame: bytes) -> None:
            self._deliver_frame(destination, frame)
            if type(frame) is BackgroundFrame and len(frame) >= MIN_SCHEDULED_SIZE:
                self._started_count -= 1
                self._call_later(0, self._start_frames)

        def _start_frames(self) -> None:
            frames, self._waiting, blocked = self._waiting, deque(), set()
            for destination, frame in frames:
                is_large = len(frame) >= MIN_SCHEDULED_SIZE
                if destination in blocked or (is_large and self._started_count >= max_frame_count):
                    blocked.add(destination)
                    self._waiting.append((destination, frame))
                else:
                    self._started_count += is_large
                    super().send_frame(destination, frame)

    return ScheduledUplink


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=64)
    parser.add_argument("--sessions", type=int, default=31)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--concurrent-frames", type=int, default=4, help="0 for no scheduler")
    options = parser.parse_args()
    uplink_class = create_uplink_class(options.concurrent_frames) if options.concurrent_frames else Uplink
    with patch("peermean.testing.simulator.Uplink", uplink_class):
        resources = Resources(uplink_bits_per_second=20e6)
        simulation = Simulation(options.members, options.seed, max_delay_seconds=0.05, resources=resources)
    markets = [
        generate_market(options.members, 2000, options.seed * 100 + index)
        for index in range(options.sessions)
    ]
    for member in simulation.random.sample(range(1, options.members), options.members // 20):
        simulation.pause(member)
    session_ids = [
        simulation.announce(decode_spec(json.dumps(market.get_spec_document(f"topic-{index}", "1"))))
        for index, market in enumerate(markets)
    ]
    members = simulation.list_live_members()
    simulation.run_until(lambda: all(simulation.get_status(member, session_ids[-1]) for member in members))
    started_at_seconds, start_bytes = (
        simulation.now_seconds,
        sum(node.sent_bytes for node in simulation.nodes),
    )
    calls = {
        member: [
            simulation.start_submission(member, session_id, market.get_submission(member))
            for session_id, market in zip(session_ids, markets, strict=True)
        ]
        for member in members
    }
    seconds = []
    while calls:
        simulation.run_for(0.1)
        for member in [member for member, items in calls.items() if all(call.has_ended for call in items)]:
            simulation.wait_for_acknowledgement(*calls.pop(member))
            seconds.append(simulation.now_seconds - started_at_seconds)
    counters = [node.engine.counters for node in simulation.nodes]
    report = {
        "acknowledged_p50_p90_max": np.percentile(seconds, [50, 90, 100]).round(1).tolist(),
        "megabytes": round(
            (sum(node.sent_bytes for node in simulation.nodes) - start_bytes) / len(members) / 1e6, 1
        ),
    } | {
        name: sum(item[name] for item in counters)
        for name in ("entry_failed_issuers", "entry_verifier_timeouts", "encrypted_bytes_Certify")
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
