"""A budget over lanes that are withheld in turn, in default sessions on node processes, in every output."""

import io

import openpyxl
import pytest

from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, run_cluster

BUDGET = 5400
RANGE = {"min": 400, "max": 6000}
SPEC = {
    "topic": "regional",
    "lanes": [
        {"lane": "CHI-ATL", **RANGE},
        {"lane": "ATL-CHI", **RANGE},
        {"lane": "CHI-DAL", **RANGE, "default_price": 1800},
        {"lane": "DAL-CHI", **RANGE},
    ],
    "objective": {
        "type": "quadratic",
        "constraints": [
            {"terms": {"CHI-ATL": 1, "ATL-CHI": 1, "CHI-DAL": 1}, "max": BUDGET},
            {"terms": {"CHI-ATL": 1, "DAL-CHI": 1}, "max": 1000},
        ],
    },
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), node_count=16) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def results(cluster):
    """Nobody serves the last two lanes, or ATL-CHI after the first period."""
    clients, results = [node.create_client() for node in cluster.nodes], []
    for period in range(3):
        session_id = clients[0].create_session(SPEC | {"period": str(period)})
        for index, client in enumerate(clients):
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            rows = [f"{lane},{2000 + 10 * index + 30 * period}" for lane in ("CHI-ATL", "ATL-CHI")]
            client.submit_file(session_id, "\n".join(["lane,cost", *rows[: 1 if period else 2]]).encode())
        clients[0].close_session(session_id)
        first, *others = (client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients)
        assert others == [first] * len(others)
        results.append(first)
    return results


def test_budget_binds_in_every_period(results):
    first_price = results[0].lanes[1].price
    assert results[0].protections.substitute_prices == {"CHI-DAL": 1800}
    for result in results:
        assert result.lanes[0].price + first_price + 1800 == pytest.approx(BUDGET)
        assert result.protections.unapplied_constraints == ("constraints[1]",)
    assert results[2].lanes[1].price is None
    assert results[2].protections.substitute_prices == pytest.approx(
        {"ATL-CHI": first_price, "CHI-DAL": 1800}
    )


def test_tables_show_the_margin_the_withheld_reason_and_the_constraints(cluster, results):
    for arguments in (("result",), ("compare", "--statistic", "mean")):
        output = run_command("session", *arguments, results[0].id, "--config", cluster.nodes[0].config_file)
        header, published, _, withheld, *_ = output.splitlines()
        margin = published.split()[header.split().index("margin")]
        assert float(margin.replace(",", "")) == pytest.approx(results[0].lanes[0].margin, abs=0.01)
        assert withheld.endswith("too few contributors")
        assert "ignore constraints[1]" in output
        assert "CHI-DAL at 1800" in output


def test_the_result_table_shows_the_bounds_for_two_liars(cluster, results):
    output = run_command("session", "result", results[0].id, "--config", cluster.nodes[0].config_file)
    header, published, *_ = (line.split() for line in output.splitlines())
    for name in ("honest_lower", "honest_upper"):
        value = float(published[header.index(name)].replace(",", ""))
        assert value == pytest.approx(getattr(results[0].lanes[0], name), abs=0.01)


def test_exports_have_the_same_figures(cluster, results):
    result = results[0]
    with cluster.nodes[0].create_client() as client:
        frame = client.get_dataframe(result.id)
        workbook = openpyxl.load_workbook(io.BytesIO(client.export_result(result.id, "xlsx")))
        header, first_row, _, withheld_row, _ = client.export_result(result.id, "csv").decode().splitlines()
    cells = {name: value for name, value, *_ in zip(*workbook["Lanes"].values, strict=True)}
    texts = dict(zip(header.split(","), first_row.split(","), strict=True))
    for name in ("margin", "liar_bound", "outside_count", "honest_lower", "honest_upper"):
        values = [frame[name][0], cells[name], float(texts[name])]
        assert values == pytest.approx([getattr(result.lanes[0], name)] * 3)
    assert frame["withheld_reason"][2] == "too_few_contributors"
    assert "too_few_contributors" in withheld_row
    assert "unapplied constraints: constraints[1]" in texts["protections"] == cells["protections"]
    assert list(workbook["Substitute prices"].values)[1:] == [("CHI-DAL", 1800)]
