"""A request that follows any response is later than each request that the node had begun before that."""

import asyncio
import socket
from contextlib import ExitStack
from unittest import mock

from aiohttp.streams import StreamReader
from aiohttp.test_utils import make_mocked_request

from peermean.node.http.arrivals import ArrivalTracker


def create_request(method, connection):
    transport = mock.Mock(get_extra_info={"socket": connection}.get, is_closing=lambda: False)
    return make_mocked_request(method, "/", transport=transport, payload=mock.Mock(spec=StreamReader))


def test_upload_follows_an_unanswered_request_that_a_status_has_shown():
    """The status needs fewer iterations of a busy event loop than the first request takes to settle."""

    async def bound_start_times(abandoned, status, kept):
        tracker = ArrivalTracker()
        await tracker.record_response(create_request("GET", kept), None)
        await asyncio.sleep(0.05)
        for client in clients:
            client.sendall(b"x")
        _, latest_time = tracker.bound_start_time(create_request("PUT", abandoned))
        await tracker.record_response(create_request("GET", status), None)
        clients[2].sendall(b"x")
        return latest_time, tracker.bound_start_time(create_request("PUT", kept))[0]

    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        clients = [stack.enter_context(socket.create_connection(server.getsockname())) for _ in range(3)]
        connections = [stack.enter_context(server.accept()[0]) for _ in clients]
        first_latest_time, second_earliest_time = asyncio.run(bound_start_times(*connections))
    assert second_earliest_time >= first_latest_time
