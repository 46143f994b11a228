"""Generated requests of a full and of a light member fail no job of a node process."""

import asyncio
import json
import random
import signal
import typing

import msgspec
import pytest

from peermean.api import light
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.light.gateways import Gateways
from peermean.network.transport import Transport
from peermean.node.runtime.batches import decode_batch
from peermean.node.runtime.peer_requests import PEER_REQUEST_TAG, PeerRequests, Request
from peermean.testing.random_values import ValueGenerator
from tests.node.support import MEMBER_COUNT, finish_session, open_session, wait_until

REQUESTS_PER_TYPE = 40
TARGET = 1


def is_well_formed(request):
    """A node drops the others without a reply."""
    try:
        return bool(msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=type(request)))
    except msgspec.ValidationError:
        return False


async def send_peer_requests(plan, requests):
    """The sender is the organizer, because only that gets an answer about the turnout."""

    def receive_batch(name, data):
        if (batch := decode_batch(data)).roster_tag == PEER_REQUEST_TAG:
            peer_requests.handle_frame(name, batch.frames[0])

    name = plan.get_name(TARGET)
    transport = Transport(plan.get_identity(0), None, receive_batch, lambda _: None)
    peer_requests = PeerRequests(transport, lambda _: False)
    transport.set_members(plan.roster.members, [name])
    transport.start_dialing()
    try:
        return [await peer_requests.send_request(name, request, 5) for request in requests]
    finally:
        await transport.close()


async def send_light_queries(plan, queries):
    gateways = Gateways(plan.get_any_identity(MEMBER_COUNT), lambda *_: None)
    try:
        return [await gateways._send_query(plan.roster.members[TARGET], query) for query in queries]
    finally:
        await gateways.close()


@pytest.mark.parametrize(
    ("request_type", "send_requests"), [(Request, send_peer_requests), (light.Query, send_light_queries)]
)
def test_generated_requests_cause_no_error(tmp_path, request_type, send_requests):
    plan = create_plan(MEMBER_COUNT, seed=1, light_member_count=1)
    cluster = create_cluster(tmp_path, plan)
    try:
        cluster.start()
        clients = [node.create_client() for node in cluster.nodes]
        finished_id, market = open_session(clients, seed=1)
        finish_session(clients, finished_id, market)
        open_id, _ = open_session(clients, seed=2)
        cluster.nodes[0].send_signal(signal.SIGKILL)
        wait_until(lambda: cluster.nodes[0].get_running_pid() is None)
        generator = ValueGenerator(random.Random(1), MEMBER_COUNT)
        generator.identifiers = [bytes.fromhex(finished_id), bytes.fromhex(open_id)]
        requests = list(map(generator.generate_value, typing.get_args(request_type) * REQUESTS_PER_TYPE))
        requests = [request for request in requests if is_well_formed(request)]
        replies = asyncio.run(send_requests(plan, requests))
        lines = map(json.loads, cluster.nodes[TARGET].log_file.read_text().splitlines())
        assert [line for line in lines if line["level"] == "error"] == []
        assert clients[TARGET].get_health().status == "ready"
        answered_types = {type(request) for request, reply in zip(requests, replies, strict=True) if reply}
        assert len(answered_types) > 3
    finally:
        cluster.stop()
