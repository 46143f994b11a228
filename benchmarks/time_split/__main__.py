"""Run the burst benchmark on Linux, and save what the machines and the nodes' main threads did in each run.

    python -m benchmarks.time_split OUTPUT_DIRECTORY [--profile] OPTIONS_OF_THE_BURST_BENCHMARK
    python -m benchmarks.time_split.summary OUTPUT_DIRECTORY    # with the files of all hosts

With `--profile`, an eighth of the nodes also sample their stacks.
"""

import asyncio
import itertools
import json
import lzma
import os
import pickle
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import psutil

from benchmarks.burst import __main__ as burst
from benchmarks.burst import run
from benchmarks.time_split import profiler
from peermean.node.runtime.engine_selection import ENGINE_VARIABLE

SAMPLE_INTERVAL_SECONDS = 0.5
CLOSE_SAMPLE_INTERVAL_SECONDS = 0.05
CLOSE_WINDOW_SECONDS = 8.0


def read_thread_times(pid: int) -> tuple[float, float, bool, float]:
    """Return the main thread's seconds on a core and queued, whether it is on disk, and all threads' CPU."""
    running, queued, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
    process_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return int(running) / 1e9, int(queued) / 1e9, fields[0] == "D", process_seconds


class SampledRun(run.Run):
    output_directory: Path
    profile_directory: Path
    _run_numbers = itertools.count()

    async def measure(self, checker: Any) -> dict[str, Any]:
        self._samples: list[Any] = []
        self._phases: dict[int, dict[str, float]] = {}
        run.merge_traces = self._record_phases
        await self._collect_profiles()
        figures = await super().measure(checker)
        roles = {index: run._get_role(self._plan.roster, index) for index in self._honest_nodes}
        for (index, _), status in self._statuses.items():
            self._phases[index]["stored"] = max(self._phases[index].get("stored", 0), status["finished_at"])
        for item in self._submissions.acknowledgements:
            if not item.is_rush and item.member in self._phases:
                self._phases[item.member]["acknowledged"] = item.received_at
        record = {
            "name": self._options.name,
            "host": self._options.host_index,
            "roles": roles,
            "samples": self._samples,
            "submitted_at": min((item.sent_at for item in self._submissions.acknowledgements), default=0),
            "closed_at": self._sessions[0].closed_at,
            "pauses": [(pause.node, pause.start, pause.end) for pause in self._pauses if pause.node in roles],
            "phases": self._phases,
            "stacks": self._fold_stacks(await self._collect_profiles(), roles),
        }
        path = self.output_directory / f"split-{next(self._run_numbers)}-{record['host']}.json.xz"
        path.write_bytes(lzma.compress(json.dumps(record).encode(), preset=1))
        return figures

    async def _run_sessions(self, duration_seconds: float) -> dict[str, Any]:
        sampler = asyncio.create_task(self._sample_threads())
        try:
            return await super()._run_sessions(duration_seconds)
        finally:
            sampler.cancel()

    async def _sample_threads(self) -> None:
        while True:
            times = {index: read_thread_times(node.pid) for index, node in self._honest_nodes.items()}
            self._samples.append((time.time(), psutil.cpu_times()._asdict(), times))
            is_closing = -1 < time.time() - self._sessions[0].closed_at < CLOSE_WINDOW_SECONDS
            await asyncio.sleep(CLOSE_SAMPLE_INTERVAL_SECONDS if is_closing else SAMPLE_INTERVAL_SECONDS)

    def _record_phases(self, traces: Any, *arguments: Any, merge: Any = run.merge_traces) -> dict[str, Any]:
        """Keep the time at which a node's last session entered each phase."""
        self._phases = {index: dict(row[1:] for row in trace.phases) for index, trace in traces.items()}
        return merge(traces, *arguments)

    async def _collect_profiles(self) -> dict[int, Counter[Any]]:
        profiles = {}
        for index, node in self._honest_nodes.items():
            if (path := self.profile_directory / node.name).exists():
                path.unlink()
                node.send_signal(profiler.SAVE_SIGNAL)
                while not path.exists():
                    await asyncio.sleep(0.02)
                profiles[index] = pickle.loads(path.read_bytes())
        return profiles

    def _fold_stacks(self, profiles: dict[int, Counter[Any]], roles: dict[int, str]) -> list[Any]:
        """Return each profiled node's role, and its CPU seconds by interval and stack."""
        rows = []
        for index, profile in profiles.items():
            phases, stacks = self._phases[index], defaultdict(Counter)
            limits = {"before": self._sessions[0].closed_at - profiler.TIME_RESOLUTION_SECONDS}
            limits |= {"manifest": phases.get("summing", 0), "result": phases["stored"]}
            limits |= {"after": phases["stored"] + self._options.settle}
            for (time_index, stack), seconds in profile.items():
                sampled_at = time_index * profiler.TIME_RESOLUTION_SECONDS
                if interval := next((name for name, limit in limits.items() if sampled_at < limit), None):
                    names = (f"{'/'.join(file.split('/')[-2:])}:{function}" for file, function in stack[::-1])
                    stacks[interval][";".join(names)] += seconds
            rows.append((roles[index], stacks))
        return rows


def main() -> None:
    SampledRun.output_directory = Path(sys.argv.pop(1))
    SampledRun.output_directory.mkdir(parents=True, exist_ok=True)
    if "--profile" in sys.argv:
        sys.argv.remove("--profile")
        os.environ[ENGINE_VARIABLE] = f"{profiler.__name__}:ProfiledEngine"
    with tempfile.TemporaryDirectory() as directory:
        SampledRun.profile_directory = Path(directory)
        os.environ[profiler.DIRECTORY_VARIABLE] = directory
        burst.Run = SampledRun
        burst.main()


if __name__ == "__main__":
    main()
