"""Runs a public panel of prices as one protected topic, and compares the results with the plain means.

    python -m benchmarks.price_panels FILE --member car --lane citymarketid_1 --period Year --cost caravgfare

A member's cost is the mean of its rows. Every lane has the range from 0 to twice the file's largest cost.
Without --period, the file is repeated for three periods. Vectors are added directly.
"""

import argparse
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.statistics_protection import format_accuracy
from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions

SEED_COUNT = 20


def read_panel(options: argparse.Namespace) -> np.ndarray:
    """Return the costs in cents by period, member and lane, with NaN where the file has no row."""
    frame = pd.read_csv(options.csv_file)
    costs = frame[options.cost].astype(str).str.replace(r"[$, ]", "", regex=True).astype(float)
    keys = [
        frame.groupby(names).ngroup() if names else pd.Series(0, frame.index)
        for names in (options.period, options.member, options.lane)
    ]
    panel = np.full([key.max() + 1 for key in keys], np.nan)
    panel[tuple(keys)] = np.rint(100 * costs.groupby(keys).transform("mean"))
    return panel if options.period else panel.repeat(3, axis=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("csv_file", type=Path)
    parser.add_argument("--cost", required=True, metavar="COLUMN")
    for name in ("member", "lane", "period"):
        parser.add_argument(f"--{name}", nargs="+", required=name == "member", metavar="COLUMN")
    panel = read_panel(parser.parse_args())
    spec = create_spec([(0, np.ceil(np.nanmax(panel) / 50))] * panel.shape[2], mode="protected")
    periods = [create_submissions(np.nan_to_num(costs), present=~np.isnan(costs)) for costs in panel]
    topics = (Topic(panel.shape[1], seed=seed) for seed in range(SEED_COUNT))
    sessions = [topic.run_session(spec, submissions) for topic in topics for submissions in periods]
    costs = np.ma.masked_invalid(panel) / 100
    counts, means = costs.count(axis=1), costs.mean(axis=1)
    print("Members on the lane | Lanes times periods | Spread | Error | Margin | Coverage | Withheld")
    for label, is_selected in (("5 to 7", (counts >= 5) & (counts < 8)), ("8 or more", counts >= 8)):
        if is_selected.any():
            spread = np.ma.median((costs.std(axis=1) / means)[is_selected])
            accuracy = format_accuracy(sessions, list(np.where(is_selected, means, np.nan)) * SEED_COUNT)
            print(f"{label} | {is_selected.sum()} | {spread:.0%} | {accuracy}")


if __name__ == "__main__":
    main()
