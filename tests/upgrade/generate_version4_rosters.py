"""Writes `fixtures/version4-rosters.tar.xz`: a stopped cluster with open sessions in three roster versions.

    PYTHONPATH=. python PATH/TO/generate_version4_rosters.py

Run it only in a checkout of release 0.4.0. Version 2 changes the policy, and version 3 suspends a member,
which shifts the indexes. `LAGGING` has installed both, but was stopped before their sessions.
"""

import json
import runpy
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

from peermean.alliance.drafts import RosterChanges
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from tests.alliance.test_live_changes import adopt_changes, install_roster, kill_nodes, wait_for_version

MEMBER_COUNT = 12
FIRST_PORT = 9440
WITHDRAWING, SUSPENDED, LAGGING = 1, 3, 11
HELPERS = runpy.run_path(str(Path(__file__).with_name("generate_version4_cluster.py")))


def run_sessions(nodes):
    generator, sessions = np.random.default_rng(1), {}

    def open_session(topic, period, members):
        clients = [nodes[member].create_client() for member in members]
        session = HELPERS["open_session"](clients, topic, period, generator)
        sessions[f"{topic} {period}"] = session | {"members": list(members)}
        return clients, session["id"]

    members = list(range(MEMBER_COUNT))
    for topic in ("mean", "exact"):
        clients, session_id = open_session(topic, "1", members)
        clients[0].close_session(session_id)
        for client in clients:
            client.wait_for_result(session_id)
        sessions[f"{topic} 1"]["result"] = clients[0].export_result(session_id).decode()
    clients, session_id = open_session("exact", "2", members)
    clients[WITHDRAWING].withdraw_input(session_id)
    install_roster(nodes, adopt_changes(nodes, RosterChanges(policy={"minimum_inputs": 6})))
    wait_for_version(nodes, 2)
    kill_nodes([nodes[LAGGING]])
    members.remove(LAGGING)
    open_session("exact", "3", members)
    install_roster(nodes, adopt_changes(nodes, RosterChanges(suspended=[nodes[SUSPENDED].name])))
    members.remove(SUSPENDED)
    wait_for_version([nodes[member] for member in members], 3)
    open_session("mean", "2", members)
    time.sleep(10)  # The shares are erased after the instances have lingered.
    return sessions


def write_cluster(directory):
    cluster = create_cluster(directory / "cluster", create_plan(MEMBER_COUNT, seed=1, first_port=FIRST_PORT))
    try:
        cluster.start()
        sessions = run_sessions(cluster.nodes)
    finally:
        cluster.stop()
    (directory / "exports").mkdir()
    (directory / "exports/sessions.json").write_text(json.dumps(sessions))
    for node in cluster.nodes:
        HELPERS["clear_free_pages"](node.state_directory)
    for path in [*directory.rglob("*.log"), *directory.rglob("*.pid")]:
        path.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_cluster(Path(name))
        with tarfile.open(Path(__file__).parent / "fixtures" / "version4-rosters.tar.xz", "w:xz") as archive:
            for path in Path(name).iterdir():
                archive.add(path, path.name)
