"""The functions that instrumented code calls, and the pytest hook that records each test's outcome.

This file is copied next to the instrumented package. The environment configures it, so node processes that a
test starts inherit the configuration.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

MODULE_NAME = "check_switches"
DISABLED_CHECK_VARIABLE = "DISABLED_CHECK"
LOG_DIRECTORY_VARIABLE = "CHECK_LOG_DIRECTORY"
REJECTIONS_FILE = "rejections.tsv"
REPORTS_FILE = "reports.tsv"

_disabled_index = int(os.environ.get(DISABLED_CHECK_VARIABLE, -1))


@cache
def _append_unique_row(file_name: str, *fields: object) -> None:
    if directory := os.environ.get(LOG_DIRECTORY_VARIABLE):
        with open(os.path.join(directory, file_name), "a") as log:
            log.write("\t".join(map(str, fields)) + "\n")


def record_rejection(index: int) -> bool:
    """Record that check `index` rejects an input in the current test, and return whether it is enabled."""
    _append_unique_row(REJECTIONS_FILE, index, os.environ.get("PYTEST_CURRENT_TEST", ""))
    return index != _disabled_index


def filter_violation(index: int, is_violated: object) -> bool:
    return bool(is_violated) and record_rejection(index)


def filter_validity(index: int, is_valid: object) -> bool:
    return bool(is_valid) or not record_rejection(index)


@contextmanager
def filter_exception(index: int) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if type(error).__name__ != "ProtocolViolationError" or record_rejection(index):
            raise


def pytest_runtest_logreport(report: Any) -> None:
    if "PYTEST_XDIST_WORKER" not in os.environ:
        _append_unique_row(REPORTS_FILE, report.nodeid, report.duration, report.outcome)
