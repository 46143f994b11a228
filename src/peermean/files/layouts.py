"""A file's layout as its owner reviews it. Clients import this module, so it does not load numpy."""

from typing import Literal

import msgspec

from peermean.files.previews import SkippedRow, SubmittedLane

OptionValues = dict[str, list[str]]
"""Read options by name, as query parameters: a repeated option has several values."""

Role = Literal[
    "lane",
    "origin",
    "destination",
    "cost",
    "deduction",
    "minimum",
    "distance",
    "volume",
    "price",
    "load",
    "version",
    "date",
    "filter",
    "unused",
]
ROLE_LABELS: dict[Role, str] = {
    "lane": "Lane",
    "origin": "Origin",
    "destination": "Destination",
    "cost": "Cost (added)",
    "deduction": "Deduction (subtracted)",
    "minimum": "Minimum charge",
    "distance": "Distance for a rate",
    "volume": "Number of loads",
    "price": "Price of a curve's point",
    "load": "Load number",
    "version": "Version of a load",
    "date": "Date of the load",
    "filter": "Selects rows",
    "unused": "Not used",
}
_TEMPLATE_HEADERS = (["lane", "cost"], ["lane", "cost", "volume"], ["lane", "price", "cost"])


class Choice(msgspec.Struct, frozen=True):
    """An entry of a menu, or an answer. `changes` replace options by name, and an empty list removes one."""

    label: str
    changes: OptionValues
    is_selected: bool = False


class Question(msgspec.Struct, frozen=True):
    """A problem with its possible `answers`. Without any, the file itself needs a correction.

    Confirming the layout dismisses a question that `is_optional`. `column` is an index into the columns.
    """

    text: str
    answers: list[Choice] = []
    column: int | None = None
    is_optional: bool = False


class Column(msgspec.Struct, frozen=True):
    """`choices` is the menu of the roles that the column may take, of which one is selected."""

    name: str
    role: Role
    choices: list[Choice]


class SampleRow(msgspec.Struct, frozen=True):
    """`omission_reason` is set if the row is known not to count."""

    row: int
    cells: list[str]
    omission_reason: str | None = None


class Setting(msgspec.Struct, frozen=True):
    """A menu that concerns the whole file, such as the rule for several rows on one lane."""

    label: str
    choices: list[Choice]


class LayoutPreview(msgspec.Struct, frozen=True, kw_only=True):
    """How a file is read with `options`, which are complete: they include the saved and the proposed ones.

    `source` tells whether the columns' roles come from the request, from the topic's saved layout, or from a
    proposal. `confirmation` is set once all `questions` are optional. It has the options to submit the file
    with, and `lanes` then has the resulting costs, whose ranges are not checked yet.
    """

    options: OptionValues
    source: Literal["request", "saved", "proposal"]
    sheets: list[Choice] = []
    header_row: int | None = None
    columns: list[Column] = []
    rows: list[SampleRow] = []
    settings: list[Setting] = []
    questions: list[Question] = []
    row_count: int = 0
    omitted_row_count: int = 0
    omitted_rows: list[SkippedRow] = []
    lanes: list[SubmittedLane] = []
    confirmation: OptionValues | None = None


def apply_changes(options: OptionValues, changes: OptionValues) -> OptionValues:
    return {name: values for name, values in (options | changes).items() if values}


def is_template(header: list[str]) -> bool:
    """Whether the normalized names in `header` are those of a session's template."""
    return [name for name in header if name not in ("min", "max", "")] in _TEMPLATE_HEADERS
