"""Parallel downloads take a bounded amount of memory."""

import asyncio
import sys
from pathlib import Path

import pytest

from peermean.api.config import load_config
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import NotFoundError
from peermean.node import process as node_process
from peermean.node.workers.uploads import run_worker
from peermean.owner.exports import Exporter, encode_json


@pytest.mark.parametrize("file_format", ["csv", "json"])
def test_parallel_downloads_hold_one_document_at_a_time(file_format):
    loaded_documents, loaded_counts = [], []

    async def load_document():
        loaded_documents.append(b"document")
        loaded_counts.append(len(loaded_documents))
        await asyncio.sleep(0)

    async def download_results():
        exporter = Exporter(run_worker)
        return await asyncio.gather(
            *(
                exporter.export_document(lambda *_: loaded_documents.pop(), load_document, file_format)
                for _ in range(4)
            )
        )

    assert asyncio.run(download_results()) == [b"document"] * 4
    assert loaded_counts == [1] * 4


def test_failed_download_does_not_block_the_next():
    async def raise_error():
        raise NotFoundError("no such session")

    async def download_results():
        exporter = Exporter(run_worker)
        with pytest.raises(NotFoundError):
            await exporter.export_document(encode_json, raise_error, "json")
        return await exporter.export_document(encode_json, lambda: asyncio.sleep(0, [1]), "json")

    assert asyncio.run(download_results()) == b"[1]"


def test_event_loop_of_a_node_waits_briefly_for_an_export_thread(tmp_path, monkeypatch):
    config = load_config(Path(create_cluster(tmp_path, create_plan(9, seed=1)).nodes[0].config_file))
    for name in ("configure_logging", "configure_allocator", "configure_garbage_collector"):
        monkeypatch.setattr(node_process, name, lambda *_: None)
    switch_intervals = []

    async def record_switch_interval(_):
        switch_intervals.append(sys.getswitchinterval())

    monkeypatch.setattr(node_process._Supervisor, "run", record_switch_interval)
    default_interval = sys.getswitchinterval()
    try:
        node_process.run_node(config)
    finally:
        sys.setswitchinterval(default_interval)
    assert switch_intervals[0] < 0.0002
