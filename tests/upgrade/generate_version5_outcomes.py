"""Writes `fixtures/version{5,6}.tar.xz`: certified outcomes of a release, and what it derived from them.

    PYTHONPATH=. python PATH/TO/generate_version5_outcomes.py FORMAT_VERSION

Run it only in a checkout of the release that introduced FORMAT_VERSION, because released outcomes must keep
their results. Those with light members and profit passes are in `generate_version5_cluster.py`.
"""

import sys
import tarfile
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from generate_version4_outcomes import PERIODS, TOPICS, TopicWriter, write_concurrent_periods


def write_periods(directory, topic):
    writer = TopicWriter(directory, topic, *TOPICS[topic])
    for period, arguments in enumerate(PERIODS[: 2 if topic.startswith("large") else 3]):
        writer.open_session(period, *arguments)
        writer.finish_sessions()


if __name__ == "__main__":
    fixture_path = Path(__file__).parent / "fixtures" / f"version{int(sys.argv[1])}.tar.xz"
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(4) as pool:
        futures = [pool.submit(write_concurrent_periods, Path(name))]
        futures += [pool.submit(write_periods, Path(name), topic) for topic in reversed(TOPICS)]
        for future in futures:
            future.result()
        with tarfile.open(fixture_path, "w:xz") as archive:
            for path in sorted(Path(name).iterdir(), key=lambda path: (path.suffix, path.name)):
                archive.add(path, path.name)
