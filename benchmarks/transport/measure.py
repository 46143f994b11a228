"""CPU per frame and per handshake, and memory per link, of the transport and its alternatives.

    python -m benchmarks.transport.measure

Both ends run in one process on loopback, so CPU times cover sender and receiver, kernel included.
Each measurement runs in a fresh process, and the variants alternate.
"""

import asyncio
import multiprocessing
import random
import time
from collections import defaultdict

import psutil
import uvloop

from benchmarks.alternatives.tls_streams import LoopTlsTransport, SslSocketTransport
from peermean.membership.identity import Identity
from peermean.network.limits import reserve_descriptors
from peermean.network.transport import Transport

VARIANTS = {
    "product": (Transport, uvloop.run),
    "product on asyncio": (Transport, asyncio.run),
    "uvloop TLS": (LoopTlsTransport, uvloop.run),
    "SSLSocket": (SslSocketTransport, uvloop.run),
}
WORKLOADS = [(200, 1), (4096, 1), (65_536, 1), (200, 16), (4096, 16)]
"""Frame size, and frames per write."""
SPOKE_COUNT = 200
ROUND_COUNT = 1500
REPEAT_COUNT = 5


class Star:
    """A hub, and spokes that dial it."""

    def __init__(self, transport_class):
        self.transport_class = transport_class
        self.transports = []
        self.members = []
        self.expected_frame = b""
        self.remaining_count = 0
        self.completion = None

    async def start(self):
        for index in range(SPOKE_COUNT + 1):
            identity = Identity.generate(f"{'spoke' if index else 'target'}-{index}")
            transport = self.transport_class(identity, "127.0.0.1:0", self.receive_frame, lambda _: None)
            if self.transports and isinstance(transport, Transport):  # As the links of one node do.
                transport._environment.tls_buffers = self.transports[0]._environment.tls_buffers
            await transport.start()
            self.transports.append(transport)
            self.members.append(identity.describe_member(f"127.0.0.1:{transport.listen_port}"))

    async def connect(self):
        hub = self.transports[0]
        hub.set_members(self.members, [])
        for transport in self.transports[1:]:
            transport.set_members(self.members[:1], [self.members[0].name])
        while not all(hub.is_connected(member.name) for member in self.members[1:]):
            await asyncio.sleep(0.01)

    def receive_frame(self, _, frame):
        assert frame == self.expected_frame
        self.remaining_count -= 1
        if not self.remaining_count:
            self.completion.set_result(None)

    async def send_round(self, names, frames_per_write):
        self.remaining_count = len(names) * frames_per_write
        self.completion = asyncio.get_running_loop().create_future()
        for name in names:
            self.transports[0].send_frames(name, [self.expected_frame] * frames_per_write)
        await self.completion


async def measure_transport(transport_class):
    reserve_descriptors(4 * SPOKE_COUNT)
    star, process, results = Star(transport_class), psutil.Process(), {}
    await star.start()
    initial_bytes, start_seconds = process.memory_info().rss, time.process_time()
    await star.connect()
    results["handshake, ms"] = (time.process_time() - start_seconds) / SPOKE_COUNT * 1e3
    names = [member.name for member in star.members[1:]]
    for size in (200, 131_072):
        star.expected_frame = bytes(size)
        for name in names:
            await star.send_round([name], 1)
        growth_bytes = process.memory_info().rss - initial_bytes
        results[f"KiB per link end after {size} B"] = growth_bytes / (2 * SPOKE_COUNT) / 1024
    for size, frames_per_write in WORKLOADS:
        star.expected_frame = random.randbytes(size)
        start_seconds = time.process_time()
        for _ in range(ROUND_COUNT):
            await star.send_round(names[:8], frames_per_write)
        frame_count = ROUND_COUNT * 8 * frames_per_write
        results[f"{frames_per_write} x {size} B, us per frame"] = (
            (time.process_time() - start_seconds) / frame_count * 1e6
        )
    return results


def run_variant(name):
    transport_class, run_loop = VARIANTS[name]
    return run_loop(measure_transport(transport_class))


def main():
    samples = defaultdict(lambda: defaultdict(list))
    for _ in range(REPEAT_COUNT):
        for name in VARIANTS:
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                for metric, value in pool.apply(run_variant, (name,)).items():
                    samples[metric][name].append(value)
    print(f"| Median (range) | {' | '.join(VARIANTS)} |\n|{'---|' * (len(VARIANTS) + 1)}")
    for metric, values_by_variant in samples.items():
        rows = map(sorted, values_by_variant.values())
        cells = [f"{row[len(row) // 2]:.1f} ({row[0]:.1f} to {row[-1]:.1f})" for row in rows]
        print(f"| {metric} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
