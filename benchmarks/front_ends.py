"""Times a submission and a result through HTTP, the Python client and the command line, on a local cluster.

python -m benchmarks.front_ends
"""

import http.client
import statistics
import subprocess
import sys
import tempfile
import timeit
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import Cluster, create_cluster
from peermean.testing.freight import generate_market

MEMBER_COUNT = 10
LANE_COUNTS = (20, 20_000)
REPEAT_COUNT = 7


def print_medians(label: str, operations: dict[str, Callable[[], object]]) -> None:
    for name, operation in operations.items():
        seconds = statistics.median(timeit.repeat(operation, number=1, repeat=REPEAT_COUNT))
        print(f"{label}, {name}: {1000 * seconds:.1f} ms", flush=True)


def measure_front_ends(cluster: Cluster, lane_count: int) -> None:
    market = generate_market(MEMBER_COUNT, lane_count, seed=lane_count, dense=True)
    clients = [node.create_client() for node in cluster.nodes]
    node, client = cluster.nodes[0], clients[0]
    session_id = client.create_session(market.get_spec_document("front ends", str(lane_count)))
    for index, member_client in enumerate(clients):
        member_client.wait_for_announcement(session_id)
        member_client.submit_file(session_id, market.get_csv(index))
    input_file = cluster.directory / "costs.csv"
    input_file.write_bytes(market.get_csv(0))

    def send_request(method: str, resource: str, body: bytes | None = None) -> None:
        with closing(http.client.HTTPConnection(urlsplit(node.api_url).netloc)) as connection:
            headers = {"Authorization": f"Bearer {node.token}"}
            connection.request(method, f"/v1/sessions/{session_id}/{resource}", body, headers)
            response = connection.getresponse()
            content = response.read()
            assert response.status == http.client.OK, content

    def run_command(name: str, *arguments: str) -> None:
        command = [sys.executable, "-m", "peermean", "session", name, session_id, "-c", node.config_file]
        subprocess.run([*command, *arguments], stdout=subprocess.DEVNULL, check=True)

    submissions = {
        "HTTP": lambda: send_request("PUT", "input", input_file.read_bytes()),
        "client": lambda: client.submit_file(session_id, input_file),
        "command": lambda: run_command("submit", str(input_file)),
    }
    print_medians(f"submit {lane_count} lanes", submissions)
    client.close_session(session_id)
    for member_client in clients:
        member_client.wait_for_result(session_id)
    results = {
        "HTTP": lambda: send_request("GET", "result"),
        "client": lambda: client.get_result(session_id),
        "command, JSON": lambda: run_command("result", "--json"),
        "command, CSV": lambda: run_command("result", "--format", "csv"),
        "command, table": lambda: run_command("result"),
    }
    print_medians(f"result of {lane_count} lanes", results)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), create_plan(MEMBER_COUNT, seed=1))
        try:
            cluster.start()
            for lane_count in LANE_COUNTS:
                measure_front_ends(cluster, lane_count)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
