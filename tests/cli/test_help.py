"""The defaults that the help states."""

import inspect
from typing import get_args

from peermean.cli.announcements import create_session
from peermean.statistics.spec import DEFAULT_GRACE_SECONDS


def test_help_states_the_default_grace_period():
    _, option = get_args(inspect.signature(create_session).parameters["grace_seconds"].annotation)
    assert option.help.endswith(f"default: {DEFAULT_GRACE_SECONDS:g}.")
