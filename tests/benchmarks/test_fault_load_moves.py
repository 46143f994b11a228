"""The fault load moves a node through `node backup`, and records an exit without a fault at once."""

import asyncio
import signal
import time
from pathlib import Path

from benchmarks.fault_load import faults, record
from benchmarks.fault_load.client import Owner
from benchmarks.fault_load.host import run_host
from benchmarks.fault_load.settings import Settings
from tests.alliance.support import create_document, create_file
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until

MOVED_MEMBER, KILLED_MEMBER = 3, 5


def test_moves_are_in_open_sessions_and_of_honest_members_without_a_disk_loss():
    settings = Settings(nodes=60, moves=4)
    schedule = faults.plan_faults(settings, settings.plan)
    moves = [fault for fault in schedule if fault.kind == faults.MOVE]
    assert [fault.start_seconds for fault in moves] == [
        60 * wave + seconds for wave in range(settings.waves) for seconds in (5, 7.5, 10, 12.5)
    ]
    disk_kinds = "old-disk", "empty-disk", faults.RUNNING_COPY
    faulty_members = {
        *settings.plan.strategies,
        *(item.member for item in schedule if item.kind in disk_kinds),
    }
    assert faulty_members.isdisjoint(fault.member for fault in moves)
    for wave in range(settings.waves):
        members = {fault.member for fault in moves[4 * wave : 4 * wave + 4]}
        assert len(members) == 4
        assert all(members.isdisjoint(settings.plan.roster.neighbors[member]) for member in members)
    other_faults = [fault for fault in schedule if fault.kind != faults.MOVE]
    assert other_faults == faults.plan_faults(Settings(nodes=60), settings.plan)


def test_moved_node_keeps_its_input_and_only_an_unplanned_exit_is_an_error(tmp_path, monkeypatch):
    move = faults.Fault(0.0, 600.0, MOVED_MEMBER, faults.MOVE)
    monkeypatch.setattr("benchmarks.fault_load.host.plan_faults", lambda *_: [move])
    monkeypatch.setattr(Owner, "poll_continuously", lambda _: asyncio.Event().wait())

    def list_events():
        events = record.read_records(tmp_path / "records").get(0, [])[1:]
        return [(type(event), event.member) for event in events]

    async def run_until_error(cluster):
        settings = Settings(
            nodes=len(cluster.nodes), cheater_share=0, cheating_waves=0, leader_strategies=(), lanes=12
        )
        start = record.Start(settings, 0, time.time())
        task = asyncio.create_task(run_host(cluster, start, tmp_path / "records", 600))
        await asyncio.to_thread(wait_until, lambda: (record.FaultEnd, MOVED_MEMBER) in list_events())
        cluster.nodes[KILLED_MEMBER].send_signal(signal.SIGKILL)
        await asyncio.to_thread(wait_until, lambda: (record.NodeError, KILLED_MEMBER) in list_events())
        task.cancel()

    with run_cluster(tmp_path / "cluster") as cluster:
        node = cluster.nodes[MOVED_MEMBER]
        with cluster.nodes[0].create_client() as organizer, node.create_client() as client:
            session_id = wait_until(lambda: organizer.create_session(create_document("van")))
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            wait_until(lambda: client.submit_file(session_id, create_file(2000)))
            old_inode = Path(node.state_directory).stat().st_ino
            asyncio.run(run_until_error(cluster))
            assert list_events() == [
                (record.FaultStart, MOVED_MEMBER),
                (record.FaultEnd, MOVED_MEMBER),
                (record.NodeError, KILLED_MEMBER),
            ]
            assert Path(node.state_directory).stat().st_ino != old_inode
            assert client.wait_for_input(session_id, TIMEOUT_SECONDS).input_state == "committed"
            assert client.get_session(session_id).has_input
