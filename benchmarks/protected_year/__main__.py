"""Run 12 months on node processes for each number of liars, check every figure, and print the targets.

python -m benchmarks.protected_year --nodes 128 --liars 0 1 10
"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.protected_year.report import list_rows
from benchmarks.protected_year.run import Year
from benchmarks.protected_year.topics import Settings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=128)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--carriers", type=int, default=20, help="of the median lane; 1,000 members have 20")
    parser.add_argument(
        "--liars", type=int, nargs="+", default=[0, 1, 2, 3, 5, 10], help="one cluster runs for each"
    )
    options = parser.parse_args()
    settings = Settings(options.nodes, options.lanes, options.seed, options.carriers)
    print("| Liars | | Measured | Target |\n|---|---|---|---|")
    for liar_count in options.liars:
        with tempfile.TemporaryDirectory(prefix="peermean-year-") as directory:
            year = Year(settings, liar_count, Path(directory, "cluster")).run_months()
        for row in list_rows(year):
            print("|", liar_count, "|", " | ".join(row), "|", flush=True)


if __name__ == "__main__":
    main()
