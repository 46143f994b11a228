import asyncio
import json
import math
import time
from unittest import mock

from peermean.node.runtime import scheduler as scheduler_module
from peermean.node.runtime.logs import JsonFormatter
from peermean.node.runtime.scheduler import Scheduler
from peermean.protocol.components.runtime import Runtime
from peermean.protocol.core.job_queue import JobQueue
from tests.node.test_store import open_store


class JobList:
    next_job_priority = 0

    def __init__(self, *jobs):
        self.jobs = list(jobs)

    def has_jobs(self):
        return bool(self.jobs)

    def run_job(self):
        if not self.jobs:
            return False
        self.jobs.pop(0)()
        return True


def run_sources(sources, on_slice_end=lambda: None):
    async def run():
        scheduler = Scheduler(on_slice_end, mock.Mock(write_count=0, is_stopped=False))
        scheduler.sources += sources
        scheduler.wake()
        for _ in range(20):
            await asyncio.sleep(0)
        return scheduler

    return asyncio.run(run())


def test_sources_take_turns_and_each_slice_is_flushed(monkeypatch):
    monkeypatch.setattr(scheduler_module, "MAX_SLICE_SECONDS", 0)
    events = []
    sources = [
        JobList(*[lambda name=name: events.append(name)] * count) for name, count in (("a", 3), ("b", 1))
    ]
    run_sources(sources, lambda: events.append("|"))
    assert "".join(events) == "|ab||a||a||"


def test_frames_of_urgent_jobs_leave_before_a_less_urgent_job(monkeypatch):
    for name in ("MIN_SLICE_SECONDS", "MAX_SLICE_SECONDS", "MAX_FRAME_DELAY_SECONDS"):
        monkeypatch.setattr(scheduler_module, name, math.inf)
    events, runtime = [], object.__new__(Runtime)
    runtime._job_queue = JobQueue()
    for priority, name in ((9, "history"), (0, "vote"), (0, "share"), (9, "deletion")):
        runtime._job_queue.add_job(priority, lambda name=name: events.append(name))
    run_sources([runtime], lambda: events.append("|"))
    assert events == ["|", "vote", "share", "|", "history", "deletion", "|"]


def test_failing_job_is_logged_without_its_message_and_later_jobs_run(caplog):
    events = []
    cost = "1873.25"
    scheduler = run_sources([JobList(lambda: int(cost), lambda: events.append("next"))])
    assert (events, scheduler.failure_count) == (["next"], 1)
    line = JsonFormatter().format(caplog.records[0])
    assert json.loads(line)["exception"] == "ValueError"
    assert cost not in line


def test_commits_and_frames_are_released_within_one_long_iteration_of_the_loop(tmp_path):
    async def run():
        async with open_store(tmp_path) as store:
            queued_replies, sent_replies = [], []
            scheduler = Scheduler(lambda: sent_replies.extend(queued_replies[len(sent_replies) :]), store)

            def handle_request(index):
                store.write(f"key/{index}", b"value")
                store.call_when_durable(lambda: queued_replies.append((index, store.commit_count)))

            for index in range(60_000):  # The loop does not run meanwhile.
                scheduler.run_callback(handle_request, index)
                scheduler.flush_overdue_output()
                time.sleep(0.001)
                if store.commit_count == 3:
                    break
            assert [index for index, _ in sent_replies] == list(range(len(sent_replies)))
            assert {commit_count for _, commit_count in sent_replies} == {1, 2, 3}

    asyncio.run(run())


def test_chain_of_callbacks_ends_before_the_job_after_a_long_one(monkeypatch):
    for name in ("MAX_SLICE_SECONDS", "LONG_SLICE_SECONDS"):
        monkeypatch.setattr(scheduler_module, name, 0)
    events = []

    async def dial_peer():
        for _ in range(3):
            await asyncio.sleep(0)
        events.append("connected")

    run_sources([JobList(lambda: asyncio.ensure_future(dial_peer()), lambda: events.append("job"))])
    assert events == ["connected", "job"]


def test_jobs_get_as_much_time_as_the_frames_before_them(monkeypatch):
    clock, events = mock.Mock(), []
    clock.monotonic.return_value = 0
    monkeypatch.setattr(scheduler_module, "time", clock)

    def run_for(seconds, event):
        clock.monotonic.return_value += seconds
        events.append(event)

    async def run():
        scheduler = Scheduler(lambda: None, mock.Mock(write_count=0, is_stopped=False))
        scheduler.sources.append(JobList(*[lambda: run_for(1 / 128, "j")] * 100))
        scheduler.wake()
        for seconds in (1 / 32, 2):
            run_for(seconds, "|")
            while events[-1] == "|":
                await asyncio.sleep(0)
        scheduler.stop()

    asyncio.run(run())
    assert "".join(events) == "|" + 4 * "j" + "|" + 32 * "j"
