"""Reads a member's CSV, TSV or xlsx file into a submission, with a report of what became of its rows.

Every error names the row, the lane and the value, and all errors of a file are reported together.
"""

import time
from codecs import BOM_UTF8
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import date
from typing import Any

import msgspec
import numpy as np

from peermean.errors import InvalidInputError
from peermean.files.costs.aggregation import LaneAggregator
from peermean.files.costs.charges import combine_charges
from peermean.files.costs.cost_tables import CostFile, compute_layout_code, open_cost_file
from peermean.files.costs.findings import Findings
from peermean.files.costs.fleets import read_fleet
from peermean.files.costs.footers import FooterChecker
from peermean.files.costs.labels import apply_labels
from peermean.files.costs.partial_loads import check_partial_loads
from peermean.files.costs.plain import read_plain_submission
from peermean.files.costs.records import RecordReader
from peermean.files.costs.saved_options import (
    SavedOptions,
    Selection,
    create_saved_options,
    describe_selection,
)
from peermean.files.costs.totals import remove_subtotals
from peermean.files.costs.unit_rates import apply_minimums, convert_unit_rates
from peermean.files.costs.unread_rows import check_rows_above_header, check_unread_worksheet
from peermean.files.options import DEFAULT_OPTIONS, DecimalSeparator, ReadOptions, parse_read_options
from peermean.files.previews import ReadReport, SubmissionPreview, SubmittedLane
from peermean.files.readers.cells import Record, describe_rows
from peermean.files.readers.grids import TableNotFoundError, list_sheet_titles
from peermean.files.readers.numbers import NumberParser
from peermean.statistics.data_age import check_row_age
from peermean.statistics.periods import parse_period
from peermean.statistics.spec import FloatArray, SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission, remove_limits, validate_submission


@dataclass(frozen=True)
class ParsedFile:
    """`options_to_save` is what the topic should remember once `submission` is accepted."""

    submission: Submission
    report: ReadReport = field(default_factory=ReadReport)
    options_to_save: SavedOptions | None = None
    date_counts: dict[date, int] = field(default_factory=dict)
    """The number of rows that match the value filters for each date in `date_column`; see `matches_date`."""
    trailing_row_count: int = 0
    """The number of rows below the last one with a selected cost."""
    has_footer: bool = False
    row_keys: Sequence[int] = ()
    """For each selected cost, in file order, a checksum of its lane and date. The fast path omits them."""
    selection: Selection | None = None
    latest_load: tuple[date, str] | None = None
    """The latest date of a counted row, and its column. Options can select rows after the period."""

    def check_age(self, period: str, min_data_age_days: int) -> None:
        """Raise ConflictError if a row after `period` is too recent. `check_data_age` covers the others."""
        dates = parse_period(period)
        if self.latest_load and dates and self.latest_load[0] > dates[1]:
            check_row_age(*self.latest_load, min_data_age_days, time.time())


def parse_plain_file(
    data: bytes,
    spec: SessionSpec,
    options: ReadOptions,
    saved: SavedOptions | None = None,
    ranges: FloatArray | None = None,
) -> ParsedFile | None:
    """Return what `parse_file` would, or None if the fast path declines `data`."""
    if spec.needs_fleet or (saved and saved.is_from_template and saved.select_options(options)):
        return None
    submission = read_plain_submission(data, spec, options)
    if submission is None:
        return None
    return ParsedFile(submission, ReadReport(row_count=int(submission.present.sum())))


