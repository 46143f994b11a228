"""Shows how a member's file is read, and what must be answered first. It stores nothing.

The file is read as if its layout were confirmed, so that every charge needs a role and the reader's doubts
about unknown columns become optional questions. The session's ranges are not checked, because an organizer
could probe a cost through them; see `approved_terms`.
"""

import re
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Literal

from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.files.costs.cost_tables import CostFile, compute_layout_code, open_cost_file
from peermean.files.costs.findings import MAX_SHOWN_ROW_COUNT, Findings
from peermean.files.costs.problems import Problem, ProblemError
from peermean.files.costs.saved_options import OutdatedOptionsError, SavedOptions
from peermean.files.costs.submissions import (
    describe_submission,
    open_with_saved_options,
    parse_file,
    read_cost_file,
)
from peermean.files.layouts import (
    Choice,
    LayoutPreview,
    OptionValues,
    Question,
    SampleRow,
    apply_changes,
    is_template,
)
from peermean.files.meanings import ValueMeanings
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions, parse_option_values, parse_read_options
from peermean.files.previews import MAX_LISTED_ROWS, SubmittedLane
from peermean.files.readers.cells import MAX_QUOTED_LENGTH, Row, normalize_text
from peermean.files.readers.grids import TableNotFoundError, list_sheet_titles
from peermean.files.review import proposals
from peermean.files.review.questions import QuestionBuilder, capitalize_text, state_problem
from peermean.files.review.roles import ROLE_OPTIONS, RoleMenus
from peermean.files.review.samples import TableSample, create_sample, infer_sample
from peermean.statistics.spec import SessionSpec, decode_encoded_spec

_MAX_SHOWN_OMISSION_COUNT = 5
_COLUMN_OPTIONS = frozenset(ROLE_OPTIONS.values())
_STANDALONE: OptionValues = {"saved_options": ["ignore"]}


def preview_layout(
    data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS, saved: SavedOptions | None = None
) -> LayoutPreview:
    """Raise only LimitExceededError. Any other problem of the file is a question."""
    options = replace(options, approve_terms=None)
    try:
        return _Review(data, spec, options, saved).build_preview()
    except InvalidInputError as error:
        return LayoutPreview(
            options=_list_values(options), source="request", questions=[Question(capitalize_text(str(error)))]
        )


def preview_layout_for_encoded_spec(
    data: bytes, encoded_spec: bytes, options: ReadOptions, saved: SavedOptions | None
) -> LayoutPreview:
    """`preview_layout` with arguments that can be pickled."""
    return preview_layout(data, decode_encoded_spec(encoded_spec), options, saved)


def _list_values(options: ReadOptions) -> OptionValues:
    """Return the options without the cleared ones."""
    return {
        name: values for name, values in options.explicit_lists.items() if name not in options.cleared_names
    }


