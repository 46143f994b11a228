"""The CPU time and the latency of one hop between real nodes, without and with a commit.

    taskset -c 0-3 python -m benchmarks.transport.hop_cost [--nodes 16] [--tokens 16]

Each node passes tokens to its neighbors in turn. The CPU time is that of all threads, with the system time.
"""

import argparse
import asyncio
import itertools
import os
import signal
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.node.runtime.engine_selection import ENGINE_VARIABLE
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.engine.engine import Engine

CASES = ((100, False), (100, True), (16_000, True), (400_000, False), (400_000, True))
"""The size of a token, and whether each node stores it before it passes it on."""
CASE_SECONDS = 3.0
_HOP_COUNT_METRIC = 'peermean_engine_events_total{event="hops"}'


class Token(BaseFrame, tag=999, frozen=True):
    expires_at: float
    is_stored: bool
    data: bytes


class TokenRelay(Component):
    def start(self) -> None:
        self._neighbors, self._cases = itertools.cycle(self.services.neighbors), itertools.cycle(CASES)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, self._start_next_case)

    def get_frame_handlers(self) -> FrameHandlers:
        return {Token: self._handle_token}

    def _start_next_case(self) -> None:
        size, is_stored = next(self._cases)
        self._send_token(Token(time.time() + CASE_SECONDS, is_stored, bytes(size)))

    def _handle_token(self, peer: int, token: Token) -> None:
        self.services.counters["hops"] += 1
        if token.is_stored:
            self.services.host.write(f"entry/offsets/record/{peer}", token.data)
            self.services.host.call_when_durable(partial(self._send_token, token))
        else:
            self._send_token(token)

    def _send_token(self, token: Token) -> None:
        if time.time() < token.expires_at:
            self.services.send_frame(next(self._neighbors), token)


class TokenEngine(Engine):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.add_components(TokenRelay(self.services))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--tokens", type=int, default=16)
    parser.add_argument("--first-port", type=int)
    parser.add_argument("--directory", type=Path, help="parent of the nodes' temporary directory")
    options = parser.parse_args()
    os.environ[ENGINE_VARIABLE] = "benchmarks.transport.hop_cost:TokenEngine"
    os.environ["PYTHONPATH"] = os.pathsep.join([os.getcwd(), *filter(None, [os.environ.get("PYTHONPATH")])])
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = create_cluster(Path(directory), create_plan(options.nodes, first_port=options.first_port))
        try:
            cluster.start()
            clients = [node.create_client() for node in cluster.nodes]
            processes = [psutil.Process(node.get_running_pid()) for node in cluster.nodes]
            previous_count = 0.0
            for size, is_stored in CASES:
                start_cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
                for node in cluster.nodes[: options.tokens]:
                    node.send_signal(signal.SIGUSR2)
                time.sleep(CASE_SECONDS + 0.1)
                cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes) - start_cpu_seconds
                count = sum(client.get_metrics().get(_HOP_COUNT_METRIC, 0) for client in clients)
                hop_count, previous_count = count - previous_count, count
                print(
                    f"{size:7} bytes{', stored' * is_stored:8}: "
                    f"{1e6 * cpu_seconds / hop_count:5.0f} µs of CPU, "
                    f"{1e3 * CASE_SECONDS * options.tokens / hop_count:5.2f} ms per hop"
                )
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
