"""Applies the meaning of each row's labels, and asks for those that could change a cost and are unknown.

A column classifies rows if its name says so, or if it has a known status, unit or type of charge. Each value
of such a column needs a known or declared meaning. journal/value-meanings.md has the alternatives.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from statistics import median_high

from peermean.files.costs.findings import Findings
from peermean.files.costs.problems import (
    Answer,
    create_dismissal,
    create_meaning_answer,
    list_conversion_answers,
    list_rate_answers,
    list_row_answers,
)
from peermean.files.costs.vocabulary import DESCRIPTION_COLUMN
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import ChargeMarks, Label, Record, describe_rows, quote_cells
from peermean.statistics.spec import SessionSpec

_ROLES_BY_KIND = {
    **dict.fromkeys(("valid", "void"), "status"),
    **dict.fromkeys(("main_charge", "invoice", "credit_note", "deduction", "add", "subtract"), "type"),
    **dict.fromkeys(
        ("rate_per_mile", "rate_per_kilometer", "rate_per_unit", "quantity_unit", "per", "flat"), "unit"
    ),
    "skip": "status",
}
_DESCRIPTIVE_ROLES = ("remark", "attribute")
_UNCLASSIFIED_ROLES = ("other", "possible_type", "heading")
_MAX_CATEGORY_COUNT = 30
_MAX_STATUS_COUNT = 8
_MIN_MINOR_SHARE, _MIN_KNOWN_SHARE = 0.8, 0.2


def apply_labels(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Skip, negate and multiply the records in `lanes`. Raise InvalidInputError if a meaning is missing."""
    all_marks = {record.marks for records in lanes.values() for record in records}
    labels = {label for marks in all_marks for label in marks.labels}
    unknown_labels = _select_unknown_labels(labels, options)
    active_labels = unknown_labels | {
        label
        for label in labels
        if label.kind in ("skip", "subtract", "add", "per", "credit_note", "deduction")
    }
    questions: list[tuple[Label, Record]] = []
    for index, records in list(lanes.items()) if active_labels else ():
        lanes[index] = []
        skipped_amounts = {
            (record.load_id, record.cost) for record in records if "skip" in record.marks.kinds
        }
        for record in records:
            kinds = record.marks.kinds
            if "skip" in kinds or ("void" in kinds and not record.cost):
                reason = "value_meaning is skip" if "skip" in kinds else "a cancelled load"
                findings.skip_record(record, spec.lane_names[index], reason)
                continue
            lanes[index].append(record)
            if problem := _apply_declared_meanings(record, options):
                findings.reject_records([record], spec.lane_names[index], problem)
            if record.cost < 0 and (record.load_id, -record.cost) in skipped_amounts:
                problem = "the row may reverse one that value_meaning skips; skip or count both"
                findings.reject_records([record], spec.lane_names[index], problem)
            questions += [
                (label, record)
                for label in record.marks.labels
                if label in unknown_labels or (label.kind in ("credit_note", "deduction") and record.cost > 0)
            ]
        if not lanes[index]:
            del lanes[index]
    if name := next((label.text for label, _ in questions if label.role == "header"), None):
        findings.add_error(
            f"column {name!r} is named as a rate, and the file has its quantity; set value_meaning to "
            f"{f'{name}=per COLUMN'!r} or {f'{name}=per 100 COLUMN'!r} to multiply them, or to "
            f"{f'{name}=count'!r} if it has whole amounts, or set unit_rates to keep if the session asks "
            "for such rates",
            list_conversion_answers(name),
            name,
        )
        findings.raise_errors()
    request_meanings(questions, "may change whether or how the amount counts", findings)


def list_unknown_labels(record: Record) -> list[Label]:
    """Return the labels without a meaning, except in columns that only describe a load."""
    return [
        label
        for label in record.marks.labels
        if label.kind in (None, "unknown", "flag") and label.role not in _DESCRIPTIVE_ROLES
    ]


