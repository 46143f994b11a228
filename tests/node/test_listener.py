"""An API that has stopped serves no connection, whenever that was accepted."""

import asyncio
import signal
import socket
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest
import uvloop
from aiohttp import web

from peermean.errors import ConflictError
from peermean.node.http.arrivals import add_arrival_tracker
from peermean.node.http.listener import accept_connections
from peermean.node.http.requests import check_client_connected
from tests.node.support import read_log_events, run_cluster
from tests.node.test_acknowledged_inputs import pause_nodes
from tests.node.test_recovery import stop_node

READ_TIMEOUT_SECONDS = 30
REQUEST = b"GET / HTTP/1.1\r\nHost: node\r\n\r\n"


async def connect_before_stop(iteration_count):
    """Return the reply of the stopped API on a connection from `iteration_count` loop iterations earlier."""
    loop, application = asyncio.get_running_loop(), web.Application()
    add_arrival_tracker(application)
    runner = web.AppRunner(application, shutdown_timeout=0.1)
    await runner.setup()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    connections = []  # As in a node, a reference keeps the garbage collector from closing them.
    async with accept_connections(runner, *address, None, connections.append):
        # The cleanup waits for this idle connection, and runs the loop meanwhile.
        reader, writer = await asyncio.open_connection(*address)
        writer.write(REQUEST)
        await reader.readline()
        client = socket.create_connection(address)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
    await runner.cleanup()
    writer.close()
    with client:
        client.setblocking(False)
        try:
            await loop.sock_sendall(client, REQUEST)
            return await asyncio.wait_for(loop.sock_recv(client, 2**10), READ_TIMEOUT_SECONDS)
        except ConnectionError:
            return b""


@pytest.mark.parametrize("iteration_count", range(8))
def test_connection_that_is_accepted_during_a_restart_is_closed(iteration_count):
    assert uvloop.run(connect_before_stop(iteration_count)) == b""


async def request_before_stop(iteration_count):
    application = web.Application()
    add_arrival_tracker(application)
    runner = web.AppRunner(application, shutdown_timeout=0.1)
    await runner.setup()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    async with accept_connections(runner, *address, None):
        client = socket.create_connection(address)
        client.sendall(REQUEST)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
    await runner.cleanup()
    client.close()


@pytest.mark.parametrize("iteration_count", range(8))
def test_request_that_arrives_during_a_stop_logs_no_error(iteration_count, caplog):
    uvloop.run(request_before_stop(iteration_count))
    assert [record.getMessage() for record in caplog.records if record.levelname == "ERROR"] == []


def test_client_that_leaves_before_100_continue_causes_no_error(tmp_path):
    with run_cluster(tmp_path, node_count=9) as cluster:
        node = cluster.nodes[0]
        url = urlsplit(node.api_url)
        with pause_nodes([node]), socket.create_connection((url.hostname, url.port)) as client:
            client.sendall(
                b"PUT / HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n"
            )
        node.create_client().get_node()
        stop_node(node, signal.SIGTERM)
        assert not [event for event in read_log_events(node) if event.startswith("Error handling")]


def test_closed_socket_of_an_open_transport_is_a_disconnection():
    with socket.socket() as connection:
        transport = Mock(is_closing=lambda: False, get_extra_info=lambda _: connection)
    with pytest.raises(ConflictError, match="has closed the connection"):
        check_client_connected(Mock(transport=transport))
