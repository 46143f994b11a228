"""A cluster whose ports belong to another one."""

import pytest

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import UnavailableError


@pytest.mark.parametrize("seed", [2, 1])
def test_start_fails_if_another_cluster_has_the_ports(tmp_path, seed):
    plan = create_plan(9, seed=1)
    first = create_cluster(tmp_path / "first", plan)
    second = create_cluster(tmp_path / "second", create_plan(9, seed=seed, first_port=plan.first_port))
    try:
        first.start()
        with pytest.raises(UnavailableError, match="another process listens on"):
            second.start()
    finally:
        second.stop()
        first.stop()


def test_node_of_a_cluster_that_takes_the_ports_later_is_not_taken_for_ready(tmp_path, monkeypatch):
    monkeypatch.setattr("peermean.cluster.processes._check_api_port_unused", lambda _: None)
    plan = create_plan(9, seed=1)
    first = create_cluster(tmp_path / "first", plan)
    second = create_cluster(tmp_path / "second", create_plan(9, seed=2, first_port=plan.first_port))
    try:
        first.start()
        with pytest.raises(UnavailableError, match="exited"):
            second.start()
    finally:
        second.stop()
        first.stop()