def request_meanings(
    questions: Iterable[tuple[Label, Record]],
    problem: str,
    findings: Findings,
    alternative: str = "",
    is_doubt: bool = False,
) -> None:
    """Raise InvalidInputError with one line for each column in `questions`, unless it is empty.

    With `is_doubt`, a confirmed layout dismisses the questions.
    """
    columns: dict[str, dict[str, Record]] = defaultdict(dict)
    for label, record in questions:
        columns[label.column].setdefault(label.text, record)
    for column, records in columns.items():
        values = list(records)
        (findings.add_doubt if is_doubt else findings.add_error)(
            f"{describe_rows(list(records.values()))}: {quote_cells(values[:_MAX_CATEGORY_COUNT])} in column "
            f"{column!r} {problem}; set value_meaning for each value, as in "
            f"{f'{column}:{values[0][:80]}=MEANING'!r}, to count, add (to its load), subtract, skip, flat or "
            f"'per COLUMN', or to {f'{column}:*=count'!r} if the column does not affect costs{alternative}",
            _list_meaning_answers(column, records),
            column,
        )
    if columns:
        findings.raise_errors()


def _list_meaning_answers(column: str, records: dict[str, Record]) -> list[Answer]:
    """Each answer is for one of the first values in `records`. The others are asked for afterwards."""
    answers, can_dismiss = [], True
    for value, record in islice(records.items(), _MAX_STATUS_COUNT):
        answers += list_row_answers(column, value)
        key, label = f"{column}:{value}", next(item for item in record.marks.labels if item.column == column)
        can_dismiss &= label.kind in (None, "unknown", "flag", "possible_void")
        if label.role in ("unit", "possible_unit"):
            answers.append(create_meaning_answer(f"{value!r} marks a whole amount", f"{key}=flat"))
            answers += [item._replace(label=f"{value!r}: {item.label}") for item in list_rate_answers(key)]
        elif record.load_id and label.role != "status" and label.kind != "flag":
            answers.append(create_meaning_answer(f"Add {value!r} to its load", f"{key}=add"))
            answers.append(create_meaning_answer(f"Subtract {value!r} from its load", f"{key}=subtract"))
    return answers + [create_dismissal(column)] * can_dismiss


def find_possible_statuses(lanes: dict[int, list[Record]], has_loads: bool) -> Iterator[tuple[Label, Record]]:
    """Yield the unknown words of a column with few values, if they differ in a lane or mark a cost of 0.

    If the file `has_loads`, and not one rate per lane, they may also differ between lanes.
    """
    has_several_loads = any(len(records) > 1 for records in lanes.values())
    flag_counts: Counter[tuple[str, str]] = Counter()
    example_count = 0
    columns: dict[str, dict[str, tuple[Label, Record]]] = defaultdict(dict)
    varying_columns: set[str] = set()
    for records in lanes.values():
        examples = {record.marks: record for record in reversed(records)}.values()
        counts: Counter[tuple[str, str]] = Counter()
        for record in examples:
            for label in record.marks.labels:
                if label.role in _UNCLASSIFIED_ROLES:
                    columns[label.column].setdefault(label.text, (label, record))
                    counts[label.column, label.text] += bool(record.cost)
                    if (label.kind == "flag" and has_several_loads) or (
                        has_loads and label.role == "other" and not label.column.startswith("column ")
                    ):
                        flag_counts[label.column, label.text] += 1
        example_count += len(examples)
        varying_columns.update(column for (column, _), count in counts.items() if count < len(examples))
    varying_columns.update(column for (column, _), count in flag_counts.items() if count < example_count)
    for column, items in columns.items():
        is_descriptive = DESCRIPTION_COLUMN.fullmatch(column) or any(
            label.kind == "neutral" for label, _ in items.values()
        )
        if items.keys() == {"0"}:  # An amount or a count that is mostly 0 is no flag.
            continue
        if column in varying_columns and len(items) <= _MAX_STATUS_COUNT and not is_descriptive:
            for label, record in sorted(items.values(), key=lambda item: item[1].row_number):
                is_word = label.role == "heading" or not any(map(str.isdigit, label.text))
                if label.kind == "flag" or (label.kind is None and is_word):
                    yield label, record


