"""The file shrinks after its sessions have ended, and a crash or a read meanwhile loses nothing."""

import asyncio
import itertools
import random
from contextlib import closing

import pytest

from peermean.storage import database as database_module
from peermean.storage import store as store_module
from peermean.storage.database import DATABASE_FILE_NAME, Database
from tests.node.test_database import (
    commit_values,
    mix_sectors,
    read_values,
    record_synchronized_images,
    write_image,
)
from tests.node.test_database_damage import flip_bit, read_index, read_state
from tests.node.test_store import create_durable_future, open_store, wait_until

SHARES = {f"entry/shares/record/{index}": bytes([index]) * 50_000 for index in range(40)}


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(database_module, "MIN_FREE_LOG_BYTES", 3000)
    monkeypatch.setattr(database_module, "MAX_UNUSED_BYTES", 100_000)
    monkeypatch.setattr(database_module, "MAX_MOVED_BYTES", 20_000)


def fill_and_delete_shares(database, generator):
    """Return the remaining values. They and both logs are behind the pages of the shares."""
    prefixes = ("outcome", "submission", "entry/shares/record/open")
    values = {f"{prefix}/{index}": generator.randbytes(9000) for prefix in prefixes for index in range(3)}
    commit_values(database, SHARES)
    values |= {f"lock/{index}": generator.randbytes(400) for index in range(50)}
    for transaction in (values, {}):
        commit_values(database, transaction, is_checkpoint=True)
    commit_values(database, dict.fromkeys(SHARES))
    return values


@pytest.mark.parametrize("seed", range(3))
def test_power_loss_or_read_during_a_compaction_finds_every_value(tmp_path, monkeypatch, seed):
    generator = random.Random(seed)
    with closing(Database(tmp_path)) as database:
        values, is_incomplete = fill_and_delete_shares(database, generator), True
        assert database.needs_compaction
        while is_incomplete:
            with monkeypatch.context() as patch:
                images = record_synchronized_images(patch, database.path)
                is_incomplete = database.stage_compaction()
                assert {key: database.read(key) for key in values} == values
                database.commit()
            assert {key: database.read(key) for key in values} == values
            for old_image, new_image in itertools.pairwise(images):
                image = mix_sectors(generator, old_image, new_image)
                assert read_values(write_image(tmp_path / "crashed", image)) == values
            truncated_image = images[-1][: database.path.stat().st_size]
            assert read_values(write_image(tmp_path / "crashed", truncated_image)) == values
        assert not database.needs_compaction
        assert database.path.stat().st_size < 600_000
        commit_values(database, SHARES)
    assert read_state(tmp_path) == (values | SHARES, [], 0)


def test_compaction_keeps_damage_repairable_and_a_lost_key_lost(tmp_path):
    with closing(Database(tmp_path)) as database:
        values, index = fill_and_delete_shares(database, random.Random(1)), read_index(tmp_path)
        for key in ("outcome/2", "submission/2", "entry/shares/record/open/2"):
            flip_bit(database.path, index[key].offset)
        for is_incomplete in iter(database.stage_compaction, None):
            database.commit()
            if not is_incomplete:
                break
    assert read_index(tmp_path)["outcome/2"].offset < index["outcome/2"].offset
    del values["outcome/2"]
    assert read_state(tmp_path) == (values, ["outcome/2"], 2)


def test_running_store_shrinks_beside_its_commits(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "CHECKPOINT_DELAY_SECONDS", 0.01)
    monkeypatch.setattr(store_module, "COMPACTION_DELAY_SECONDS", 0.01)
    values = {f"outcome/{index}": bytes([index]) * 9000 for index in range(10)}

    async def run_store():
        async with open_store(tmp_path) as store:
            for item in (SHARES | values).items():
                store.write(*item)
            await create_durable_future(store)
            store.delete_prefix("entry/")

            def has_shrunk():
                values["submission/1"] = random.randbytes(600)
                store.write("submission/1", values["submission/1"])
                assert {key: store.read(key) for key in values} == values
                return (tmp_path / DATABASE_FILE_NAME).stat().st_size < 500_000

            await wait_until(has_shrunk)

    asyncio.run(run_store())
    assert read_state(tmp_path) == (values, [], 0)
