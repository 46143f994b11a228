"""Releases before 0.4.0 stored a withdrawal only with its session. It still covers the whole period."""

import asyncio
import time
from pathlib import Path

import pytest

from peermean.storage.migrations import open_database
from peermean.storage.store import Store
from tests.node import test_standing_rules as rules
from tests.node.support import TIMEOUT_SECONDS, archive_sessions, run_cluster, wait_until


async def delete_period_records(node):
    store = Store(open_database(Path(node.state_directory)), on_corruption=pytest.fail)
    assert len(store.list_keys("node/withdrawn-periods/")) == 2
    store.delete_prefix("node/withdrawn-periods/")
    await store.close()


def test_withdrawal_from_an_open_or_archived_session_covers_its_period(tmp_path):
    with run_cluster(tmp_path, rules.configure_rules) as cluster:
        organizer, member = (node.create_client() for node in cluster.nodes[:2])

        def announce_period(period):
            return rules.announce_session(cluster, "withdrawn", period, closes_at=time.time() + 3600)

        rules.write_file(cluster, "withdrawn", "lane,cost\nA,2100\n")
        for period in ("open", "archived"):
            rules.wait_for_input(member, session_id := announce_period(period))
            member.withdraw_input(session_id)
        organizer.cancel_session(session_id)
        member.wait_until_final(session_id, TIMEOUT_SECONDS)
        cluster.stop()
        asyncio.run(delete_period_records(cluster.nodes[1]))
        archive_sessions(cluster, cluster.nodes[1])
        cluster.start()
        wait_until(lambda: organizer.get_node().ready and member.get_node().ready)
        for period in ("open", "archived"):
            session_id = announce_period(period)
            wait_until(lambda item=session_id: "you withdrew from" in rules.wait_for_rejection(member, item))
        member.submit_file(session_id, b"lane,cost\nA,2100\n")
        organizer.cancel_session(session_id)
        # The manual input has ended the withdrawal, and now pauses the rule itself.
        session_id = announce_period("archived")
        wait_until(lambda: "come from the file" in rules.wait_for_rejection(member, session_id))
        assert "you withdrew from" not in rules.wait_for_rejection(member, session_id)
