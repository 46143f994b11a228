"""How long small frames take while members upload shares over emulated office links.

    python -m benchmarks.transport.control_delay [--uplink-mbit 20] [--round-trip-ms 60] [--share-kb 230]

Each sender queues `--sharings` frames for every other member at once, and meanwhile sends small frames to
random members. The senders repeat that `--rounds` times, after a pause that resets TCP's congestion windows.
It needs only the transport, so it also runs on a busy machine, and with an earlier release.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import signal
import socket
import struct
import threading
import time
from contextlib import suppress

import numpy as np
import uvloop

from benchmarks.links.network import EmulatedNetwork, Uplink, enter_namespace, get_address, join_namespace
from peermean.membership.identity import Identity
from peermean.network import framing
from peermean.network.transport import Transport

PORT = 7000
START_SECONDS = 2.5
CONTROL_INTERVAL_SECONDS = 0.05
CONTROL = 255
_STAMP = struct.Struct("Bd")
"""The number of the sharing, or `CONTROL`, and the monotonic time at which the frame was queued."""


async def run_member(options, index, identities, barrier, results) -> None:
    arrivals, is_sender = [], index < options.senders
    peers = [identity.name for identity in identities if identity is not identities[index]]
    live_peers = [name for name in peers if int(name[1:]) < options.members - options.paused]

    def record_frame(_: str, frame: bytes) -> None:
        number, sent_at = _STAMP.unpack_from(frame)
        arrivals.append((number, time.monotonic() - sent_at))

    async def send_control_frames() -> None:
        while True:
            await asyncio.sleep(random.expovariate(1 / CONTROL_INTERVAL_SECONDS))
            transport.send_frames(random.choice(live_peers), [_STAMP.pack(CONTROL, time.monotonic())])

    transport = Transport(identities[index], f"0.0.0.0:{PORT}", record_frame, lambda _: None)
    members = [
        item.describe_member(f"{get_address(number)}:{PORT}") for number, item in enumerate(identities)
    ]
    transport.set_members(members, peers if is_sender else ())
    await transport.start()
    await asyncio.sleep(START_SECONDS)
    if index >= options.members - options.paused:
        os.kill(os.getpid(), signal.SIGSTOP)
    wrap_share = getattr(framing, "BackgroundPayload", tuple)
    body, expected_count = bytes(1000 * options.share_kb), options.sharings * (options.senders - is_sender)
    for _ in range(options.rounds):
        await asyncio.sleep(1)
        arrivals.clear()
        await asyncio.to_thread(barrier.wait)
        cpu_seconds = time.process_time()
        control_task = asyncio.create_task(send_control_frames() if is_sender else asyncio.sleep(0))
        for number in range(options.sharings * is_sender):
            for name in random.sample(peers, len(peers)):
                transport.send_frames(name, [wrap_share((_STAMP.pack(number, time.monotonic()), body))])
        deadline = time.monotonic() + options.timeout
        while sum(item != CONTROL for item, _ in arrivals) < expected_count and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        await asyncio.to_thread(barrier.wait)
        control_task.cancel()
        results.put((arrivals, time.process_time() - cpu_seconds if is_sender else 0))
    await asyncio.to_thread(barrier.wait)
    await transport.close()


def start_member(namespace_path: str, *arguments) -> None:
    join_namespace(namespace_path)
    uvloop.run(run_member(*arguments))


def start_foreign_upload(network: EmulatedNetwork, source: int) -> None:
    """Fill the uplink of `source` with an endless TCP stream, such as the office's backup."""
    with enter_namespace(network.namespace_paths[-1]):
        listener = socket.create_server((get_address(len(network.namespace_paths) - 1), 0))
    with listener, enter_namespace(network.namespace_paths[source]):
        sender, receiver = socket.create_connection(listener.getsockname()), listener.accept()[0]

    def repeat_call(function, argument) -> None:
        with suppress(OSError):
            while True:
                function(argument)

    for call in ((sender.sendall, bytes(2**16)), (receiver.recv, 2**16)):
        threading.Thread(target=repeat_call, args=call, daemon=True).start()


def summarize_round(options, rows, dropped_share: float) -> dict[str, object]:
    arrivals = [arrival for member_arrivals, _ in rows for arrival in member_arrivals]

    def compute_percentiles(number: int, percentiles: list[int]) -> list[float]:
        delays = [seconds for item, seconds in arrivals if item == number] or [0]
        return np.percentile(delays, percentiles).round(2).tolist()

    megabits = 8e-3 * options.share_kb * options.sharings * (options.members - options.paused - 1)
    return {
        "control_p50_p90_p99": compute_percentiles(CONTROL, [50, 90, 99]),
        "first_sharing_p50_p99": compute_percentiles(0, [50, 99]),
        "last_sharing_p50_p99": compute_percentiles(options.sharings - 1, [50, 99]),
        "missing_shares": options.senders * options.sharings * (len(rows) - 1)
        - sum(item != CONTROL for item, _ in arrivals),
        "limit": round(megabits / options.uplink_mbit * 1500 / 1448, 2),
        "dropped_share": round(dropped_share, 4),
        "sender_cpu_ms": round(1000 * sum(seconds for _, seconds in rows) / options.senders),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--members", type=int, default=33)
    add("--senders", type=int, default=4)
    add("--paused", type=int, default=0, help="members that read nothing")
    add("--sharings", type=int, default=2)
    add("--share-kb", type=int, default=230)
    add("--rounds", type=int, default=2)
    add("--timeout", type=float, default=40, help="seconds per round")
    add("--uplink-mbit", type=float, default=20)
    add("--round-trip-ms", type=float, nargs="+", default=[60], help="one value, or a range of two")
    add("--congestion-control", default="cubic")
    add("--foreign-upload", action="store_true", help="another program fills each sender's uplink")
    return parser.parse_args()


def main() -> None:
    options, context = parse_options(), multiprocessing.get_context("fork")
    identities = [Identity.generate(f"m{index}") for index in range(options.members)]
    live_count, generator = options.members - options.paused, random.Random(0)
    barrier, results = context.Barrier(live_count), context.SimpleQueue()
    with EmulatedNetwork(options.members + 1, options.congestion_control) as network:
        round_trip_range = options.round_trip_ms[0], options.round_trip_ms[-1]
        network.set_uplinks(
            [
                Uplink(options.uplink_mbit, generator.uniform(*round_trip_range))
                for _ in network.namespace_paths
            ]
        )
        for index, path in enumerate(network.namespace_paths[:-1]):
            process = context.Process(
                target=start_member, args=(path, options, index, identities, barrier, results)
            )
            process.start()
            network.callback(process.kill)
        for index in range(options.senders * options.foreign_upload):
            start_foreign_upload(network, index)
        previous = np.zeros(2)
        for _ in range(options.rounds):
            rows, counters = [results.get() for _ in range(live_count)], network.read_counters()
            totals = np.array(
                [counters[name][: options.senders].sum() for name in ("dropped_packets", "sent_packets")]
            )
            (dropped_count, sent_count), previous = totals - previous, totals
            print(
                json.dumps(summarize_round(options, rows, dropped_count / (dropped_count + sent_count))),
                flush=True,
            )


if __name__ == "__main__":
    main()
