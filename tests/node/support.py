"""Helpers for tests that run real node processes."""

import asyncio
import contextlib
import json
import re
import time
from pathlib import Path

import pytest

from peermean.api.config import load_config
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import UnavailableError
from peermean.files.options import ReadOptions
from peermean.membership.identity import Identity
from peermean.node.archive.archiver import Archiver
from peermean.node.runtime.roster_watcher import RosterWatcher
from peermean.protocol.sessions.repeats import FILTER_PREFIX
from peermean.storage.migrations import open_database
from peermean.storage.store import Store
from peermean.testing.freight import generate_market

MEMBER_COUNT = 10
TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def run_cluster(
    directory, prepare=lambda cluster: None, node_count=MEMBER_COUNT, cheaters=None, **plan_options
):
    cluster = create_cluster(directory, create_plan(node_count, cheaters=cheaters, seed=1, **plan_options))
    prepare(cluster)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


def wait_until(predicate):
    """Return the first true value of `predicate`. A node that is restarting counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(UnavailableError):
            if value := predicate():
                return value
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)


def archive_sessions(cluster, node):
    """Archive every finished session of the stopped `node`, and return all values before and after."""

    async def run_archiver():
        store = Store(open_database(Path(node.state_directory)), on_corruption=pytest.fail)
        store.load_secrets(Identity.load(load_config(Path(node.config_file)).key_file).store_secrets)
        values = {key: store.read(key) for key in store.list_keys("")}
        watcher = RosterWatcher(cluster.directory / "rosters")
        watcher.refresh()
        await Archiver(store).archive_sessions(watcher.rosters, retained_count=0)
        assert not [
            key for key in store.list_recent_keys("") if re.search("/(finished|outcome|history)/", key)
        ]
        later_values = {
            key: store.read(key)
            for key in store.list_keys("")
            if not key.startswith(("store/", FILTER_PREFIX))
        }
        await store.close()
        return values, later_values

    return asyncio.run(run_archiver())


def open_session(clients, seed, lane_count=20, approves_terms=True):
    """Announce a session with its own topic and data, and submit every member's file."""
    indexes = [int(client.get_node().name[-4:]) for client in clients]
    market = generate_market(max(indexes) + 1, lane_count, seed)
    session_id = clients[0].create_session(market.get_spec_document(f"topic-{seed}", "2027-01"))
    for index, client in zip(indexes, clients, strict=True):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        # Each market has other ranges, and its costs can resemble an earlier one's by chance.
        options = ReadOptions(approve_terms=session_id) if approves_terms else ReadOptions()
        client.submit_file(session_id, market.get_csv(index), options)
    return session_id, market


def finish_session(clients, session_id, market):
    """Close the session, and check that `clients` report one result that equals the direct computation."""
    clients[0].close_session(session_id)
    result, *other_results = (client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients)
    assert other_results == [result] * len(other_results)
    expected = market.compute_expected(int(name[-4:]) for name in result.counted)
    assert [lane.count for lane in result.lanes] == expected.counts.tolist()
    assert any(lane.count >= 5 for lane in result.lanes)
    for index, lane in enumerate(result.lanes):
        assert lane.mean == (expected.get_mean(index) if lane.count >= 5 else None)
    return result


def read_log_events(node):
    return [json.loads(line)["event"] for line in node.log_file.read_text().splitlines()]
