"""Faults of the host that a node or a light member handles badly."""

import asyncio
import errno
import os
import tempfile
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

from peermean.api.config import load_config
from peermean.errors import InvalidInputError
from peermean.light.store import LightStore
from peermean.membership.identity import Identity
from peermean.network.tls import create_client_context
from peermean.node.runtime.guarded_tasks import run_guarded
from peermean.node.workers import solver_worker
from peermean.storage.database import Database
from peermean.storage.store_format import CorruptionError
from peermean.testing.simulator import create_members
from tests.network.harness import wait_until
from tests.node.test_aborted_jobs import open_engines
from tests.node.test_database import commit_values, read_values, write_image
from tests.open_bugs.support import describe_error, expect_failure, parametrize_trigger, require_condition


@expect_failure("only the engines' jobs are counted, and a restart within the process resets the counter")
def test_failed_background_task_counts_as_a_job_failure(tmp_path):
    async def count_failures():
        async with open_engines(tmp_path) as (store, engines):

            async def fail_after_write():
                store.write("key", b"half")
                raise KeyError

            await asyncio.gather(
                run_guarded(engines.scheduler.guard, fail_after_write()), return_exceptions=True
            )
            require_condition(store.is_stopped, "the task was not aborted")
            return engines.scheduler.failure_count

    assert asyncio.run(count_failures()) == 1


@parametrize_trigger("directory_name", ".", "missing", "each TLS context passes its key through a file")
def test_node_needs_no_writable_temporary_directory(tmp_path, monkeypatch, directory_name):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / directory_name))
    assert not describe_error(OSError, create_client_context, Identity.generate("alice"))


@expect_failure("every failed read is invalid input, whose exit code the systemd unit does not restart")
def test_transient_read_error_is_no_invalid_configuration(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, os.strerror(errno.EIO))))
    assert not describe_error(Exception, load_config, tmp_path).startswith(InvalidInputError.__name__)


@expect_failure("with an exclusive lock, SQLite keeps its journal until the command ends")
def test_light_store_erases_a_deleted_record_at_the_commit(tmp_path):
    secret = b"a share of an input"
    with closing(LightStore(tmp_path)) as store:
        store.write("share", secret)
        store.commit()
        store.delete_prefix("share")
        store.commit()
        assert not [path.name for path in tmp_path.iterdir() if secret in path.read_bytes()]


@parametrize_trigger("version_count", 1, 2, "each roster version has its own lock for the solver")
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


@parametrize_trigger("copy_count", 1, 2, "an unreadable log record discards the whole store")
def test_damaged_log_record_loses_no_other_value(tmp_path, copy_count):
    with closing(Database(tmp_path)) as database:
        for values in ({"lock/period": b"held"}, {"first": b"a damaged record"}, {"second": b"intact"}):
            commit_values(database, values)
    write_image(
        tmp_path, database.path.read_bytes().replace(b"a damaged record", b"A DAMAGED RECORD", copy_count)
    )
    assert not describe_error(CorruptionError, read_values, tmp_path)
