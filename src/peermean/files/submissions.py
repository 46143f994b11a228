"""Reads a member's CSV, TSV or xlsx file into a submission, with a report of what became of its rows.

Every error names the row, the lane and the value, and all errors of a file are reported together.
"""

from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np

from peermean.files.aggregation import LaneAggregator
from peermean.files.cells import Record
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions, parse_read_options
from peermean.files.plain import read_plain_submission
from peermean.files.previews import ReadReport, SubmissionPreview, SubmittedLane
from peermean.files.records import RecordReader
from peermean.files.saved_options import SavedOptions, create_saved_options
from peermean.files.tables import TableNotFoundError
from peermean.statistics.spec import SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission, validate_submission

PRICE_COLUMN = "price"


@dataclass(frozen=True)
class ParsedFile:
    """`options_to_save` is what the topic should remember once `submission` is accepted."""

    submission: Submission
    report: ReadReport = field(default_factory=ReadReport)
    options_to_save: SavedOptions | None = None


def parse_plain_file(data: bytes, spec: SessionSpec, options: ReadOptions) -> ParsedFile | None:
    """Return what `parse_file` would, or None if the fast path declines `data`."""
    submission = read_plain_submission(data, spec, options)
    if submission is None:
        return None
    return ParsedFile(submission, ReadReport(row_count=int(submission.present.sum())))


def parse_file(
    data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS, saved: SavedOptions | None = None
) -> ParsedFile:
    """Raise InvalidInputError or LimitExceededError unless `data` has a cost and no unacceptable row."""
    if parsed := parse_plain_file(data, spec, options):
        return parsed
    reader, options, applied_options = _open_reader(data, spec, options, saved)
    findings, records = reader.findings, reader.read_records()
    if spec.needs_curves:
        findings.raise_errors()
        submission = _build_curve_submission(spec, records)
    else:
        submission = LaneAggregator(spec, options, findings).build_submission(records)
        findings.raise_errors()
    if not records:
        raise findings.create_empty_file_error()
    validate_submission(spec, submission)
    report = msgspec.structs.replace(findings.build_report(), saved_options=applied_options)
    return ParsedFile(submission, report, create_saved_options(options, reader.table.names, spec.period))


def parse_file_for_encoded_spec(
    data: bytes, encoded_spec: bytes, options: ReadOptions, saved: SavedOptions | None
) -> ParsedFile:
    """`parse_file` with arguments that can be pickled."""
    return parse_file(data, decode_encoded_spec(encoded_spec), options, saved)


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


def _open_reader(
    data: bytes, spec: SessionSpec, options: ReadOptions, saved: SavedOptions | None
) -> tuple[RecordReader, ReadOptions, dict[str, Any]]:
    """Return the reader, its options, and those of them that come from `saved`."""
    selected = saved.select_options(options) if saved else {}
    hint = ""
    if saved and selected:
        combined = parse_read_options(selected | msgspec.to_builtins(options))
        try:
            reader = _create_reader(data, spec, combined)
            if saved.matches_header(reader.table.names):
                saved.check_period(selected, spec.period)
                return reader, combined, selected
        except TableNotFoundError as error:
            hint = f"\nWith the options saved for topic {spec.topic!r}: {error}"
    try:
        return _create_reader(data, spec, options), options, {}
    except TableNotFoundError as error:
        raise TableNotFoundError(f"{error}{hint}") from None


def _create_reader(data: bytes, spec: SessionSpec, options: ReadOptions) -> RecordReader:
    if spec.needs_curves:
        return RecordReader(data, spec, options, PRICE_COLUMN)
    needs_volumes = spec.needs_volumes or options.duplicates == "weighted-mean"
    has_column = needs_volumes and options.volume_source == "column"
    return RecordReader(data, spec, options, options.volume_column if has_column else None)


def _build_curve_submission(spec: SessionSpec, lane_records: dict[int, list[Record]]) -> Submission:
    """Each record is one point. Raise InvalidInputError unless every lane's points form a convex curve."""
    from peermean.statistics.curves import tabulate_curves  # Loads the compiled kernels.

    curves = {
        spec.lane_names[index]: [(float(record.quantity), float(record.cost)) for record in records]
        for index, records in lane_records.items()
    }
    return tabulate_curves(spec, curves)