def find_minor_labels(lanes: dict[int, list[Record]]) -> Iterator[tuple[Label, Record]]:
    """Yield the unknown labels of which nearly all rows are under half of another label's on their lane."""
    comparisons: dict[Label, list[tuple[Record, bool]]] = defaultdict(list)
    candidates: set[Label] = set()
    for records in lanes.values():
        limit = max(record.cost for record in records) / 2
        candidates.update(*(list_unknown_labels(record) for record in records if record.cost < limit))
    columns: dict[str, dict[ChargeMarks, Label]] = {
        name: {} for name in sorted(item.column for item in candidates)
    }
    for marks in {record.marks for records in lanes.values() if columns for record in records}:
        for item in marks.labels:
            if item.column in columns:
                columns[item.column][marks] = item
    for labels in columns.values():
        for records in lanes.values() if len(set(labels.values())) <= _MAX_CATEGORY_COUNT else ():
            groups: dict[Label | None, list[Record]] = defaultdict(list)
            for record in records:
                groups[labels.get(record.marks)].append(record)
            limit = max(median_high(record.cost for record in group) for group in groups.values()) / 2
            for label, group in groups.items():
                if label in candidates and len(groups) > 1:
                    comparisons[label] += [(record, record.cost < limit) for record in group]
    for label, items in comparisons.items():
        small_records = [record for record, is_small in items if is_small]
        if len(small_records) >= max(
            1 if label.role == "possible_type" else 2, _MIN_MINOR_SHARE * len(items)
        ):
            yield label, small_records[0]


def _select_unknown_labels(labels: set[Label], options: ReadOptions) -> set[Label]:
    """A column's only value, as in an export of the delivered loads, needs a meaning only as a unit."""
    columns: dict[str, list[Label]] = defaultdict(list)
    for label in labels:
        if label.role != "remark":
            columns[label.column].append(label)
    unknown_labels = {label for label in labels if label.kind in ("void", "possible_void")}
    if options.unit_rates != "keep":
        unknown_labels.update(
            item for item in labels if (item.role, item.kind) == ("remark", "rate_per_unit")
        )
    for items in columns.values():
        roles, kinds = {items[0].role}, {label.kind for label in items}
        if roles == {"attribute"} and len(kinds - {None, "neutral", "unknown", "count", "skip"}) < 2:
            continue
        known_count = sum(bool(label.kind) for label in items)
        if roles != {"other"} or known_count >= _MIN_KNOWN_SHARE * len(
            items
        ):  # `Bill` may be one of many names.
            roles.update(_ROLES_BY_KIND.get(kind or "", "") for kind in kinds)
        values = {label.text.casefold() for label in items}
        if "possible_unit" in roles and sum(map(str.isalpha, values)) > 1:  # Others are numbers of trucks.
            roles.add("unit")
        unknown_kinds: set[str | None] = set()
        if len(values) > 1 and roles & {"status", "type", "unit"}:
            unknown_kinds = {None, "unknown", "flag"}
        if "unit" in roles and options.unit_rates != "keep":
            unknown_kinds = {None, "unknown", "flag", "rate_per_unit", "quantity_unit"}
            if not options.distance_column or {"mile", "kilometer"} <= kinds:
                unknown_kinds |= {"mile", "kilometer"}
        unknown_labels.update(label for label in items if label.kind in unknown_kinds)
    return unknown_labels


def _apply_declared_meanings(record: Record, options: ReadOptions) -> str | None:
    """Change the cost of `record`, or return why its meaning cannot apply."""
    kinds = record.marks.kinds
    if kinds & {"add", "subtract"} and not options.load_column:
        return "value_meaning makes the row a part of a load; set load_column to the column with its number"
    if "per" in kinds:
        if not record.distance or sum(map(bool, record.cost_parts)) > 1:
            return "value_meaning makes the row a rate, which needs one amount and one positive quantity"
        record.cost, record.cost_decimals = record.cost * record.distance, 0
    if "subtract" in kinds:
        record.cost = -abs(record.cost)
    return None
