"""Disable each check in `peermean.protocol` in turn, and list those whose loss no test detects.

    python -m benchmarks.disabled_checks [--match REGEX] [--jobs 8] [TEST_PATH ...]

The tests run once on an instrumented temporary copy, which records the tests in which each check rejects an
input. Only those tests can behave differently without the check, so only they run again, fastest first, until
one fails. The exit status is 1 if a check survives or a test fails with every check enabled.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.disabled_checks import switches
from benchmarks.disabled_checks.instrumentation import instrument_package

REPOSITORY = Path(__file__).parents[2]
DEFAULT_TEST_PATHS = ["tests/protocol", "tests/cheaters", "tests/faults/test_recovery.py"]
MIN_TIMEOUT_SECONDS = 60
TIMEOUT_FACTOR = 5


def copy_repository(directory: Path) -> None:
    for name in ("src", "tests", "benchmarks"):
        shutil.copytree(REPOSITORY / name, directory / name, ignore=shutil.ignore_patterns("*.pyc"))
    shutil.copy(REPOSITORY / "pyproject.toml", directory)
    shutil.copy(switches.__file__, directory / "src" / f"{switches.MODULE_NAME}.py")


def run_pytest(
    directory: Path, arguments: list[str], variables: dict[str, str]
) -> subprocess.CompletedProcess[str]:
    environment = os.environ | variables | {"PYTHONPATH": str(directory / "src"), "OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", "-p", switches.MODULE_NAME]
    return subprocess.run(command + arguments, cwd=directory, env=environment, capture_output=True, text=True)


def read_rows(path: Path) -> list[list[str]]:
    return [line.split("\t") for line in path.read_text().splitlines()] if path.exists() else []


def measure_coverage(directory: Path, test_paths: list[str], job_count: int) -> dict[int, dict[str, float]]:
    """Return, for each check's index, the duration of each test in which the check rejects an input."""
    variables = {switches.LOG_DIRECTORY_VARIABLE: str(directory)}
    process = run_pytest(directory, ["-n", str(job_count), *test_paths], variables)
    if process.returncode != 0:
        sys.exit(f"{process.stdout}{process.stderr}The tests fail with every check enabled.")
    durations: defaultdict[str, float] = defaultdict(float)
    for test, duration, _ in read_rows(directory / switches.REPORTS_FILE):
        durations[test] += float(duration)
    coverage: defaultdict[int, dict[str, float]] = defaultdict(dict)
    for index, context in read_rows(directory / switches.REJECTIONS_FILE):
        test, _, phase = context.rpartition(" ")
        # A shared fixture is set up in only one of the tests that use it.
        prefix = test.partition("::")[0]
        tests = [test] if phase == "(call)" else [name for name in durations if name.startswith(prefix)]
        coverage[int(index)].update({name: durations[name] for name in tests})
    return coverage


def classify_check(directory: Path, index: int, durations: dict[str, float]) -> str:
    """Return `detected`, `undetected`, or `unreached` if the check rejects nothing in any test."""
    if not durations:
        return "unreached"
    timeout_seconds = MIN_TIMEOUT_SECONDS + TIMEOUT_FACTOR * max(durations.values())
    arguments = [
        "-x",
        "--tb=no",
        f"--timeout={timeout_seconds}",
        *sorted(durations, key=durations.__getitem__),
    ]
    process = run_pytest(directory, arguments, {switches.DISABLED_CHECK_VARIABLE: str(index)})
    if process.returncode not in (0, 1):
        raise RuntimeError(
            f"pytest exited with status {process.returncode}:\n{process.stdout}{process.stderr}"
        )
    return "detected" if process.returncode else "undetected"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("test_paths", nargs="*", default=DEFAULT_TEST_PATHS)
    parser.add_argument("--match", default="", help="disable only the checks whose description matches")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    start_seconds = time.monotonic()
    verdicts: Counter[str] = Counter()
    with tempfile.TemporaryDirectory() as directory_name, ThreadPoolExecutor(arguments.jobs) as executor:
        directory = Path(directory_name)
        copy_repository(directory)
        checks = instrument_package(directory / "src" / "peermean", "protocol")
        coverage = measure_coverage(directory, arguments.test_paths, arguments.jobs)
        print(f"Measured coverage in {time.monotonic() - start_seconds:.0f} s", flush=True)
        futures = [
            (check, executor.submit(classify_check, directory, index, coverage.get(index, {})))
            for index, check in enumerate(checks)
            if re.search(arguments.match, str(check))
        ]
        for check, future in futures:
            verdict = future.result()
            verdicts[verdict] += 1
            if verdict != "detected":
                print(f"{verdict:10} {check}", flush=True)
    summary = ", ".join(f"{count} {verdict}" for verdict, count in sorted(verdicts.items()))
    print(f"{len(futures)} checks in {time.monotonic() - start_seconds:.0f} s: {summary}")
    sys.exit(verdicts["detected"] < len(futures))


if __name__ == "__main__":
    main()
