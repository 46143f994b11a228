"""The policy's least age of the data in a session."""

from datetime import UTC, date, datetime, time, timedelta

from peermean.errors import ConflictError, InvalidInputError
from peermean.statistics.periods import parse_period


def compute_earliest_time(period: str, min_data_age_days: int) -> datetime:
    """Return when the end of `period`, in UTC, is `min_data_age_days` old."""
    dates = parse_period(period)
    try:
        if dates is not None:
            return datetime.combine(dates[1], time(), UTC) + timedelta(days=1 + min_data_age_days)
    except OverflowError:
        pass
    raise InvalidInputError(
        f"the roster's policy sets min_data_age_days, so period must be a calendar period such as 2027-01, "
        f"2027-Q1 or 2027-W05, not {period!r}"
    )


def check_closing_time(period: str, closes_at: float | None, min_data_age_days: int) -> None:
    """Raise InvalidInputError if no member could submit to the session."""
    if min_data_age_days:
        earliest = compute_earliest_time(period, min_data_age_days)
        if closes_at is not None and closes_at <= earliest.timestamp():
            raise InvalidInputError(
                f"the roster's policy sets min_data_age_days to {min_data_age_days}, so a session for period "
                f"{period!r} must close after {earliest:%Y-%m-%d %H:%M} UTC"
            )


def check_data_age(period: str, min_data_age_days: int, unix_seconds: float) -> None:
    """Each node applies this to its own input, so an organizer cannot evade it by closing early."""
    if (
        min_data_age_days
        and unix_seconds < (earliest := compute_earliest_time(period, min_data_age_days)).timestamp()
    ):
        raise ConflictError(
            f"the roster's policy sets min_data_age_days to {min_data_age_days}, so costs of period "
            f"{period!r} can be submitted from {earliest:%Y-%m-%d %H:%M} UTC"
        )


def check_row_age(day: date, column: str, min_data_age_days: int, unix_seconds: float) -> None:
    """Raise ConflictError if `day`, the date of a file's row in `column`, is too recent."""
    age_days = (datetime.fromtimestamp(unix_seconds, UTC).date() - day).days - 1
    if min_data_age_days and age_days < min_data_age_days:
        raise ConflictError(
            f"the roster's policy sets min_data_age_days to {min_data_age_days}, but column {column!r} has a "
            "more recent date in a counted row; select older rows with date_column and date_to, or remove "
            "the column if it does not tell when a load ran"
        )
