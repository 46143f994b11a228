"""Plot latency, CPU and bytes against nodes, lanes and concurrent sessions. It needs matplotlib.

    python benchmarks/plot_scaling.py benchmarks/scaling.jsonl docs/performance.png

The input has lines as `benchmarks.burst` prints them. Each column varies one parameter of `REFERENCE`.
"""

import json
import sys
from pathlib import Path

from matplotlib import pyplot

REFERENCE = {"nodes": 1000, "lanes": 2000, "sessions": 1}
MEASURES = {
    "p99 latency, s": lambda run: run["latency_seconds"]["p99"],
    "CPU per node and session, ms": lambda run: run["cpu_milliseconds"],
    "MB per node and session": lambda run: run["megabytes_sent"],
}


def plot_runs(runs: list[dict], output_path: Path) -> None:
    figure, axes = pyplot.subplots(3, 3, figsize=(10, 7.5), sharex="col", layout="constrained")
    for column, parameter in enumerate(REFERENCE):
        fixed = {name: value for name, value in REFERENCE.items() if name != parameter}
        series = [run for run in runs if fixed.items() <= run.items()]
        positions = [run[parameter] for run in series]
        for row, (label, get_value) in enumerate(MEASURES.items()):
            values = list(map(get_value, series))
            axis = axes[row, column]
            axis.plot(positions, values, "o")
            axis.set(xscale="log", ylim=(0, 1.1 * max(values)), ylabel=label if column == 0 else None)
            axis.set_xticks(sorted(set(positions)), sorted(set(positions)))
            axis.minorticks_off()
            axis.grid(alpha=0.3)
        axes[-1, column].set_xlabel(parameter)
    figure.savefig(output_path, dpi=90)


if __name__ == "__main__":
    plot_runs([json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()], Path(sys.argv[2]))
