"""What the examples share: a temporary cluster, and one session on it with a client per member."""

import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster

MEMBER_COUNT = 12
TIMEOUT_SECONDS = 120


@contextmanager
def start_alliance():
    """Yield a client for each member's node. The first member is the organizer."""
    with tempfile.TemporaryDirectory(prefix="peermean-example-") as directory, ExitStack() as resources:
        cluster = create_cluster(Path(directory), create_plan(MEMBER_COUNT))
        resources.callback(cluster.stop)
        cluster.start()
        yield [resources.enter_context(node.create_client()) for node in cluster.nodes]


def announce_session(clients, session):
    session_id = clients[0].create_session(session)
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


def finish_session(clients, session_id):
    """Close the session and return its lanes by name."""
    clients[0].close_session(session_id)
    return {lane.lane: lane for lane in clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).lanes}


def format_price(lane):
    """A price that one or two members could have steered is withheld. That depends on the noise."""
    if lane.price is None:
        return f"price withheld as {lane.withheld_reason}"
    return f"price {lane.price:.2f}, within {lane.price_tolerance:.2f}"
