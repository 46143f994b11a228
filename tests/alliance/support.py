"""A cluster of node processes whose members install roster versions at different times."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from msgspec.structs import replace

from peermean.alliance.drafts import RosterChanges
from peermean.api.config import load_config, save_config
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.membership.policy import update_session_policy
from peermean.storage.database import DATABASE_FILE_NAME
from tests.alliance.test_live_changes import adopt_changes, install_roster, open_directory, wait_for_version
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_recovery import stop_node

STANDING_TOPIC = "standing"


def create_document(topic, period="2027-01", **fields):
    return {"topic": topic, "period": period, "lanes": [{"lane": "A-B", "min": 400, "max": 6000}]} | fields


def create_file(cost):
    return f"lane,cost\nA-B,{cost}\n".encode()


class StaggeredAlliance:
    """The members `late_indexes` share a second roster directory. Members 0 and 1 are the organizers."""

    def __init__(self, directory, node_count, late_indexes, standing_indexes):
        self.cluster = create_cluster(directory, create_plan(node_count, seed=1, organizer_count=2))
        self.nodes = self.cluster.nodes
        self.clients = [node.create_client() for node in self.nodes]
        self.late_nodes = [self.nodes[index] for index in late_indexes]
        self.early_nodes = [node for node in self.nodes if node not in self.late_nodes]
        late_directory = shutil.copytree(directory / "rosters", directory / "late-rosters")
        for node in self.late_nodes:
            config_file = Path(node.config_file)
            save_config(replace(load_config(config_file), roster_directory=late_directory), config_file)
        for index in standing_indexes:
            config_file = Path(self.nodes[index].config_file)
            rule = f'\n[[standing_submissions]]\ntopic = "{STANDING_TOPIC}"\nfile = "costs.csv"\n'
            rule += "reuse_file = true\n"
            config_file.write_text(config_file.read_text().replace("standing_submissions = []", "") + rule)
            config_file.with_name("costs.csv").write_bytes(create_file(2000 + index))
            os.utime(config_file.with_name("costs.csv"), (0, 0))

    def start_nodes(self):
        """A launcher gives all of its nodes one roster directory, so each group has its own."""
        for nodes in filter(None, (self.early_nodes, self.late_nodes)):
            self.cluster.start([node.name for node in nodes])

    def assemble_amendment(self, *settings, **changes):
        """Return the next version. `settings` change the session policy."""
        previous = open_directory(self.early_nodes[0]).load_latest_roster()
        if settings:
            policy = update_session_policy(previous.policy.session_policy, list(settings))
            changes["policy"] = {"sessions": policy}
        approvers = [
            node
            for node in [*self.early_nodes, *self.late_nodes]
            if open_directory(node).load_latest_roster().roster_id == previous.roster_id
        ]
        seed_signers = [previous.members[index].name for index in previous.neighbors[0][:3]]
        return adopt_changes(approvers, RosterChanges(**changes), seed_signers)

    def install_version(self, roster, nodes=None):
        """Install `roster` on `nodes`, by default all, and wait until those that it lists are ready."""
        install_roster(nodes or self.nodes, roster)
        listed_nodes = [node for node in nodes or self.nodes if roster.find_index(node.name) is not None]
        wait_for_version(listed_nodes, roster.version)

    def announce_session(self, topic, period="2027-01", indexes=None, **fields):
        """Announce as member 0, and wait until the members `indexes`, by default all, know the session."""
        session_id = wait_until(
            lambda: self.clients[0].create_session(
                create_document(topic, period, **fields), allow_repeat=True
            )
        )
        for index in indexes or range(len(self.nodes)):
            self.clients[index].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        return session_id

    def submit_cost(self, session_id, index, base_cost=2000):
        return wait_until(lambda: self.clients[index].submit_file(session_id, create_file(base_cost + index)))

    def submit_costs(self, session_id, indexes=None, base_cost=2000):
        for index in indexes or range(len(self.nodes)):
            self.submit_cost(session_id, index, base_cost)

    def finish_session(self, session_id, index=0):
        self.clients[0].close_session(session_id)
        return self.clients[index].wait_for_result(session_id, TIMEOUT_SECONDS)

    def replace_state(self, index, backup_file=None):
        """Stop the node, and give it `backup_file` or an empty disk."""
        node = self.nodes[index]
        stop_node(node, signal.SIGKILL)
        shutil.rmtree(node.state_directory)
        if backup_file is not None:
            os.mkdir(node.state_directory)
            shutil.copy(backup_file, Path(node.state_directory, DATABASE_FILE_NAME))


@contextlib.contextmanager
def run_alliance(directory, node_count=10, late_indexes=(), standing_indexes=()):
    alliance = StaggeredAlliance(directory, node_count, late_indexes, standing_indexes)
    try:
        alliance.start_nodes()
        wait_for_version(alliance.nodes, 1)
        yield alliance
    finally:
        alliance.cluster.stop()
