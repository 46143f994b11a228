"""A cost outside its range is an error, whichever column of its file was read first."""

import pytest

from peermean.errors import InvalidInputError
from peermean.files.options import parse_read_options
from tests.node.support import run_cluster

MAXIMUMS = {"Van": 6000, "Reefer": 7000}


@pytest.mark.parametrize("topics", [["Reefer", "Van"], ["Van", "Reefer"]])
def test_typo_in_a_second_cost_column_is_rejected(tmp_path, topics):
    data, rejected_topics = b"lane,Van,Reefer\nA,1800,21000\n", []
    with run_cluster(tmp_path) as cluster:
        client = cluster.nodes[0].create_client()
        for topic in topics:
            lanes = [{"lane": "A", "min": 400, "max": MAXIMUMS[topic]}]
            session_id = client.create_session({"topic": topic, "period": "2027-01", "lanes": lanes})
            try:
                client.submit_file(session_id, data, parse_read_options({"cost_column": topic}))
            except InvalidInputError:
                rejected_topics.append(topic)
    assert rejected_topics == ["Reefer"]