def parse_file(
    data: bytes,
    spec: SessionSpec,
    options: ReadOptions = DEFAULT_OPTIONS,
    saved: SavedOptions | None = None,
    ranges: FloatArray | None = None,
) -> ParsedFile:
    """Raise InvalidInputError or LimitExceededError unless `data` has a cost and no unacceptable row.

    With `ranges`, which are those of `spec`, no value is out of range.
    """
    if parsed := parse_plain_file(data, spec, options, saved, ranges):
        return parsed
    if spec.needs_fleet:
        fleet, report = read_fleet(data, spec, options, checks_ranges=ranges is None)
        return ParsedFile(fleet.create_submission(spec), report)
    file, options, applied_options = open_with_saved_options(data, spec, options, saved)
    layout_code = compute_layout_code(file.column_names)
    if options.confirm_layout and options.confirm_layout != layout_code:
        change = (
            saved.describe_change(file.column_names) if saved and "confirm_layout" in applied_options else ""
        )
        raise InvalidInputError(
            f"the file's header is not the one that you have confirmed{change}; review its columns in a dry "
            f"run, and set confirm_layout to {layout_code}"
        )
    findings = Findings(None if options.confirm_layout else layout_code)
    parsed = read_cost_file(file, data, spec, options, findings, checks_ranges=ranges is None)
    if saved and parsed.selection:
        saved.check_selection(applied_options, spec.period, parsed.selection)
    return replace(parsed, report=msgspec.structs.replace(parsed.report, saved_options=applied_options))


def read_cost_file(
    file: CostFile,
    data: bytes,
    spec: SessionSpec,
    options: ReadOptions,
    findings: Findings,
    checks_ranges: bool,
) -> ParsedFile:
    """The part of `parse_file` that follows the choice of the options. `file` was opened from `data`."""
    limits = spec if checks_ranges else remove_limits(spec)
    if options.load_amounts in ("add", "add-related", "repeated") and not options.load_column:
        raise InvalidInputError(f"load_amounts {options.load_amounts} needs load_column")
    separator = _select_decimal_separator(data, spec, options)
    records, filter_values = _read_records(file, spec, options, separator, findings)
    if options.total_rows == "skip":
        remove_subtotals(records, spec, findings)
    last_cost_row_number = max((rows[-1].row_number for rows in records.values() if rows), default=0)
    _reject_hidden_records(records, findings)
    if spec.needs_curves:
        _reject_void_points(records, findings)
        findings.raise_errors()
        submission = _build_curve_submission(limits, records)
    else:
        apply_labels(records, spec, options, findings)
        check_partial_loads(records, spec, options, findings)
        convert_unit_rates(records, spec, options, findings)
        if options.minimum_column:
            apply_minimums(records)
        combine_charges(records, spec, options, findings)
        submission = LaneAggregator(spec, options, findings, limits).build_submission(records)
        findings.raise_errors()
    if not records:
        raise findings.create_empty_file_error()
    validate_submission(limits, submission)
    selection = describe_selection(file, filter_values, spec, submission)
    to_save = create_saved_options(options, data, file.column_names, spec.period, selection)
    trailing_row_count = findings.last_row_number - last_cost_row_number
    has_footer = findings.last_caption_row_number == findings.last_row_number
    return ParsedFile(
        submission,
        findings.build_report(),
        to_save,
        dict(findings.date_counts),
        trailing_row_count,
        has_footer,
        findings.row_keys,
        selection,
        findings.latest_load,
    )


def parse_file_for_encoded_spec(
    data: bytes,
    encoded_spec: bytes,
    options: ReadOptions,
    saved: SavedOptions | None,
    ranges: FloatArray | None = None,
) -> ParsedFile:
    """`parse_file` with arguments that can be pickled."""
    return parse_file(data, decode_encoded_spec(encoded_spec), options, saved, ranges)


def read_submission(data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS) -> Submission:
    return parse_file(data, spec, options).submission


def build_preview(spec: SessionSpec, parsed: ParsedFile) -> SubmissionPreview:
    lanes = describe_submission(spec, parsed.submission)
    return SubmissionPreview(**msgspec.structs.asdict(parsed.report), lanes=lanes)


def describe_submission(spec: SessionSpec, submission: Submission) -> list[SubmittedLane]:
    """List the served lanes in catalog order. A curve's `cost` is the price that minimizes it."""
    indexes = np.flatnonzero(submission.present)
    costs = (submission.costs[indexes] / spec.scale).tolist()
    volumes = [None] * len(costs) if submission.volumes is None else submission.volumes[indexes].tolist()
    return list(map(SubmittedLane, (spec.lane_names[index] for index in indexes), costs, volumes))


