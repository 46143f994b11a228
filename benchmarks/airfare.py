"""Run Table 5 of the US DOT's Consumer Airfare Report with one node process per carrier.

    python -m benchmarks.airfare dot_airfare_table5.csv

A carrier's cost on a route is the mean of its fares, rounded to cents. Every count and mean on every node
must equal the direct computation, which uses no code of the product.
"""

import argparse
import csv
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from fractions import Fraction
from pathlib import Path

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster

TIMEOUT_SECONDS = 120
CONTRIBUTOR_THRESHOLD = 5


def read_carrier_costs(path: Path) -> list[dict[str, int]]:
    """Return each carrier's cost in cents per route."""
    fares = defaultdict(lambda: defaultdict(list))
    with path.open(newline="", encoding="utf-8-sig") as file:
        for row in csv.DictReader(file):
            route = f"{row['citymarketid_1']}-{row['citymarketid_2']}"
            fares[row["car"]][route].append(100 * Fraction(row["caravgfare"].strip(" $").replace(",", "")))
    return [
        {route: round(sum(values) / len(values)) for route, values in routes.items()}
        for routes in fares.values()
    ]


def compute_expected(carriers: list[dict[str, int]], route: str) -> tuple[str, int, float | None]:
    costs = [carrier[route] for carrier in carriers if route in carrier]
    mean = sum(costs) / (100 * len(costs)) if len(costs) >= CONTRIBUTOR_THRESHOLD else None
    return route, len(costs), mean


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_file", type=Path)
    carriers = read_carrier_costs(parser.parse_args().csv_file)
    routes = sorted(set().union(*carriers))
    lanes = [{"lane": route, "min": 0, "max": 5000} for route in routes]
    with tempfile.TemporaryDirectory(prefix="peermean-airfare-") as directory, ExitStack() as resources:
        cluster = create_cluster(Path(directory), create_plan(len(carriers)))
        resources.callback(cluster.stop)
        cluster.start()
        clients = [resources.enter_context(node.create_client()) for node in cluster.nodes]
        session_id = clients[0].create_session(
            {"topic": "airfare", "period": "all", "mode": "exact", "lanes": lanes}
        )
        for client, costs in zip(clients, carriers, strict=True):
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            rows = "".join(f"{route},{cents / 100:.2f}\n" for route, cents in costs.items())
            client.submit_file(session_id, f"lane,cost\n{rows}".encode())
        start_seconds = time.monotonic()
        clients[0].close_session(session_id)
        results = [client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients]
        duration_seconds = time.monotonic() - start_seconds
    expected = [compute_expected(carriers, route) for route in routes]
    for node, result in zip(cluster.nodes, results, strict=True):
        if [(lane.lane, lane.count, lane.mean) for lane in result.lanes] != expected:
            raise SystemExit(f"{node.name} differs from the direct computation; excluded: {result.excluded}")
    published_count = sum(mean is not None for _, _, mean in expected)
    print(
        f"{len(results)} nodes published the exact means of {published_count} of {len(routes)} routes "
        f"in {duration_seconds:.2f} s"
    )


if __name__ == "__main__":
    main()
