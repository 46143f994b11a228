"""Print the figures of journal/snapshots.md.

Usage: python -m tests.protocol.closing.measure MEMBERS SESSIONS PAUSED_SHARE CLOSES
"""

import sys
from collections import Counter
from operator import methodcaller

import numpy as np

from peermean.testing.simulator import SimulationTimeoutError
from tests.protocol.closing.network import ClosingNetwork

INPUT_COUNT = 4


def measure_close(network, session_count, paused_share, sent_bytes):
    """Return the virtual seconds from the close to the last shard's certificate, or infinity for a stall."""
    simulation = network.simulation
    session_ids = [network.open_session() for _ in range(session_count)]
    simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))
    network.wait_for_results(
        [network.submit_input(member, key) for member in range(INPUT_COUNT) for key in session_ids]
    )
    paused = simulation.random.sample(network.members, round(paused_share * len(network.members)))
    for member in paused:
        simulation.pause(member)

    def count_bytes(source, destination, data):
        sent_bytes[type(network.get_engine(0).decode_frame(data)).__name__] += len(data)

    simulation.frame_listeners.append(count_bytes)
    started_at_seconds = simulation.now_seconds
    network.close_sessions(*session_ids)
    try:
        for session_id in session_ids:
            network.wait_for_certificates(session_id)
        seconds = simulation.now_seconds - started_at_seconds
    except SimulationTimeoutError:
        seconds = np.inf
        print(
            "stalled; paused indexes:",
            [shard.count_share_indexes(paused) for shard in network.assignment.shards],
        )
    simulation.frame_listeners.remove(count_bytes)
    for member in paused:
        simulation.resume(member)
    for session_id in session_ids:
        network.run_on_engines(methodcaller("finish_session", session_id))
    simulation.run_for(10)  # The measured round trips return to their minimum.
    return seconds


def main():
    member_count, session_count, close_count = (int(sys.argv[index]) for index in (1, 2, 4))
    network, sent_bytes = ClosingNetwork(member_count), Counter()
    seconds = [
        measure_close(network, session_count, float(sys.argv[3]), sent_bytes) for _ in range(close_count)
    ]
    print("ms (median, 90%, maximum):", (1000 * np.quantile(seconds, [0.5, 0.9, 1], method="higher")).round())
    divisor = 1000 * close_count * len(network.shard_indexes)
    print("KB per shard:", {name: round(count / divisor) for name, count in sent_bytes.most_common(5)})


if __name__ == "__main__":
    main()
