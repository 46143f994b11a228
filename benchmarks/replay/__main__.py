"""Compare variants of the entry and the close: `python -m benchmarks.replay [--base CHANGES] [CHANGES ...]`.

CHANGES sets fields of `Settings`, as in `session_count=40,proofs=separate`. The base and the variants
alternate. A row that starts with "entry" is the cost of one entry to all nodes together, which is the mean
cost per node if every member submits. See journal/wire-format.md.
"""

import argparse
from collections import defaultdict
from dataclasses import replace

from benchmarks.replay.driver import Replay
from benchmarks.replay.logs import format_samples
from benchmarks.replay.settings import Settings


def apply_changes(settings, changes):
    pairs = [change.split("=") for change in changes.split(",") if change]
    return replace(settings, **{name: type(getattr(settings, name))(value) for name, value in pairs})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", metavar="CHANGES")
    parser.add_argument("--base", default="", metavar="CHANGES")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    base = apply_changes(Settings(), options.base)
    variants = {"base": base} | {changes: apply_changes(base, changes) for changes in options.variants}
    samples = defaultdict(lambda: defaultdict(list))
    for seed in range(options.repeats):
        for name, settings in variants.items():
            results = Replay(settings, seed).run_phases()
            print(name, {metric: round(float(value), 2) for metric, value in results.items()}, flush=True)
            for metric, value in results.items():
                samples[metric][name].append(value)
    for metric, values_by_variant in samples.items():
        print(f"\n{metric}: median (range)")
        for name, values in values_by_variant.items():
            print(f"  {name}: {format_samples(values)}")


if __name__ == "__main__":
    main()
