"""Prints what roster versions cost in the simulator: `python -m tests.protocol.amendments.measure_costs`."""

import gc
import statistics
import time

from peermean.membership.identity import Identity
from tests.protocol.amendments.support import Network

IDLE_SECONDS = 30
VERSION_COUNT = 10


def count_idle_frames(network):
    """Return the frames per member and second."""
    network.run_for(IDLE_SECONDS)
    frames = []
    network.frame_listeners.append(lambda *arguments: frames.append(arguments))
    network.run_for(IDLE_SECONDS)
    network.frame_listeners.pop()
    return len(frames) / IDLE_SECONDS / len(network.nodes)


def create_changes(is_light, number):
    if is_light:
        return {"added": [Identity.generate(f"light-{number}").describe_light_member()]}
    return {"policy": {"minimum_inputs": 3 + number % 2}}


def measure_versions(is_light, keeps_sessions_open):
    network, durations = Network(), []
    for number in range(VERSION_COUNT):
        if keeps_sessions_open and not (is_light and number):  # Each later one would renew the chain.
            network.announce_session(str(number))
        started_at_seconds = network.now_seconds
        network.wait_for_version(network.amend_roster(**create_changes(is_light, number)).version)
        durations.append(network.now_seconds - started_at_seconds)
    frame_rate = count_idle_frames(network)
    gc.collect()
    started_at_seconds = time.process_time()
    network.restart(0)
    print(
        f"{VERSION_COUNT} versions, {is_light=}, {keeps_sessions_open=}: {frame_rate:.1f} idle frames/s, "
        f"{statistics.median(durations):.2f} s per version, "
        f"{1000 * (time.process_time() - started_at_seconds):.0f} CPU ms per start"
    )


def measure_close(delay_seconds):
    """Return the seconds from a close to its result. The close follows a proposal by `delay_seconds`."""
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    network.run_for(3)
    if delay_seconds is not None:
        network.propose_changes(**create_changes(False, 0))
        network.run_for(delay_seconds)
    started_at_seconds = network.now_seconds
    network.close_session(session_id)
    network.run_until(lambda: network.find_status(0, session_id).is_final, step_seconds=0.002)
    return network.now_seconds - started_at_seconds


if __name__ == "__main__":
    print(f"1 version: {count_idle_frames(Network()):.1f} idle frames/s")
    for arguments in (True, True), (False, True), (False, False):
        measure_versions(*arguments)
    print(f"close to result without an amendment: {measure_close(None):.3f} s")
    print("during one:", " ".join(f"{measure_close(step / 10):.3f}" for step in range(8, 24)))