class _Review:
    """The constructor settles the options: those of the request, then the saved ones, then a proposal."""

    def __init__(
        self, data: bytes, spec: SessionSpec, options: ReadOptions, saved: SavedOptions | None
    ) -> None:
        self._data, self._spec, self._saved = data, spec, saved
        self._values = _list_values(options)
        self._source: Literal["request", "saved", "proposal"] = "request"
        self._questions: list[Question] = []
        self._file: CostFile | None = None
        self._error: InvalidInputError | None = None
        self._applied_options: dict[str, object] = {}
        is_first_request = _COLUMN_OPTIONS.isdisjoint(self._values) and options.saved_options == "use"
        if not spec.needs_fleet:
            self._open_file(options)
        self._sample = self._create_sample()
        if not spec.needs_fleet:
            self._complete_options(is_first_request)
        self._values |= _STANDALONE

    def _open_file(self, options: ReadOptions) -> None:
        saved = self._saved
        selected = saved.select_options(options) if saved else {}
        combined = parse_read_options(options.explicit_values | selected)
        try:
            self._file, options, self._applied_options = open_with_saved_options(
                self._data, self._spec, options, saved
            )
            self._values = _list_values(options)
            self._source = "saved" if self._applied_options else "request"
        except OutdatedOptionsError as error:
            self._values, self._source = _list_values(combined), "saved"
            self._add_outdated_question(error)
            self._reopen_file()
        except InvalidInputError as error:
            self._error = error
            if selected:
                self._values, self._source = _list_values(combined), "saved"
                self._values = apply_changes(self._values, {"sheet": options.sheets})

    def _reopen_file(self) -> None:
        try:
            self._file, self._error = (
                open_cost_file(self._data, self._spec, parse_option_values(self._values)),
                None,
            )
        except InvalidInputError as error:
            self._file, self._error = None, error

    def _add_outdated_question(self, error: OutdatedOptionsError) -> None:
        dates: OptionValues = {"date_from": [], "date_to": []}
        if self._values.keys() & dates.keys():
            answer = Choice(
                f"Read the rows of {self._spec.period}",
                _STANDALONE | dates | proposals.propose_dates(self._spec),
            )
        else:
            answer = Choice(f"The roles and filters shown are right for {self._spec.period}", _STANDALONE)
        self._questions.append(Question(state_problem(str(error)), [answer]))

    def _create_sample(self) -> TableSample:
        if self._file:
            table = self._file.tables[0].table
            return create_sample(table.grid, table.header, self._spec.period)
        if sample := infer_sample(self._data, self._spec, parse_option_values(self._values)):
            return sample
        raise self._error or InvalidInputError("the file is empty")

    def _complete_options(self, is_first_request: bool) -> None:
        """Remove the columns that the file lacks from the saved options, and propose the missing roles."""
        sample, values = self._sample, self._values
        if self._source == "saved" and not self._file:
            self._values = self._remove_missing_columns()
            if _COLUMN_OPTIONS.isdisjoint(self._values):
                self._values = {name: values[name] for name in ("sheet", "encoding") if name in values}
                self._source = "request"
        menus = RoleMenus(sample, self._spec, self._values)
        proposed: OptionValues = {}
        if not menus.has_lane and self._values.keys().isdisjoint(("lane_column", "origin_column")):
            separator = parse_option_values(self._values).lane_separator
            proposed |= proposals.propose_lane_options(sample, self._spec, separator)
        if not menus.assignment["cost_column"] and "cost_column" not in self._values and is_first_request:
            menus = RoleMenus(sample, self._spec, self._values | proposed)
            used_indexes = {index for indexes in menus.assignment.values() for index in indexes}
            if len(indexes := proposals.list_cost_candidates(sample, self._spec, used_indexes)) == 1:
                proposed["cost_column"] = [sample.header.get_reference(indexes[0])]
        if is_first_request and self._source != "saved":
            proposed |= proposals.propose_row_options(sample, self._spec)
        if proposed and not any(sample.header.names) and sample.grid.delimiter:
            proposed["delimiter"] = [sample.grid.delimiter]
        self._values = proposed | self._values
        self._source = "proposal" if proposed else self._source
        if self._values != values or not self._file:
            self._reopen_file()
            self._sample = self._create_sample() if self._file else sample

    def _remove_missing_columns(self) -> OptionValues:
        values, has_column = dict(self._values), self._sample.header.find_column
        for name in _COLUMN_OPTIONS & values.keys():
            values[name] = list(filter(has_column, values[name]))
        filters = [item for item in parse_option_values(self._values).filters if has_column(item[0])]
        values |= {
            "filter_column": [item[0] for item in filters],
            "filter_value": [item[1] for item in filters],
        }
        if any(
            values.get(name) != self._values.get(name) for name in ("origin_column", "destination_column")
        ):
            values |= {"origin_column": [], "destination_column": []}
        if not values.get("date_column"):
            values |= {"date_from": [], "date_to": []}
        if not values.get("load_column"):
            values |= {"load_amounts": [], "version_column": []}
        return apply_changes(values, {})

    def build_preview(self) -> LayoutPreview:
        sample, findings = self._sample, Findings()
        menus = RoleMenus(sample, self._spec, self._values)
        sheets = self._list_sheets()
        builder = QuestionBuilder(sample, menus, self._values, sheets)
        layout_code = compute_layout_code(sample.header.names)
        confirmation = self._values | {"confirm_layout": [layout_code]}
        if self._spec.needs_fleet or (self._values == _STANDALONE and is_template(sample.header.names)):
            confirmation = self._values
        lanes: list[SubmittedLane] = []
        questions = [] if self._file or self._spec.needs_fleet else list(self._list_column_questions(menus))
        try:
            lanes = [] if questions else self._read_lanes(parse_option_values(confirmation), findings)
        except InvalidInputError as error:
            problems = error.problems if isinstance(error, ProblemError) else [Problem(str(error))]
            questions = builder.build_questions(problems)
        questions = [*self._questions, *questions]
        if self._values.get("confirm_layout") != [layout_code]:
            questions += self._list_review_questions(menus)
            questions += builder.build_questions(findings.dismissed_doubts, is_optional=True)
        report = findings.build_report()
        omitted_rows = sorted(
            [*report.skipped_rows, *findings.filtered_rows], key=lambda row: (row.sheet or "", row.row)
        )
        reasons = {row.row: row.reason for row in omitted_rows if row.sheet in (None, sample.grid.title)}
        return LayoutPreview(
            options=self._values,
            source=self._source,
            sheets=sheets,
            header_row=sample.header.row_number if any(sample.header.names) else None,
            columns=menus.list_columns(),
            rows=_select_rows(sample, findings.selected_rows, reasons),
            settings=[] if self._spec.needs_fleet or self._spec.needs_curves else builder.list_settings(),
            questions=questions,
            row_count=report.row_count + report.filtered_row_count,
            omitted_row_count=report.skipped_row_count + report.filtered_row_count,
            omitted_rows=omitted_rows[:MAX_LISTED_ROWS],
            lanes=lanes,
            confirmation=confirmation if all(question.is_optional for question in questions) else None,
        )

    def _read_lanes(self, options: ReadOptions, findings: Findings) -> list[SubmittedLane]:
        if self._spec.needs_fleet:
            parsed = parse_file(self._data, self._spec, options, None, self._spec.catalog.bounds)
        elif self._file:
            parsed = read_cost_file(
                self._file, self._data, self._spec, options, findings, checks_ranges=False
            )
        else:
            raise self._error or TableNotFoundError("the file has no table")
        if self._saved and parsed.selection:
            try:
                self._saved.check_selection(self._applied_options, self._spec.period, parsed.selection)
            except OutdatedOptionsError as error:
                self._add_outdated_question(error)
        return describe_submission(self._spec, parsed.submission)

    def _list_sheets(self) -> list[Choice]:
        """Another worksheet may have other columns, so selecting it starts anew."""
        reset: OptionValues = {name: [] for name in self._values}
        selected = self._values.get("sheet", [self._sample.grid.title])
        return [
            Choice(title, reset | {"sheet": [title]}, title in selected)
            for title in list_sheet_titles(self._data)
        ]

    def _list_column_questions(self, menus: RoleMenus) -> Iterator[Question]:
        """Ask for the roles without which the file has no table."""
        sample, existing = self._sample, self._remove_missing_columns()
        if existing != self._values:
            changes = {
                name: existing.get(name, [])
                for name in self._values
                if existing.get(name) != self._values[name]
            }
            yield Question(
                state_problem(str(self._error)),
                [Choice("Do without the columns that the file lacks", changes)],
            )
            return
        if not menus.has_lane:
            yield Question(
                "No column has the session's lanes; select the column of the lane, or those of its origin "
                f"and destination. A lane is named like {self._spec.lane_names[0]!r}"
            )
        if not menus.assignment["cost_column"]:
            free_indexes = [index for index in sample.numeric_indexes if menus.get_role(index) == "unused"]
            likely_indexes = proposals.list_cost_candidates(
                sample, self._spec, set(sample.indexes) - set(free_indexes)
            )
            definition = f" The session's costs include {self._spec.cost_includes!r}." * bool(
                self._spec.cost_includes
            )
            yield Question(
                f"Which column has the cost, or its main part? Further charges come next.{definition}",
                [
                    Choice(sample.get_label(index), menus.create_role_changes(index, "cost"))
                    for index in likely_indexes or free_indexes
                ],
            )

    def _list_review_questions(self, menus: RoleMenus) -> Iterator[Question]:
        """Ask what only a member who confirms a new layout needs to check."""
        sample, saved = self._sample, self._saved
        if (
            saved
            and "confirm_layout" in self._values
            and saved.layout_code
            and saved.header != sample.header.names
        ):
            change = saved.describe_change(sample.header.names)
            yield Question(f"The columns differ from those that you confirmed{change}", is_optional=True)
        topic_words, meanings = (
            _split_words(self._spec.topic),
            ValueMeanings(self._values.get("value_meaning", ())),
        )
        for index in sample.indexes:
            name, values = sample.get_name(index), menus.list_distinct_values(index)
            matches = [value for value in values if set() < _split_words(value) <= topic_words]
            if (
                matches
                and matches != values
                and menus.get_role(index) == "unused"
                and not meanings.covers_column(name)
            ):
                entries = [*self._values.get("value_meaning", ()), f"{name}:*=count"]
                answers = [
                    Choice(
                        f"Only rows with {_join_values(matches)}", menus.create_filter_changes(index, matches)
                    ),
                    Choice("All rows count", {"value_meaning": entries}),
                ]
                text = f"Column {name!r} has {_join_values(values)}, and the topic is {self._spec.topic!r}"
                yield Question(f"{text}. Which rows count?", answers, index)


def _select_rows(sample: TableSample, selected_rows: list[Row], reasons: dict[int, str]) -> list[SampleRow]:
    """Show a few omitted rows and the first selected ones, which may be far below them."""
    omitted_rows = [row for row in sample.rows if row[0] in reasons][:_MAX_SHOWN_OMISSION_COUNT]
    rows = dict([*omitted_rows, *selected_rows] if selected_rows else sample.rows)
    return [
        SampleRow(
            row_number,
            [str(cells[index]).removesuffix(" 00:00:00")[:MAX_QUOTED_LENGTH] for index in sample.indexes],
            reasons.get(row_number),
        )
        for row_number, cells in sorted(islice(rows.items(), MAX_SHOWN_ROW_COUNT))
    ]


def _split_words(text: str) -> set[str]:
    return set(re.findall(r"[^\W\d_]{3,}", normalize_text(text)))


def _join_values(values: Sequence[str]) -> str:
    return " or ".join(map(repr, values))
