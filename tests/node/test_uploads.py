"""Uploads to real node processes, through HTTP, the client and the command line."""

import httpx
import msgspec
import pytest
from typer.testing import CliRunner

from peermean.cli.application import create_application
from peermean.errors import ConflictError, InvalidInputError, LimitExceededError, NotFoundError
from peermean.files.options import ReadOptions
from tests.files.support import build_workbook, create_workbook, replace_in_workbook, save_workbook
from tests.node.support import run_cluster, wait_until

LOADS = "Hauler,Service,Route,Rate\nA,van,SEA-PDX,{}\nA,flat,SEA-PDX,2000\n"
LOADS += "B,van,SEA-PDX,3000\nA,van,BOS-NYC,500\n"
OPTIONS = ReadOptions(
    lane_column="Route",
    cost_column="Rate",
    filter_column=("Hauler", "Service"),
    filter_value=("A", "van"),
    unknown_lanes="skip",
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.nodes[0].create_client()


def create_session(client, topic, period="2027-03", names=("SEA-PDX", "DEN-SLC"), **fields):
    lanes = [{"lane": name, "min": 100, "max": 9000} for name in names]
    return client.create_session({"topic": topic, "period": period, "lanes": lanes, **fields})


def get_costs(client, session_id):
    return [lane.cost for lane in client.get_input(session_id)]


def test_every_interface_combines_filters_and_reports_skipped_rows(cluster, client, tmp_path):
    session_id, node = create_session(client, "interfaces"), cluster.nodes[0]
    receipt = client.submit_file(session_id, LOADS.format(701).encode(), OPTIONS)
    assert ([row.row for row in receipt.skipped_rows], get_costs(client, session_id)) == ([5], [701])

    query = (
        "lane_column=Route&cost_column=Rate&unknown_lanes=skip"
        "&filter_column=Hauler&filter_value=A&filter_column=Service&filter_value=van"
    )
    response = httpx.put(
        f"{node.api_url}/v1/sessions/{session_id}/input?{query}",
        content=LOADS.format(702),
        headers={"Authorization": f"Bearer {node.token}"},
        trust_env=False,
    )
    assert (response.json()["skipped_row_count"], get_costs(client, session_id)) == (1, [702])

    (tmp_path / "loads.csv").write_text(LOADS.format(703))
    flags = [f"--{pair.replace('_', '-')}" for pair in query.split("&")]
    command = ["session", "submit", session_id, str(tmp_path / "loads.csv"), "-c", node.config_file, *flags]
    for extra_flags in (["--dry-run"], []):
        output = (
            CliRunner()
            .invoke(create_application("session"), [*command, *extra_flags], catch_exceptions=False)
            .output
        )
        assert "row 5 (A, van, BOS-NYC, 500): the lane is not in the session's catalog" in output
    assert get_costs(client, session_id) == [703]


def test_sheets_and_cost_columns_may_be_repeated(cluster, client, tmp_path):
    header, file = ["Lane", "Base", "Fuel"], tmp_path / "rates.xlsx"
    file.write_bytes(
        save_workbook(build_workbook(A=[header, ["SEA-PDX", 600, 90]], B=[header, ["DEN-SLC", 800, 75]]))
    )
    session_id = create_session(client, "sheets")
    options = ReadOptions(sheet=("A", "B"), cost_column=("Base", "Fuel"))
    assert [lane.cost for lane in client.preview_file(session_id, file, options).lanes] == [690, 875]

    flags = ["--sheet=A", "--sheet=B", "--cost-column=Base", "--cost-column=Fuel"]
    command = ["session", "submit", session_id, str(file), "-c", cluster.nodes[0].config_file, *flags]
    CliRunner().invoke(create_application("session"), command, catch_exceptions=False)
    assert get_costs(client, session_id) == [690, 875]
    client.submit_file(session_id, file, ReadOptions(sheet="B"))  # The topic has saved both cost columns.
    assert get_costs(client, session_id) == [875]


def test_value_meanings_are_declared_once_through_any_interface(cluster, client, tmp_path):
    file, node = tmp_path / "charges.csv", cluster.nodes[0]
    text = "Load,Lane,Charge,Cost\n71,SEA-PDX,Fracht,900\n71,SEA-PDX,Rabatt,100\n"
    file.write_text(text)
    session_id = create_session(client, "meanings")
    with pytest.raises(InvalidInputError, match="'Fracht', 'Rabatt' in column 'charge'"):
        client.submit_file(session_id, file, ReadOptions(load_column="Load"))
    flags = ["--load-column=Load", "--value-meaning=Fracht=add", "--value-meaning=Rabatt=subtract"]
    command = ["session", "submit", session_id, str(file), "-c", node.config_file, *flags]
    CliRunner().invoke(create_application("session"), command, catch_exceptions=False)
    assert get_costs(client, session_id) == [800]

    session_id = create_session(client, "meanings", "2027-04")
    client.submit_file(
        session_id, f"{text}71,SEA-PDX,Maut,50\n".encode(), ReadOptions(value_meaning="Maut=add")
    )
    assert get_costs(client, session_id) == [850]


def test_rejected_uploads_leave_the_submission_in_place(client):
    session_id = create_session(client, "rejections")
    workbook = create_workbook([["lane", "cost"], ["SEA-PDX", 711], ["Total", 711]])
    assert client.submit_file(session_id, workbook).skipped_row_count == 1
    oversized = replace_in_workbook(
        workbook, "xl/styles.xml", b"</cellXfs>", b"<xf/>" * 300_000 + b"</cellXfs>"
    )
    for send_file in (client.preview_file, client.submit_file):
        with pytest.raises(LimitExceededError, match="XML elements"):
            send_file(session_id, oversized)
        with pytest.raises(InvalidInputError, match="no cost for any lane"):
            send_file(session_id, client.get_template(session_id))
    assert get_costs(client, session_id) == [711]


def test_worker_reads_large_text_and_curves(client):
    text = b"lane,cost\n" + b"SEA-PDX,720\nSEA-PDX,722\n" * 100_000
    preview = client.preview_file(create_session(client, "large"), text, ReadOptions(duplicates="mean"))
    assert (preview.row_count, preview.lanes[0].cost) == (200_000, 721)
    session_id = create_session(client, "curves", objective={"type": "curve", "max_slope": 10})
    points = [["SEA-PDX", price, cost] for price, cost in ((100, 900), (1500, 100), (9000, 700))]
    assert (
        client.preview_file(session_id, create_workbook([["lane", "price", "cost"], *points])).lanes[0].cost
        == 1500
    )


def test_dry_run_has_the_verdict_of_the_submission(client):
    data = b"lane,cost\nSEA-PDX,731\nDEN-SLC,1731\n"
    first_id = create_session(client, "verdict", mode="exact")
    second_id = create_session(client, "verdict", mode="exact", decimals=1)
    client.preview_file(first_id, data)
    client.preview_file(second_id, data)
    with pytest.raises(NotFoundError):
        client.get_input(first_id)
    client.submit_file(first_id, data)
    closed_id = create_session(client, "closed")
    client.close_session(closed_id)
    for session_id in (second_id, closed_id):
        with pytest.raises(ConflictError) as dry_run:
            client.preview_file(session_id, data)
        with pytest.raises(ConflictError) as submission:
            client.submit_file(session_id, data)
        assert str(dry_run.value) == str(submission.value)
    assert client.preview_file(second_id, data, allow_repeat=True).row_count == 2


def test_topic_keeps_its_options_across_a_restart(cluster, client):
    march_id, april_id = (create_session(client, "monthly", period) for period in ("2027-03", "2027-04"))
    client.preview_file(march_id, LOADS.format(741).encode(), OPTIONS)
    with pytest.raises(InvalidInputError, match="no header row"):
        client.submit_file(march_id, LOADS.format(741).encode())
    client.submit_file(march_id, LOADS.format(741).encode(), OPTIONS)
    cluster.stop()
    cluster.start()
    receipt = wait_until(lambda: client.submit_file(april_id, LOADS.format(842).encode()))
    assert (receipt.saved_options["cost_column"], get_costs(client, april_id)) == ("Rate", [842])
    with pytest.raises(InvalidInputError, match="no header row"):
        client.submit_file(create_session(client, "other"), LOADS.format(943).encode())


def test_saved_options_apply_to_a_workbook(client):
    def create_loads(cost):
        return create_workbook([line.split(",") for line in LOADS.format(cost).splitlines()])

    march_id, april_id = (create_session(client, "workbooks", period) for period in ("2027-03", "2027-04"))
    client.submit_file(march_id, create_loads(751), OPTIONS)
    receipt = client.submit_file(april_id, create_loads(852))
    assert get_costs(client, april_id) == [852]
    assert set(receipt.saved_options) == set(msgspec.to_builtins(OPTIONS))
