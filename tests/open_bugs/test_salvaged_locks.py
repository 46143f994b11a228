"""A salvaged log lists values whose pages later transactions have reused."""

import asyncio

from tests.node.test_archive import open_store
from tests.node.test_archived_repeats import damage_log_after_pass, run_archiver_once
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("is_first_pass", False, True, "a log from before the first pass ignores the archive")
def test_salvage_after_a_pass_loses_no_lock(tmp_path, is_first_pass):
    async def list_lost_keys():
        await damage_log_after_pass(tmp_path, is_first_pass)
        async with open_store(tmp_path) as store:
            await run_archiver_once(store)
            return store.list_lost_keys("")

    assert asyncio.run(list_lost_keys()) == []
