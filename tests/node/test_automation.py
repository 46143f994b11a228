from datetime import UTC, datetime
from pathlib import Path

import pytest

from peermean.api.config import RecurringSession, StandingSubmission
from peermean.errors import InvalidInputError
from peermean.node.automation.schedule_runs import get_period, list_runs
from peermean.owner.automation.standing import get_source_file


@pytest.mark.parametrize(
    ("every", "now", "expected_name", "expected_start"),
    [
        ("day", (2027, 1, 2, 23), "2027-01-02", (2027, 1, 2)),
        ("week", (2027, 1, 2, 23), "2026-W53", (2026, 12, 28)),
        ("month", (2027, 2, 28, 5), "2027-02", (2027, 2, 1)),
        ("quarter", (2027, 12, 31, 5), "2027-Q4", (2027, 10, 1)),
    ],
)
def test_period_name_and_start(every, now, expected_name, expected_start):
    assert get_period(every, datetime(*now, tzinfo=UTC)) == (
        expected_name,
        datetime(*expected_start, tzinfo=UTC),
    )


@pytest.mark.parametrize(
    ("delay_hours", "expected"), [(0, "2027-01-10"), (24, "2027-01-09"), (60, "2027-01-07")]
)
def test_run_is_due_although_its_delay_exceeds_its_period(delay_hours, expected):
    rule = RecurringSession(spec_file=Path("van.json"), every="day", open_hours=96, delay_hours=delay_hours)
    run = next(list_runs(rule, now := datetime(2027, 1, 10, 7, tzinfo=UTC)))
    assert (run.period, run.opens_at <= now.timestamp()) == (expected, True)


def test_period_cannot_select_a_file_in_another_directory():
    source = StandingSubmission(topic="van", file=Path("/costs/{period}"))
    assert get_source_file(source, "2027-01") == Path("/costs/2027-01")
    for period in ("../other", "a/b", "..", ""):
        with pytest.raises(InvalidInputError, match="cannot be part of a file name"):
            get_source_file(source, period)
