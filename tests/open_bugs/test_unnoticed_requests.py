"""A member's request is overridden or voided without a notice."""

import asyncio
import socket
import time
from types import SimpleNamespace

from peermean.node.http import arrivals
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_joint_restores import collect_answers, create_backups, restore_backups

MEMBER = 3


@parametrize_trigger("body_size", 2000, 100, "a small body is taken to arrive with its headers")
def test_stalled_upload_on_a_reused_connection_is_dated_before_its_body(monkeypatch, body_size):
    async def measure_lateness(client, connection):
        tracker = arrivals.ArrivalTracker()
        client.sendall(b"headers")
        await asyncio.sleep(0.1)
        withdrawal_time = time.monotonic_ns()
        await asyncio.sleep(0.3)
        client.sendall(bytes(body_size))
        require_condition(connection.recv(7 + body_size, socket.MSG_WAITALL), "nothing has arrived")
        monkeypatch.setattr(arrivals, "get_socket", lambda _: connection)
        request = SimpleNamespace(content_length=body_size, body_exists=True, headers={})
        return tracker.bound_start_time(request)[0] - withdrawal_time

    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
        server.accept()[0] as connection,
    ):
        lateness = asyncio.run(measure_lateness(client, connection))
    assert lateness < 0


@parametrize_trigger("is_file_copy", False, True, "a file copy has no mark, and no witness exposes it")
def test_member_learns_that_a_joint_restore_has_voided_its_input(is_file_copy):
    network = Network()
    session_id = network.announce_session("January")
    backups = create_backups(network, MEMBERS)
    if is_file_copy:
        backups[MEMBER] = dict(network.nodes[MEMBER].disk)
    network.submit_inputs(session_id)
    restore_backups(network, backups)
    network.run_for(60)
    require_condition(
        {status for status, _ in collect_answers(network, session_id)} == {"refused"}, "not refused"
    )
    record = network.get_member(MEMBER).engines[0].lifecycle.registry.get_record(bytes.fromhex(session_id))
    assert record.may_have_lost_input
