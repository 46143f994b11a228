"""Sessions on node processes, for the open bugs that the simulator cannot show."""

import contextlib
import subprocess
import sys
from pathlib import Path

from msgspec.structs import replace

from peermean.api.config import load_config, save_config
from peermean.api.proposals import ProposalRequest
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.statistics.profit.fleet import Fleet, FleetLane
from tests.alliance.support import create_document, create_file
from tests.node.support import TIMEOUT_SECONDS, wait_until


@contextlib.contextmanager
def run_members(directory, node_count=9, prepare=lambda cluster: None, **plan_options):
    """Yield the running cluster and a client for each node."""
    cluster = create_cluster(directory, create_plan(node_count, seed=1, **plan_options))
    prepare(cluster)
    try:
        cluster.start()
        yield cluster, [node.create_client() for node in cluster.nodes]
    finally:
        cluster.stop()


def update_config(node, **fields):
    path = Path(node.config_file)
    save_config(replace(load_config(path), **fields), path)


def announce_session(clients, topic, period="2026-12", **fields):
    session_id = wait_until(
        lambda: clients[0].create_session(create_document(topic, period, **fields), allow_repeat=True)
    )
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


def submit_costs(clients, session_id):
    for index, client in enumerate(clients):
        client.submit_file(session_id, create_file(2000 + index), allow_repeat=True)


def finish_session(clients, session_id):
    clients[0].close_session(session_id)
    results = [client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients]
    return results[0]


def run_first_pass(clients, topic, pass_count, pass_seconds=600):
    """The last member has a function and never answers, so a later pass stays open for `pass_seconds`."""
    objective = {"type": "profit", "pass_count": pass_count, "pass_seconds": pass_seconds}
    session_id = announce_session(clients, topic, max_volume=1000, objective=objective)
    for client in clients:
        linked_cost = (lambda loads: 0.0) if client is clients[-1] else None
        client.submit_fleet(session_id, Fleet([FleetLane("A-B", 1500, 40, 2200, 3)]), linked_cost)
    finish_session(clients, session_id)
    return session_id


def wait_for_answers(clients, session_id):
    """Return the ID of the open pass, once `clients` have committed their answers to it."""
    pass_id = wait_until(lambda: clients[0].get_prices(session_id).current_session)
    wait_until(
        lambda: all(item.wait_for_announcement(pass_id).input_state == "committed" for item in clients)
    )
    return pass_id


def amend_roster(clients, **changes):
    version = clients[0].get_node().rosters[-1].version + 1
    proposal = clients[0].propose_changes(ProposalRequest(**changes))
    for client in clients[1:]:
        client.approve_proposal(proposal.id)
    for client in clients:
        wait_until(lambda client=client: client.get_node().rosters[-1].version == version)
        wait_until(lambda client=client: client.get_node().ready)


def capture_output(*arguments):
    """Return both streams of a `peermean` command, whatever its exit code."""
    command = [sys.executable, "-m", "peermean", *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    return process.stdout + process.stderr


@contextlib.contextmanager
def run_node(node):
    """Run the stopped `node` without waiting for its readiness."""
    command = [sys.executable, "-m", "peermean", "node", "run", "--config", node.config_file]
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()