def open_with_saved_options(
    data: bytes, spec: SessionSpec, options: ReadOptions, saved: SavedOptions | None
) -> tuple[CostFile, ReadOptions, dict[str, Any]]:
    """Return the file, its options, and those of them that come from `saved`."""
    selected = saved.select_options(options) if saved else {}
    if saved and "sheet" in selected and list_sheet_titles(data) != saved.sheet_titles:
        del selected["sheet"]
    hint = ""
    if saved and selected:
        combined = parse_read_options(options.explicit_values | selected)
        try:
            file = open_cost_file(data, spec, combined)
            if saved.matches_header(file.column_names):
                saved.check_names(selected, spec.period, file.column_names)
                return file, combined, selected
        except TableNotFoundError as error:
            hint = f"\nWith the options saved for topic {spec.topic!r}: {error}"
    try:
        file = open_cost_file(data, spec, options)
    except TableNotFoundError as error:
        raise TableNotFoundError(f"{error}{hint}") from None
    if saved and selected:
        saved.check_omission(options, selected, file.column_names)
    return file, options, {}


def _read_records(
    file: CostFile,
    spec: SessionSpec,
    options: ReadOptions,
    separator: DecimalSeparator | None,
    findings: Findings,
) -> tuple[dict[int, list[Record]], set[str]]:
    """Return the records of each served lane, by catalog index, in file order, and all filtered values."""
    records: dict[int, list[Record]] = {}
    cells = (cell for table in file.tables for cell in table.read_value_cells())
    parser = NumberParser(cells, separator, spec.currency)
    footers = FooterChecker(options)
    readers = [
        RecordReader(table, spec, options, parser, findings, records, footers) for table in file.tables
    ]
    for source, reader in zip(file.tables, readers, strict=True):
        findings.sheet = source.table.grid.title if len(readers) > 1 else None
        check_rows_above_header(source, findings)
        reader.read_rows()
        findings.date_counts.update(reader.filter.date_counts)
    for source, reader in zip(file.tables, readers, strict=True):
        findings.sheet = source.table.grid.title if len(readers) > 1 else None
        reader.removed_rows.collect_rows(records)
    findings.sheet = None
    footers.report_suspects(file.tables, findings)
    for grid in file.unread_worksheets:
        check_unread_worksheet(grid, file.tables[0], readers[0].named_lanes, records, findings)
        readers[0].captions.check_worksheet(grid)
        readers[0].series.check_worksheet(grid, records, findings)
    if findings.counts["filtered_row_count"] and not any(reader.has_selected_row for reader in readers):
        findings.raise_errors()
        raise readers[0].filter.create_no_match_error()
    return records, {value for reader in readers for value in reader.filter.seen_values}


def _select_decimal_separator(
    data: bytes, spec: SessionSpec, options: ReadOptions
) -> DecimalSeparator | None:
    """In an unquoted `lane,cost` file, `1.234` is a fraction if the session admits three decimals."""
    is_plain_csv = data.removeprefix(BOM_UTF8)[:9].lower() == b"lane,cost" and b'"' not in data
    return options.decimal_separator or ("." if is_plain_csv and spec.decimals >= 3 else None)


def _reject_hidden_records(lanes: dict[int, list[Record]], findings: Findings) -> None:
    """A worksheet's filter may select the rows to submit, or be left over from viewing them."""
    if hidden := [record for records in lanes.values() for record in records if record.is_hidden]:
        findings.add_error(
            f"{describe_rows(hidden)}: hidden or filtered out in the worksheet; set hidden_cells to "
            "skip to read only the visible rows, or to keep to read all"
        )


def _reject_void_points(lanes: dict[int, list[Record]], findings: Findings) -> None:
    for record in (record for records in lanes.values() for record in records):
        for label in record.marks.labels:
            if label.kind in ("void", "possible_void"):
                findings.add_error(
                    f"{describe_rows([record])}: {label.text!r} in column {label.column!r} may mean that the "
                    "point does not count; remove it or the row"
                )


def _build_curve_submission(spec: SessionSpec, lane_records: dict[int, list[Record]]) -> Submission:
    """Each record is one point. Raise InvalidInputError unless every lane's points form a convex curve."""
    from peermean.statistics.curves import tabulate_curves  # Loads the compiled kernels.

    curves = {
        spec.lane_names[index]: [(float(record.quantity), float(record.cost)) for record in records]
        for index, records in lane_records.items()
    }
    return tabulate_curves(spec, curves)
