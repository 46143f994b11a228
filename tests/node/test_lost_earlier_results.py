"""A damaged result of a roster version without this member answers 503 and is fetched again."""

import asyncio
from unittest import mock

import pytest

from peermean.errors import UnavailableError
from peermean.node import process as node_process
from peermean.node.archive.earlier_result_store import OUTCOME_PREFIX, EarlierResultStore
from tests.node.test_archive import open_store
from tests.node.test_store import wait_until

SESSION_ID = "01" * 32


def test_lost_earlier_outcome_is_unavailable_until_a_repeated_fetch_succeeds(tmp_path, monkeypatch):
    monkeypatch.setattr(node_process, "FETCH_RETRY_SECONDS", 0)

    async def run():
        async with open_store(tmp_path, [OUTCOME_PREFIX + SESSION_ID]) as store:
            results, node = EarlierResultStore(store), mock.Mock(store=store)

            async def fetch_results():
                if node.earlier_results.fetch_results.call_count == 1:
                    raise UnavailableError("no neighbor is online")
                store.write(OUTCOME_PREFIX + SESSION_ID, b"outcome")

            node.get_health().status = "ready"
            node.earlier_results.fetch_results.side_effect = fetch_results
            with pytest.raises(UnavailableError, match="being fetched"):
                results.read_outcome(SESSION_ID)
            task = asyncio.create_task(node_process._fetch_lost_results(node))
            await wait_until(lambda: not store.list_lost_keys(""))
            task.cancel()
            assert results.read_outcome(SESSION_ID) == b"outcome"

    asyncio.run(run())
