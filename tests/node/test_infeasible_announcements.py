"""A node checks the constraints of a session before it announces it."""

import pytest

from peermean.errors import InvalidInputError
from tests.node.support import run_cluster


def create_document(budget):
    constraints = [
        {"terms": {"A": 1, "B": 1}, "max": budget},
        {"terms": {"A": 1, "B": -1}, "min": 1000},
    ]
    return {
        "topic": "van",
        "period": "2027-01",
        "lanes": [{"lane": name, "min": 400, "max": 6000} for name in "AB"],
        "objective": {"type": "quadratic", "constraints": constraints},
    }


def test_session_with_infeasible_constraints_is_not_announced(tmp_path):
    with run_cluster(tmp_path) as cluster, cluster.nodes[0].create_client() as organizer:
        with pytest.raises(InvalidInputError, match="infeasible"):
            organizer.create_session(create_document(budget=1700))
        session_id = organizer.create_session(create_document(budget=1900))
        assert [session.id for session in organizer.list_sessions()] == [session_id]
