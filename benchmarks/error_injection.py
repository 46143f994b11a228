"""Fail each read and write of a session's organizer in turn, and check every promise after each.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.error_injection --processes 8

`tests/faults/test_job_failures.py` fails only the first access of each kind, and the last write of each kind.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.faults.test_job_failures import run_session_with_error


def find_failure(access_index):
    """Return a description of the broken promise, or None."""
    try:
        run_session_with_error(access_index)
    except Exception as error:
        return f"{type(error).__name__}: {error}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--first", type=int, default=0, help="the index of the first failing access")
    parser.add_argument("--step", type=int, default=1, help="the distance between two failing accesses")
    options = parser.parse_args()
    accesses = run_session_with_error(None)
    indexes = range(options.first, len(accesses), options.step)
    failure_count = 0
    with ProcessPoolExecutor(options.processes) as executor:
        for index, failure in zip(indexes, executor.map(find_failure, indexes), strict=True):
            if failure is not None:
                failure_count += 1
                print(f"access {index}, {' of '.join(accesses[index])}: {failure}", flush=True)
    print(f"{failure_count} of {len(indexes)} errors broke a promise, among {len(accesses)} accesses")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
