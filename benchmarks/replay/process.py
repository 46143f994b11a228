"""One replayed node. It executes the driver's steps, which arrive on a pipe."""

import asyncio

import uvloop

from benchmarks.replay.close import CloseRoles
from benchmarks.replay.endpoint import Endpoint
from benchmarks.replay.entry import EntryRoles
from benchmarks.replay.logs import measure_process
from benchmarks.replay.messages import Hello
from peermean.membership.roster import Roster
from peermean.network.transport import Transport
from peermean.node.runtime.memory import configure_allocator, configure_garbage_collector
from peermean.node.runtime.scheduler import configure_thread_switching


def run_process(*arguments):
    configure_allocator()
    configure_garbage_collector()
    configure_thread_switching()
    uvloop.run(serve_steps(*arguments))


async def serve_steps(settings, topology, identity, directory, pipe):
    transport = Transport(
        identity, "127.0.0.1:0", lambda *batch: endpoint.receive_batch(*batch), lambda _: None
    )
    await transport.start()
    pipe.send(transport.listen_port)
    roster = Roster(pipe.recv())
    endpoint = Endpoint(settings, topology, identity, roster, transport, directory)
    transport.set_members(roster.members, [])
    peers = topology.list_entry_peers(endpoint.index) if settings.links == "standing" else set()

    def report_usage():
        usage = {
            "sent_kb": transport.bytes_sent / 1000,
            "received_kb": transport.bytes_received / 1000,
            "writes": transport.counters.frames_sent,
            "links": transport.connection_count,
            "commits": endpoint.store.commit_count,
        }
        pipe.send(usage | measure_process())

    steps = {
        "connect": lambda: endpoint.send_message(peers, Hello()),
        "submit": EntryRoles(endpoint, pipe.send).submit_input,
        "measure": report_usage,
    }
    if endpoint.is_holder:
        close_roles = CloseRoles(endpoint, pipe.send)
        steps["close"] = close_roles.close_sessions
        if settings.links == "standing":
            peers.update(close_roles.group)
    endpoint.loop.add_reader(pipe.fileno(), lambda: steps[pipe.recv()]())
    endpoint.commit_writes({"started": b""}, lambda: pipe.send(None))
    await asyncio.Event().wait()
