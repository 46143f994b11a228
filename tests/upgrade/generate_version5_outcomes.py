"""Writes `fixtures/version5.tar.xz`: certified outcomes of release 0.5.0, and what it derived from them.

    PYTHONPATH=. python PATH/TO/generate_version5_outcomes.py

Run it only in a checkout of release 0.5.0, because released outcomes must keep their results. Those with
light members and profit passes are in `generate_version5_cluster.py`.
"""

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
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(4) as pool:
        futures = [pool.submit(write_concurrent_periods, Path(name))]
        futures += [pool.submit(write_periods, Path(name), topic) for topic in reversed(TOPICS)]
        for future in futures:
            future.result()
        with tarfile.open(Path(__file__).parent / "fixtures" / "version5.tar.xz", "w:xz") as archive:
            for path in sorted(Path(name).iterdir(), key=lambda path: (path.suffix, path.name)):
                archive.add(path, path.name)
