"""An option that a request clears overrides the saved one."""

import pickle

import pytest

from peermean.files.options import ReadOptions, parse_option_pairs
from tests.open_bugs.clusters import announce_session, run_members

DATA = b"lane,customer,day,cost\nA-B,X,2026-12-20,1500\nA-B,Y,2026-12-01,2500\n"
FILTER = {"filter_column": "customer", "filter_value": "X"}
DATES = {"date_column": "day", "date_from": "2026-12-15", "date_to": "2026-12-31"}
CASES = {
    "empty filters": (FILTER, {"filter_column": (), "filter_value": ()}),
    "no filters": (FILTER, {"filter_column": None, "filter_value": None}),
    "no filter column": (FILTER, {"filter_column": None}),
    "no date column": (DATES, {"date_column": None}),
    "no first date": (DATES | {"date_from": "2026-12-20"}, {"date_from": "2026-12-01", "date_to": None}),
    "no meanings": ({"value_meaning": ("customer:X=count", "day:2026-12-01=skip")}, {"value_meaning": ()}),
}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with run_members(tmp_path_factory.mktemp("cluster")) as (_, clients):
        yield clients[0]


def submit_cost(client, session_id, data=DATA, **options):
    client.submit_file(session_id, data, ReadOptions(duplicates="mean", **options))
    return client.get_input(session_id)[0].cost


@pytest.mark.parametrize("name", CASES)
def test_client_clears_a_saved_option(client, name):
    session_id, (saved, cleared) = announce_session([client], name), CASES[name]
    costs = [submit_cost(client, session_id, **options) for options in (saved, {}, cleared, {})]
    assert costs == [1500, 1500, 2000, 2000]


def test_filter_for_empty_cells_is_sent_and_saved(client):
    session_id = announce_session([client], "empty cells")
    data = DATA.replace(b",Y,", b",,")
    assert submit_cost(client, session_id, data, filter_column="customer", filter_value="") == 2500
    assert submit_cost(client, session_id, data) == 2500


def test_cleared_options_survive_a_query_and_a_worker_process():
    names = {"distance_column", "load_amounts", "date_order", "decimal_separator", "delimiter", "encoding"}
    options = ReadOptions(**dict.fromkeys(names))
    assert parse_option_pairs(options.query_parameters.items()).cleared_names == names
    assert pickle.loads(pickle.dumps(options)).cleared_names == names
    assert not pickle.loads(pickle.dumps(ReadOptions())).explicit_values
