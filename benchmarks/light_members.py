"""The time from the start of a light member's `session submit` to its end, on a local cluster.

    python -m benchmarks.light_members --nodes 20 --light-members 9000

Each measured member submits to a protected session without history, and then to one with history.
"""

import argparse
import compileall
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

import psutil

import peermean
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import Cluster, create_cluster
from peermean.testing.freight import Market, generate_market


def measure_command(*arguments: object) -> tuple[float, float]:
    """Return the wall time and the CPU time of one `peermean` command, in seconds."""
    usage, started_at_seconds = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    subprocess.run([sys.executable, "-m", "peermean", *map(str, arguments)], check=True, capture_output=True)
    wall_seconds, final_usage = (
        time.monotonic() - started_at_seconds,
        resource.getrusage(resource.RUSAGE_CHILDREN),
    )
    return wall_seconds, sum(final_usage[:2]) - sum(usage[:2])


def measure_session(cluster: Cluster, market: Market, period: str, submitter_count: int) -> None:
    processes = [psutil.Process(node.pid) for node in cluster.nodes]
    with cluster.nodes[0].create_client() as organizer:
        session_id = organizer.create_session(market.get_spec_document("freight", period, mode="protected"))
        for index, node in enumerate(cluster.nodes):
            with node.create_client() as client:
                client.wait_for_announcement(session_id, 60)
                client.submit_file(session_id, market.get_csv(index))
        node_seconds, samples = -sum(sum(item.cpu_times()[:2]) for item in processes), []
        for index, member in enumerate(cluster.light_members[:submitter_count], len(cluster.nodes)):
            (file := Path(member.config_file).with_name("costs.csv")).write_bytes(market.get_csv(index))
            samples.append(measure_command("session", "submit", session_id, file, "-c", member.config_file))
        node_seconds += sum(sum(item.cpu_times()[:2]) for item in processes)
        organizer.close_session(session_id)
        closed_at_seconds = time.monotonic()
        organizer.wait_until_final(session_id, 120)
        result_seconds = time.monotonic() - closed_at_seconds
        assert len(organizer.get_result(session_id).counted) == len(cluster.nodes) + submitter_count
    wall_times, processor_times = zip(*samples, strict=True)
    print(
        f"period {period}: wall {median(wall_times):.2f} s (max {max(wall_times):.2f}), "
        f"CPU {median(processor_times):.2f} s (max {max(processor_times):.2f}); "
        f"all nodes {node_seconds / submitter_count:.2f} s of CPU per entry, and at most "
        f"{max(item.memory_info().rss for item in processes) / 1e6:.0f} MB each; "
        f"result after {result_seconds:.2f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--light-members", type=int, default=20)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--submitters", type=int, default=5)
    arguments = parser.parse_args()
    compileall.compile_dir(Path(peermean.__file__).parent, quiet=1)  # As a regular installation does.
    market = generate_market(arguments.nodes + arguments.submitters, arguments.lanes, 1, True)
    with tempfile.TemporaryDirectory() as directory:
        plan = create_plan(arguments.nodes, light_member_count=arguments.light_members)
        cluster = create_cluster(Path(directory), plan)
        try:
            cluster.start()
            measure_session(cluster, market, "1", arguments.submitters)
            measure_session(cluster, market.advance_period(), "2", arguments.submitters)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
