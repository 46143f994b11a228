"""What a member sends and computes in one session, by the size of the roster, in the simulator.

    python -m benchmarks.roster_growth 1000 4000

The sessions have few lanes, so the figures are those that the lanes do not determine. The simulated members
share the caches of one process, so the CPU times omit the repeated checks of one signature.
"""

import argparse
import gc
import time
from collections import Counter
from collections.abc import Callable

from benchmarks.burst.tracing import get_type_name
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

SHOWN_TYPE_COUNT = 10


def measure_roster(member_count: int) -> None:
    simulation, byte_counts = Simulation(member_count, seed=1), Counter[str]()
    decode_frame = simulation.nodes[0].engine.decode_frame
    sessions: list[FreightSession] = []

    def count_bytes(source: int, destination: int, frame: bytes) -> None:
        byte_counts[get_type_name(decode_frame(frame))] += len(frame)

    def measure_phase(name: str, run_phase: Callable[[], object]) -> None:
        byte_counts.clear()
        gc.collect()
        gc.freeze()
        started_at_seconds = time.process_time()
        run_phase()
        milliseconds = 1000 * (time.process_time() - started_at_seconds) / member_count
        types = byte_counts.most_common(SHOWN_TYPE_COUNT)
        print(
            f"{member_count} members, {name}: {milliseconds:.1f} ms and "
            f"{byte_counts.total() / member_count / 1000:.1f} KB each:",
            ", ".join(f"{name} {count / member_count / 1000:.1f}" for name, count in types),
            flush=True,
        )

    def close_session() -> None:
        sessions[0].close()
        simulation.run_for(2)

    simulation.frame_listeners.append(count_bytes)
    gc.disable()  # A collection would traverse every member's objects.
    measure_phase("start", lambda: simulation.run_for(3))
    measure_phase("inputs", lambda: sessions.append(FreightSession(simulation)))
    measure_phase("close", close_session)
    sessions[0].wait_for_result(range(0, member_count, 100))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("member_counts", type=int, nargs="+")
    for member_count in parser.parse_args().member_counts:
        measure_roster(member_count)


if __name__ == "__main__":
    main()
