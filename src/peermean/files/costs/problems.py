"""What keeps a file from being read, and the answers with which its owner can resolve that.

An answer that only selects a value of an option is not listed here. `layout_choices` offers those of each
option that a problem's text names.
"""

from collections.abc import Sequence
from typing import NamedTuple

from peermean.errors import InvalidInputError

QUANTITY_PLACEHOLDER = "\0"
"""An answer with this character stands for one answer per column of numbers, whose name replaces it."""


class Answer(NamedTuple):
    """`pairs` are options by name. They extend a repeatable option, unless the answer `replaces_values`."""

    label: str
    pairs: tuple[tuple[str, str], ...]
    replaces_values: bool = False


class Problem(NamedTuple):
    """`column` is the normalized name of the column that it concerns."""

    text: str
    answers: Sequence[Answer] = ()
    column: str | None = None


class ProblemError(InvalidInputError):
    problems: Sequence[Problem] = ()


def create_problem_error(text: str, answers: Sequence[Answer], column: str | None = None) -> ProblemError:
    error = ProblemError(text)
    error.problems = [Problem(text, answers, column)]
    return error


def create_meaning_answer(label: str, *entries: str) -> Answer:
    return Answer(label, tuple(("value_meaning", entry) for entry in entries))


def create_dismissal(column: str) -> Answer:
    return create_meaning_answer(f"Column {column!r} does not affect costs", f"{column}:*=count")


def list_row_answers(column: str, value: str) -> list[Answer]:
    return [
        create_meaning_answer(f"Count the rows with {value!r}", f"{column}:{value}=count"),
        create_meaning_answer(f"Leave out the rows with {value!r}", f"{column}:{value}=skip"),
    ]


def list_rate_answers(key: str, sign: str = "") -> list[Answer]:
    """`key` is a cost column or `COLUMN:VALUE`. `sign` is empty, `add ` or `subtract `."""
    quantity = QUANTITY_PLACEHOLDER
    return [
        create_meaning_answer(
            f"A rate, or a fraction such as 0.2: multiply it by {quantity}", f"{key}={sign}per {quantity}"
        ),
        create_meaning_answer(
            f"A percentage such as 20, or a rate per 100, of {quantity}", f"{key}={sign}per 100 {quantity}"
        ),
    ]


def list_conversion_answers(column: str, sign: str = "") -> list[Answer]:
    """The counterpart of `captions.describe_conversions`."""
    scales = [("Amounts in cents", "times 0.01"), ("Amounts in thousands", "times 1000")]
    return [
        create_meaning_answer(
            "Whole amounts for one load", f"{column}={sign}{'times 1' if sign else 'count'}"
        ),
        *list_rate_answers(column, sign),
        *(create_meaning_answer(label, f"{column}={sign}{meaning}") for label, meaning in scales),
    ]
