"""Run 12 months on node processes for each number of liars, check every figure, and print the targets.

python -m benchmarks.protected_year --nodes 64 --liars 1 2 3 5 10
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.protected_year.report import list_rows
from benchmarks.protected_year.run import Settings, Year


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--carriers", type=int, default=20, help="of the median lane; 1,000 members have 20")
    parser.add_argument(
        "--liars", type=int, nargs="+", default=[1, 2], help="one cluster runs for each, and for 0"
    )
    options = parser.parse_args()
    settings = Settings(options.nodes, options.lanes, options.seed, max(options.liars), options.carriers)
    with tempfile.TemporaryDirectory(prefix="peermean-year-") as directory, ThreadPoolExecutor(2) as executor:
        futures = {
            count: executor.submit(Year(settings, count, Path(directory, str(count))).run_months)
            for count in (0, *options.liars)
        }
        years = {count: future.result() for count, future in futures.items()}
    print("| | Measured | Target |\n|---|---|---|")
    for row in list_rows(years):
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
