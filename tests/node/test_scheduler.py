import asyncio
import json

from peermean.node import scheduler as scheduler_module
from peermean.node.logs import JsonFormatter
from peermean.node.scheduler import Scheduler


class JobList:
    running_session_count = 0

    def __init__(self, *jobs):
        self.jobs = list(jobs)

    def run_job(self):
        if not self.jobs:
            return False
        self.jobs.pop(0)()
        return True


def run_sources(sources, on_slice_end=lambda: None):
    async def run():
        scheduler = Scheduler(on_slice_end)
        scheduler.sources += sources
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
    assert "".join(events) == "ab|a|a||"


def test_failing_job_is_logged_without_its_message_and_later_jobs_run(caplog):
    events = []
    cost = "1873.25"
    scheduler = run_sources([JobList(lambda: int(cost), lambda: events.append("next"))])
    assert (events, scheduler.failure_count) == (["next"], 1)
    line = JsonFormatter().format(caplog.records[0])
    assert json.loads(line)["exception"] == "ValueError"
    assert cost not in line


def test_node_with_many_sessions_sleeps_once_after_a_batch(monkeypatch):
    sleeps = []
    monkeypatch.setattr(scheduler_module.time, "sleep", sleeps.append)
    events = []
    source = JobList(*[lambda: events.append("job")] * 3)
    source.running_session_count = 40
    scheduler = run_sources([source], lambda: events.append("flush"))
    assert events == ["job", "job", "job", "flush", "flush"]
    assert sleeps == [scheduler.slept_seconds]
