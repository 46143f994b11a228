import asyncio
import json
from unittest import mock

import pytest

from peermean.node.runtime import scheduler as scheduler_module
from peermean.node.runtime.logs import JsonFormatter
from peermean.node.runtime.scheduler import Scheduler


class JobList:
    running_instance_count = 0

    def __init__(self, *jobs):
        self.jobs = list(jobs)

    def has_jobs(self):
        return bool(self.jobs)

    def run_job(self):
        if not self.jobs:
            return False
        self.jobs.pop(0)()
        return True


def run_sources(sources, on_slice_end=lambda: None, contention=0.0):
    async def run():
        scheduler = Scheduler(on_slice_end, mock.Mock(write_count=0, is_stopped=False))
        scheduler.sources += sources
        scheduler.contention = contention
        scheduler.wake()
        for _ in range(20):
            await asyncio.sleep(0)
        return scheduler

    return asyncio.run(run())


def test_sources_take_turns_and_each_slice_is_flushed(monkeypatch):
    monkeypatch.setattr(scheduler_module, "MIN_SLICE_SECONDS", 0)
    events = []
    sources = [
        JobList(*[lambda name=name: events.append(name)] * count) for name, count in (("a", 3), ("b", 1))
    ]
    run_sources(sources, lambda: events.append("|"))
    assert "".join(events) == "|ab||a||a||"


def test_failing_job_is_logged_without_its_message_and_later_jobs_run(caplog):
    events = []
    cost = "1873.25"
    scheduler = run_sources([JobList(lambda: int(cost), lambda: events.append("next"))])
    assert (events, scheduler.failure_count) == (["next"], 1)
    line = JsonFormatter().format(caplog.records[0])
    assert json.loads(line)["exception"] == "ValueError"
    assert cost not in line


@pytest.mark.parametrize(("instance_count", "contention", "sleep_count"), [(6, 3, 1), (6, 0, 0), (0, 3, 0)])
def test_only_a_contended_node_with_running_instances_sleeps(
    monkeypatch, instance_count, contention, sleep_count
):
    sleeps = []
    clock = mock.Mock(monotonic=lambda: 0.0, thread_time=lambda: 0.0, sleep=sleeps.append)
    monkeypatch.setattr(scheduler_module, "time", clock)
    events = []
    source = JobList(*[lambda: events.append("job")] * 3)
    source.running_instance_count = instance_count
    scheduler = run_sources([source], lambda: events.append("flush"), contention)
    assert (events.count("job"), events[-1]) == (3, "flush")
    assert (len(sleeps), sum(sleeps)) == (sleep_count, scheduler.slept_seconds)


def test_chain_of_callbacks_ends_before_the_job_after_a_long_one(monkeypatch):
    for name in ("MIN_SLICE_SECONDS", "LONG_SLICE_SECONDS"):
        monkeypatch.setattr(scheduler_module, name, 0)
    events = []

    async def dial_peer():
        for _ in range(3):
            await asyncio.sleep(0)
        events.append("connected")

    run_sources([JobList(lambda: asyncio.ensure_future(dial_peer()), lambda: events.append("job"))])
    assert events == ["connected", "job"]
