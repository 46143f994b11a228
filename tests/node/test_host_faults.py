"""Faults of the host, and the resources that a node or a light member uses on it."""

import asyncio
import errno
import os
import tempfile
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from peermean.api.config import load_config
from peermean.errors import UnavailableError
from peermean.light.store import LightStore
from peermean.membership.identity import Identity
from peermean.network.tls import create_client_context
from peermean.node.runtime.guarded_tasks import run_guarded
from peermean.node.workers import solver_worker
from peermean.testing.simulator import create_members
from tests.network.harness import wait_until
from tests.node.test_aborted_jobs import open_engines
from tests.open_bugs.support import describe_error


def test_failed_background_task_counts_as_a_job_failure(tmp_path):
    async def count_failures():
        async with open_engines(tmp_path) as (store, engines):

            async def fail_after_write():
                store.write("key", b"half")
                raise KeyError

            await asyncio.gather(
                run_guarded(engines.scheduler.guard, fail_after_write()), return_exceptions=True
            )
            assert store.is_stopped
            return engines.scheduler.failure_count

    assert asyncio.run(count_failures()) == 1


@pytest.mark.parametrize("directory_name", [".", "missing"])
def test_node_needs_no_writable_temporary_directory(tmp_path, monkeypatch, directory_name):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / directory_name))
    assert not describe_error(OSError, create_client_context, Identity.generate("alice"))


def test_transient_read_error_is_no_invalid_configuration(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, os.strerror(errno.EIO))))
    for load_file in (load_config, Identity.load):
        with pytest.raises(UnavailableError, match="cannot read"):
            load_file(tmp_path)


def test_light_store_erases_a_deleted_record_at_the_commit(tmp_path):
    secret = b"a share of an input"
    with closing(LightStore(tmp_path)) as store:
        store.write("share", secret)
        store.commit()
        store.delete_prefix("share")
        store.commit()
        assert not [path.name for path in tmp_path.iterdir() if secret in path.read_bytes()]


@pytest.mark.parametrize("version_count", [1, 2])
def test_one_solver_process_runs_at_a_time(tmp_path, monkeypatch, version_count):
    running_counts, running_solves = [], []

    async def run_worker(solve, *arguments):
        running_solves.append(solve)
        running_counts.append(len(running_solves))
        await asyncio.sleep(0.1)
        running_solves.remove(solve)
        return b""

    async def solve_twice():
        async with open_engines(tmp_path) as (_, engines):
            hosts = [engines._create_host(create_members(9, 8, seed)[1]) for seed in range(version_count)]
            for host in (hosts[0], hosts[-1]):
                host.call_when_solved(Mock(), Mock())
            await wait_until(lambda: len(running_counts) == 2 and not running_solves)

    monkeypatch.setattr(solver_worker, "run_worker", run_worker)
    asyncio.run(solve_twice())
    assert max(running_counts) == 1
