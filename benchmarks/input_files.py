"""Time and peak memory of uploads to a real node, and how long its event loop stalls meanwhile.

Run `python -m benchmarks.input_files`. Memory is the growth of the node's RSS, and the worker's peak RSS.
The stall is the slowest `GET /health` during the upload. Accepted files are also timed through raw HTTP
and the command line.
"""

import contextlib
import io
import random
import subprocess
import sys
import tempfile
import time
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import msgspec
import psutil

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import PeermeanError
from peermean.files.options import ReadOptions
from peermean.files.reports.export import export_tables

LANE_NAMES = [f"A{index // 50}-B{index % 50}" for index in range(2000)]
MEAN = ReadOptions(duplicates="mean")


def generate_rows(row_count: int) -> list[list[str | float]]:
    generator = random.Random(1)
    rows = (
        [LANE_NAMES[index % 2000], generator.randrange(90000, 150000) / 100] for index in range(row_count)
    )
    return [["lane", "cost"], *rows]


def export_rows(row_count: int, file_format: str) -> bytes:
    return export_tables({"Costs": generate_rows(row_count)}, file_format)


def insert_elements(part_name: str, marker: bytes, elements: bytes) -> bytes:
    stream = io.BytesIO()
    source = zipfile.ZipFile(io.BytesIO(export_rows(1, "xlsx")))
    with zipfile.ZipFile(stream, "w", zipfile.ZIP_DEFLATED) as archive:
        for name in source.namelist():
            content = source.read(name)
            archive.writestr(name, content.replace(marker, elements + marker, name == part_name))
    return stream.getvalue()


def generate_cases() -> Iterator[tuple[str, bytes, ReadOptions]]:
    yield "plain CSV, 2,000 rows", export_rows(2000, "csv"), ReadOptions()
    yield "other CSV, 2,000 rows", export_rows(2000, "csv").replace(b",", b";"), ReadOptions()
    yield "xlsx, 2,000 rows", export_rows(2000, "xlsx"), ReadOptions()
    yield "CSV, 650,000 loads", export_rows(650_000, "csv"), MEAN
    yield "xlsx, 100,000 loads", export_rows(100_000, "xlsx"), MEAN
    for count in (2_000_000, 30_000_000):
        yield (
            f"xlsx, {count:,} styles",
            insert_elements("xl/styles.xml", b"</cellXfs>", b"<xf/>" * count),
            MEAN,
        )
    for name, element in (("cells", b"<c/>"), ("unknown elements", b"<x/>")):
        wide_row = insert_elements("xl/worksheets/sheet1.xml", b"</row>", element * 9_000_000)
        yield f"xlsx, one row of 9,000,000 {name}", wide_row, MEAN


def measure_worker_rss(node: psutil.Process) -> int:
    with contextlib.suppress(psutil.Error):
        return sum(child.memory_info().rss for child in node.children())
    return 0


def time_other_interfaces(node, session_id: str, file: Path, options: ReadOptions) -> str:
    query = msgspec.to_builtins(options)
    headers = {"Authorization": f"Bearer {node.token}"}
    with httpx.Client(base_url=node.api_url, headers=headers, timeout=120, trust_env=False) as http:
        start = time.perf_counter()
        http.post(
            f"/v1/sessions/{session_id}/preview", params=query, content=file.read_bytes()
        ).raise_for_status()
        http_seconds = time.perf_counter() - start
    command = [Path(sys.executable).with_name("peermean"), "session", "submit", session_id, file, "--dry-run"]
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in query.items()]
    start = time.perf_counter()
    subprocess.run([*command, "-c", node.config_file, *flags], check=True, stdout=subprocess.DEVNULL)
    return f"HTTP {http_seconds:.3f} s, command line {time.perf_counter() - start:.3f} s"


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        cluster = create_cluster(Path(directory), create_plan(10, seed=1))
        try:
            cluster.start()
            client, probe = cluster.nodes[0].create_client(), cluster.nodes[0].create_client()
            node = psutil.Process(cluster.nodes[0].pid)
            lanes = [{"lane": name, "min": 400, "max": 6000} for name in LANE_NAMES]
            session_id = client.create_session({"topic": "files", "period": "2027-01", "lanes": lanes})
            client.preview_file(session_id, b"lane;cost\nA0-B0;900\n")
            for name, data, options in generate_cases():
                initial_rss = node_rss = node.memory_info().rss
                worker_rss, stall_seconds, start = 0, 0.0, time.perf_counter()
                upload = executor.submit(client.preview_file, session_id, data, options)
                while not upload.done():
                    probe_start = time.perf_counter()
                    probe.get_health()
                    stall_seconds = max(stall_seconds, time.perf_counter() - probe_start)
                    node_rss = max(node_rss, node.memory_info().rss)
                    worker_rss = max(worker_rss, measure_worker_rss(node))
                error = upload.exception()
                if error is not None and not isinstance(error, PeermeanError):
                    raise error
                print(
                    f"{name} ({len(data) / 1e3:,.0f} KB): {time.perf_counter() - start:.3f} s, "
                    f"node +{(node_rss - initial_rss) / 1e6:.0f} MB, worker {worker_rss / 1e6:.0f} MB, "
                    f"stall {stall_seconds * 1e3:.0f} ms, {error or 'accepted'}"
                )
                if error is None:
                    file = Path(directory) / "upload"
                    file.write_bytes(data)
                    print(f"    {time_other_interfaces(cluster.nodes[0], session_id, file, options)}")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
