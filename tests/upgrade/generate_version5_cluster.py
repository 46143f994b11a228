"""Writes `fixtures/version{5,6}-cluster.tar.xz`: a stopped cluster with light members, a backup, and exports.

    PYTHONPATH=. python PATH/TO/generate_version5_cluster.py FORMAT_VERSION

Run it only in a checkout of the release that introduced the outcome's FORMAT_VERSION. Every second member has
archived its finished sessions. The network has decided the later roster versions, which are stored as deltas.
"""

import json
import os
import sys
import tarfile
import tempfile
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from generate_version4_cluster import LANE_COSTS, TOPICS, clear_free_pages, create_file

from peermean.api.proposals import ProposalRequest
from peermean.client import Client
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.membership.roster_directory import load_roster_directory
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, archive_sessions, wait_until

NODE_COUNT, LIGHT_MEMBER_COUNT = 10, 3
FIRST_PORT = 9390
"""Below the range from which other clusters take their ports. The roster fixes the addresses."""
LANES = [{"lane": lane, "min": 400, "max": 6000} for lane in LANE_COSTS]
FINISHED_TOPICS = TOPICS | {
    "exact": TOPICS["exact"] | {"currency": "USD", "cost_includes": "linehaul and fuel"},
    "profit": {"max_volume": 1000, "objective": {"type": "profit", "pass_count": 3}},
}
OPEN_SUBMITTERS = [1, NODE_COUNT, NODE_COUNT + 1]
"""The shares of a session take about 1 MB of the fixture, so only one is open. The last member withdraws."""
STANDING_MEMBER = 4
STANDING_RULE = """
[[standing_submissions]]
topic = "standing"
file = "loads.csv"
read_options = { date_column = "shipped", duplicates = "mean" }
"""
STANDING_FILE = "lane,cost,shipped\nCHI-ATL,1400,2026-12-01\nCHI-ATL,1600,2026-12-10\n"


def create_fleet_file(costs):
    rows = (f"{lane},{cost},40,{1.3 * cost:.0f},3" for lane, cost in costs.items())
    return "\n".join(["lane,cost,volume,price,elasticity", *rows, "capacity,200,90,,"]).encode()


