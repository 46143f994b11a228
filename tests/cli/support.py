"""Runs the `peermean` command in the test's process."""

import contextlib
import io
import sys
from unittest import mock

import pytest

from peermean.cli.common import ExitCode
from peermean.cli.main import main


def run_command(*arguments, expected_code=ExitCode.SUCCESS):
    """Return stdout, or stderr if a failure is expected."""
    stdout, stderr = io.TextIOWrapper(io.BytesIO(), write_through=True), io.StringIO()
    with (
        mock.patch.object(sys, "argv", ["peermean", *map(str, arguments)]),
        contextlib.redirect_stdout(stdout),
        contextlib.redirect_stderr(stderr),
        pytest.raises(SystemExit) as exit_info,
    ):
        main()
    assert exit_info.value.code == expected_code, stderr.getvalue()
    return stderr.getvalue() if expected_code else stdout.buffer.getvalue().decode()
