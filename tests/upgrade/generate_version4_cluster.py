"""Writes `fixtures/version4-cluster.tar.xz`: a stopped cluster, a member's backup, and its exports.

    PYTHONPATH=. python PATH/TO/generate_version4_cluster.py

Run it only in a checkout of release 0.4.0. Every second member has archived its finished sessions.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.storage.database import Database
from tests.node.support import archive_sessions

MEMBER_COUNT = 12
FIRST_PORT = 9490
"""Below the range from which other clusters take their ports. The roster fixes the addresses."""
LANE_COSTS = {"CHI-ATL": 1500, "ATL-CHI": 2000, "DAL-LAX": 2600}
CONSTRAINTS = [{"terms": {"CHI-ATL": 1, "ATL-CHI": 1}, "max": 3300}]
TOPICS = {
    "mean": {},
    "exact": {"mode": "exact", "statistics": ["mean", "quartiles"]},
    "curves": {"objective": {"type": "curve", "max_slope": 50}},
    "linked": {
        "statistics": [],
        "objective": {"type": "quadratic", "below_cost_penalty": 3, "constraints": CONSTRAINTS},
    },
}


def create_file(topic, costs):
    if topic != "curves":
        return "\n".join(["lane,cost", *(f"{lane},{cost}" for lane, cost in costs.items())]).encode()
    offsets = range(-600, 601, 100)
    rows = (
        f"{lane},{cost + offset},{offset**2 // 100}" for lane, cost in costs.items() for offset in offsets
    )
    return "\n".join(["lane,price,cost", *rows]).encode()


def open_session(clients, topic, period, generator):
    """Return the session's ID and each member's costs. A curve is a parabola with its minimum at the cost."""
    lanes = [{"lane": lane, "min": 400, "max": 6000} for lane in LANE_COSTS]
    session_id = clients[0].create_session(
        {"topic": topic, "period": period, "lanes": lanes, **TOPICS[topic]}
    )
    costs = np.rint(list(LANE_COSTS.values()) * generator.lognormal(0, 0.08, (len(clients), 3))).astype(int)
    for client, row in zip(clients, costs.tolist(), strict=True):
        client.wait_for_announcement(session_id)
        client.submit_file(session_id, create_file(topic, dict(zip(LANE_COSTS, row, strict=True))))
    return {"id": session_id, "costs": costs.tolist()}


def run_sessions(cluster, exports):
    clients, generator = [node.create_client() for node in cluster.nodes], np.random.default_rng(1)
    finished_ids = {}
    for period in ("2027-01", "2027-02"):
        for topic in TOPICS:
            name = f"{topic} {period}"
            session_id = finished_ids[name] = open_session(clients, topic, period, generator)["id"]
            clients[0].close_session(session_id)
            for client in clients:
                client.wait_for_result(session_id)
            (exports / f"{name}.outcome").write_bytes(clients[0].get_outcome(session_id))
            (exports / f"{name}.report").write_bytes(
                msgspec.json.encode(clients[0].get_contribution(session_id))
            )
            for file_format in ("json", "csv", "xlsx"):
                (exports / f"{name}.{file_format}").write_bytes(
                    clients[0].export_result(session_id, file_format)
                )
    open_sessions = {topic: open_session(clients, topic, "2027-03", generator) for topic in TOPICS}
    (exports / "sessions.json").write_text(json.dumps({"finished": finished_ids, "open": open_sessions}))
    time.sleep(30)  # The shares are erased after the instances have lingered.


def clear_free_pages(state_directory):
    """They hold the ciphertexts of deleted shares, which would make up most of the fixture."""
    with closing(Database(Path(state_directory))) as database:
        content = bytearray(database.path.read_bytes())
        for page, offset in enumerate(range(0, len(content), 4096)):
            if database._allocator._is_used[page : page + 1] != b"\1":
                content[offset : offset + 4096] = bytes(4096)
        database.path.write_bytes(content)


def write_cluster(directory):
    (directory / "exports").mkdir()
    cluster = create_cluster(directory / "cluster", create_plan(MEMBER_COUNT, seed=1, first_port=FIRST_PORT))
    try:
        cluster.start()
        run_sessions(cluster, directory / "exports")
    finally:
        cluster.stop()
    for node in cluster.nodes[::2]:
        archive_sessions(cluster, node)
    arguments = "node", "backup", directory / "member-0002.backup", "--config", cluster.nodes[2].config_file
    subprocess.run([sys.executable, "-m", "peermean", *arguments], check=True)
    for node in cluster.nodes:
        clear_free_pages(node.state_directory)
    for path in [*directory.rglob("*.log"), *directory.rglob("*.pid")]:
        path.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_cluster(Path(name))
        with tarfile.open(Path(__file__).parent / "fixtures" / "version4-cluster.tar.xz", "w:xz") as archive:
            for path in Path(name).iterdir():
                archive.add(path, path.name)
