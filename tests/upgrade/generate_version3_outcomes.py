"""Writes `fixtures/version3.tar.xz`: outcomes of format version 3, with the results that they announced.

    python -m tests.upgrade.generate_version3_outcomes

Run it only in a checkout of release 0.3.0, because released outcomes must keep their results.
"""

import tarfile
import tempfile
from pathlib import Path

import numpy as np

from tests.statistics.markets import MarketTable, generate_table
from tests.upgrade.generate_version2_outcomes import write_outcomes


def generate_large_table():
    """Return the smallest catalog with compact lanes. Only the first lanes have carriers."""
    table, indexes = generate_table(1, 36, lane_count=24, member_count=200), np.arange(501)
    lanes = indexes % len(table.ranges)
    present = table.present[:, lanes] & (indexes == lanes)
    return MarketTable(table.ranges[lanes], present, table.costs[:, lanes], table.volumes[:, lanes])


if __name__ == "__main__":
    with tarfile.open(Path(__file__).parent / "fixtures" / "version3.tar.xz", "w:xz") as archive:
        for catalog, arguments in (("small", ()), ("large", (["mean"], generate_large_table()))):
            with tempfile.TemporaryDirectory() as name:
                write_outcomes(Path(name), *arguments)
                archive.add(name, catalog)
