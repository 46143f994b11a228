"""A file past a limit is refused before it is parsed, and the worker bounds whatever the limits miss."""

import asyncio
import os
import signal
import time
import tracemalloc
from functools import partial

import psutil
import pytest

from peermean.errors import LimitExceededError, UnavailableError
from peermean.files.costs.submissions import parse_file_for_encoded_spec
from peermean.files.options import ReadOptions
from peermean.node.workers.uploads import run_worker
from peermean.statistics.spec import encode_spec
from tests.files.support import SPEC, create_workbook, read_costs, replace_in_workbook

WORKBOOK = create_workbook([["lane", "cost"], ["SEA-PDX", 700]])
SHEET = "xl/worksheets/sheet1.xml"


@pytest.mark.parametrize(
    ("part_name", "old", "element", "count", "message"),
    [
        ("xl/styles.xml", b"</cellXfs>", b"<xf/>", 250_000, "'xl/styles.xml' has more than 250,000 XML"),
        (SHEET, b"</row>", b"<x/>", 10_000_000, "more than 10,000,000 XML elements"),
        (SHEET, b"</row>", b"<c/>", 1_000_000, "a row has more than 16,384 cells"),
        (SHEET, b"</sheetData>", b'<row r="2000000000"/>', 1, "more than 1,048,576 rows"),
        (SHEET, b"</row>", b'<c r="ZZZ1"><v>1</v></c>', 1, "more than 16,384 columns"),
    ],
)
def test_workbook_past_a_limit_is_refused(part_name, old, element, count, message):
    with pytest.raises(LimitExceededError, match=message):
        read_costs(replace_in_workbook(WORKBOOK, part_name, old, element * count + old))


@pytest.mark.parametrize(("character", "message"), [("\n", "1,048,576 rows"), (",", "16,384 fields")])
def test_text_past_a_limit_is_refused(character, message):
    with pytest.raises(LimitExceededError, match=message):
        read_costs("lane,cost\nSEA-PDX,700" + character * 2**20 + "\n")


def test_rows_that_do_not_count_take_no_memory():
    data = b"lane,cost,note\nSEA-PDX,700,\n" + b"BOS-NYC,900,abcdefghijklmnopqrstuvwxyz\n" * 10_000
    read_costs(data[:67], unknown_lanes="skip")
    tracemalloc.start()
    try:
        assert read_costs(data, unknown_lanes="skip") == {"SEA-PDX": 700}
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 4 * len(data)


def test_worker_refuses_a_workbook_that_exhausts_its_memory():
    data = replace_in_workbook(WORKBOOK, SHEET, b"</row>", b"<x/>" * 2_000_000 + b"</row>")
    call = partial(parse_file_for_encoded_spec, data, encode_spec(SPEC), ReadOptions(), None)
    with pytest.raises(LimitExceededError, match="more than 64 MiB of memory"):
        asyncio.run(run_worker(call, max_memory_bytes=64 * 2**20))


def test_worker_is_killed_at_its_limit_of_cpu_time():
    children = set(psutil.Process().children())
    with pytest.raises(LimitExceededError, match=r"more than 0\.1 s of CPU time"):
        asyncio.run(run_worker(partial(sum, range(10**15)), max_cpu_seconds=0.1))
    assert set(psutil.Process().children()) <= children


def test_waiting_does_not_count_toward_the_limit_of_cpu_time():
    assert asyncio.run(run_worker(partial(time.sleep, 2), max_cpu_seconds=1)) is None


@pytest.mark.parametrize("call", [partial(time.sleep, 600), partial(signal.raise_signal, signal.SIGSTOP)])
def test_worker_without_cpu_time_is_killed_at_its_timeout_and_allows_a_retry(call):
    children = set(psutil.Process().children())
    with pytest.raises(UnavailableError, match="has not finished in 2 s"):
        asyncio.run(run_worker(call, timeout_seconds=2))
    assert set(psutil.Process().children()) <= children


def test_pause_of_the_node_does_not_use_up_the_time_of_its_worker(tmp_path):
    os.mkfifo(fifo := tmp_path / "fifo")

    async def read_across_pause():
        task = asyncio.create_task(run_worker(fifo.read_bytes, timeout_seconds=8))
        with await asyncio.to_thread(fifo.open, "wb") as file:
            time.sleep(8)  # It blocks the event loop.
            await asyncio.sleep(0.01)
            file.write(b"data")
        return await task

    assert asyncio.run(read_across_pause()) == b"data"