class ClusterWriter:
    """`clients` has the nodes, and then the light members that the roster lists."""

    def __init__(self, cluster, exports):
        self.cluster, self.exports = cluster, exports
        self.nodes = [node.create_client() for node in cluster.nodes]
        self.clients = self.nodes + [Client.from_config(item.config_file) for item in cluster.light_members]
        self.generator = np.random.default_rng(1)
        self.sessions = {"finished": {}}

    def announce_session(self, topic, period):
        document = {
            "topic": topic,
            "period": period,
            "lanes": LANES,
            **FINISHED_TOPICS.get(topic, TOPICS["exact"]),
        }
        session_id = self.nodes[0].create_session(document)
        for client in self.nodes:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        return session_id

    def open_session(self, topic, period, submitters):
        """Return the session's ID, each member's costs and file, and the `submitters`."""
        session_id = self.announce_session(topic, period)
        factors = self.generator.lognormal(0, 0.08, (len(self.clients), len(LANES)))
        rows = np.rint(list(LANE_COSTS.values()) * factors).astype(int).tolist()
        encode_costs = create_fleet_file if topic == "profit" else partial(create_file, topic)
        files = [encode_costs(dict(zip(LANE_COSTS, row, strict=True))).decode() for row in rows]
        for member in submitters:
            self.clients[member].submit_file(session_id, files[member].encode())
        return {"id": session_id, "costs": rows, "files": files, "submitters": submitters}

    def export_session(self, name, session_id):
        self.sessions["finished"][name], client = session_id, self.nodes[0]
        for node in self.nodes:
            node.wait_for_result(session_id, TIMEOUT_SECONDS)
        files = {suffix: client.export_result(session_id, suffix) for suffix in ("json", "csv", "xlsx")}
        files["outcome"] = client.get_outcome(session_id)
        files["report"] = msgspec.json.encode(client.get_contribution(session_id))
        if "(pass" not in name:
            files["light-report"] = msgspec.json.encode(self.clients[NODE_COUNT].get_contribution(session_id))
        for suffix, data in files.items():
            (self.exports / f"{name}.{suffix}").write_bytes(data)

    def run_period(self, period):
        for topic in FINISHED_TOPICS:
            session_id = self.open_session(topic, period, range(len(self.clients)))["id"]
            self.nodes[0].close_session(session_id)
            self.export_session(f"{topic} {period}", session_id)
        report = self.nodes[0].wait_for_prices(self.sessions["finished"][f"profit {period}"], TIMEOUT_SECONDS)
        assert (report.status, len(report.passes)) == ("done", 3), report
        (self.exports / f"profit {period}.prices").write_bytes(msgspec.json.encode(report))
        for item in report.passes[1:]:
            self.export_session(f"profit (pass {item.number}) {period}", item.session)

    def amend_roster(self, request):
        proposal_id = self.nodes[0].propose_changes(request).id
        for client in self.nodes[1:]:
            wait_until(lambda node=client: node.get_proposal(proposal_id))
            client.approve_proposal(proposal_id)
        for client in self.nodes:
            assert client.wait_for_proposal(proposal_id, TIMEOUT_SECONDS).status == "applied"

    def run_sessions(self):
        self.run_period("2027-01")
        self.amend_roster(ProposalRequest(suspend=[self.cluster.light_members[-1].name]))
        self.clients.pop().close()
        self.amend_roster(ProposalRequest(settings={"minimum_inputs": 6}))
        self.run_period("2027-02")
        self.sessions["open"] = session = self.open_session("standing", "2026-12", OPEN_SUBMITTERS)
        self.clients[-1].withdraw_input(session["id"])
        wait_until(lambda: self.nodes[STANDING_MEMBER].get_session(session["id"]).input_state == "committed")
        rosters = load_roster_directory(self.cluster.directory / "rosters")
        self.sessions["roster_ids"] = [roster.roster_id.hex() for roster in rosters]
        arguments = "token", "create", "reports", "--role", "viewer", "-c", self.cluster.nodes[0].config_file
        self.sessions["token"] = run_command(*arguments).strip()
        (self.exports / "sessions.json").write_text(json.dumps(self.sessions))
        for client in self.clients:
            client.close()
        time.sleep(40)  # The shares of the finished sessions are erased after about 30 s.


def add_standing_rule(config_file):
    config_file.write_text(config_file.read_text() + STANDING_RULE)
    config_file.with_name("loads.csv").write_text(STANDING_FILE)
    os.utime(config_file.with_name("loads.csv"), (time.time() - 60,) * 2)


def write_cluster(directory):
    (directory / "exports").mkdir()
    plan = create_plan(NODE_COUNT, seed=1, first_port=FIRST_PORT, light_member_count=LIGHT_MEMBER_COUNT)
    cluster = create_cluster(directory / "cluster", plan)
    add_standing_rule(Path(cluster.nodes[STANDING_MEMBER].config_file))
    try:
        cluster.start()
        ClusterWriter(cluster, directory / "exports").run_sessions()
    finally:
        cluster.stop()
    for node in cluster.nodes[::2]:
        archive_sessions(cluster, node)
    run_command("node", "backup", directory / "member-0002.backup", "--config", cluster.nodes[2].config_file)
    for node in cluster.nodes:
        clear_free_pages(node.state_directory)
    for path in [*directory.rglob("*.log"), *directory.rglob("*.pid")]:
        path.unlink()


if __name__ == "__main__":
    fixture_path = Path(__file__).parent / "fixtures" / f"version{int(sys.argv[1])}-cluster.tar.xz"
    with tempfile.TemporaryDirectory() as name:
        write_cluster(Path(name))
        with tarfile.open(fixture_path, "w:xz") as archive:
            for path in Path(name).iterdir():
                archive.add(path, path.name)
