"""Print each run's phases, what the nodes did until 90% had finished them, and which were last.

Usage: `python -m benchmarks.time_split.summary DIRECTORY`. Profiles are written there as folded stacks, in
microseconds per node: before the close, until the manifest, until the stored result, and after it.
"""

import json
import lzma
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import numpy as np

CLOSE_PHASES = ("closing", "frozen", "summing", "summed", "stored")
CPU_STATES = ("user", "system", "softirq", "iowait", "idle", "steal")
Host = dict[str, Any]


def list_live_nodes(hosts: list[Host], start: float, phase: str) -> list[tuple[Host, str]]:
    """Return the nodes that were not paused between `start` and their `phase`."""
    return [
        (host, index)
        for host in hosts
        for index, phases in host["phases"].items()
        if phase in phases
        and not any(
            node == int(index) and paused_at < phases[phase] and resumed_at > start
            for node, paused_at, resumed_at in host["pauses"]
        )
    ]


def compute_increase(host: Host, values: list[float], start: float, end: float) -> float:
    first, last = np.interp([start, end], [sample[0] for sample in host["samples"]], values)
    return float(last - first)


def compute_cpu_shares(host: Host, start: float, end: float) -> Any:
    totals = [
        compute_increase(host, [s[1][name] for s in host["samples"]], start, end) for name in CPU_STATES
    ]
    return np.array(totals) / sum(totals)


def print_thread_shares(label: str, nodes: list[tuple[Host, str]], start: float, end: float) -> None:
    shares = defaultdict(list)
    for host, index in nodes:
        running, queued, on_disk, process = zip(*(s[2][index] for s in host["samples"]), strict=True)
        times = (sample[0] for sample in host["samples"])
        blocked = [value for time, value in zip(times, on_disk, strict=True) if start <= time <= end]
        row = [
            compute_increase(host, values, start, end) / (end - start)
            for values in (running, queued, process)
        ]
        for role in (host["roles"][index], "all"):
            shares[role].append((*row, np.mean(blocked or [0])))
    print(f"  {label}, {end - start:.2f} s: main thread on a core, queued; all threads on a core; on disk")
    for role, rows in sorted(shares.items()):
        print(f"    {role:18}{len(rows):5}", np.mean(rows, axis=0).round(3))


def print_interval(hosts: list[Host], start: float, phases: tuple[str, ...]) -> None:
    nodes, previous_end = list_live_nodes(hosts, start, phases[-1]), start
    for phase in phases:
        times = [host["phases"][index][phase] for host, index in nodes if phase in host["phases"][index]]
        if not times:
            continue
        half, most, last = np.percentile(times, [50, 90, 100])
        print(f"  {phase:13} half {half - start:.2f}, 90% {most - start:.2f}, last {last - start:.2f}")
        if phase in ("summing", phases[-1]):
            print_thread_shares(f"until 90% are {phase}", nodes, previous_end, most)
            previous_end = most
    late_nodes = [(host, index) for host, index in nodes if host["phases"][index][phases[-1]] > most]
    shares = {host["host"]: compute_cpu_shares(host, start, most) for host in hosts}
    print("  machines", CPU_STATES, np.mean(list(shares.values()), axis=0).round(2))
    for host_index, count in Counter(host["host"] for host, _ in late_nodes).most_common(4):
        print(f"    machine {host_index} has {count} of the last tenth", shares[host_index].round(2))
    print("  roles of the last tenth:", dict(Counter(host["roles"][index] for host, index in late_nodes)))


def write_profiles(hosts: list[Host], path_prefix: Path) -> None:
    rows = [stacks for host in hosts for _, stacks in host["stacks"]]
    for interval in {interval for stacks in rows for interval in stacks}:
        totals: Counter[str] = Counter()
        for stacks in rows:
            totals.update(stacks.get(interval, {}))
        lines = (f"{stack} {1e6 * seconds / len(rows):.0f}\n" for stack, seconds in totals.most_common())
        Path(f"{path_prefix}-{interval}.folded").write_text("".join(lines))


def main() -> None:
    directory, runs = Path(sys.argv[1]), defaultdict(list)
    for path in directory.rglob("split-*.json.xz"):
        runs[int(path.name.split("-")[1])].append(json.loads(lzma.decompress(path.read_bytes())))
    for number, hosts in sorted(runs.items()):
        print(f"Run {number} ({hosts[0]['name']}), seconds from the first submission")
        print_interval(hosts, min(host["submitted_at"] for host in hosts), ("acknowledged",))
        print(f"Run {number} ({hosts[0]['name']}), seconds from the close")
        print_interval(hosts, hosts[0]["closed_at"], CLOSE_PHASES)
        write_profiles(hosts, directory / f"profile-{number}")


if __name__ == "__main__":
    main()
