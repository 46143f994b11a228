"""Combines the rows that share a load number, and finds the loads that would count more than once."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from peermean.files.costs.additivity import (
    CHARGE_KINDS,
    LOAD_AMOUNTS_HINT,
    are_additive,
    find_amount_problem,
    list_unknown_charges,
)
from peermean.files.costs.findings import Findings
from peermean.files.costs.labels import request_meanings
from peermean.files.costs.load_numbers import split_number
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Label, Record
from peermean.files.readers.numbers import is_placeholder
from peermean.statistics.spec import SessionSpec

PARTIAL_COST_HINT = (
    "set load_column to add up the rows of each load, filter such rows out, or set outliers to keep if each "
    "is a whole load"
)

_UNNUMBERED_ROW_PROBLEM = (
    "the row has the amount of the one above, and neither has a load number, so both may be one load; give "
    "them numbers, or set load_amounts to separate if each is a load"
)
_NONZERO_DIGIT = re.compile("[1-9]")
_LOAD_KIND = re.compile(
    r"(?:(?:[fl]?tl|[fl]cl|full|partial|truckload|one[ -]?way|round[ -]?trip|dry|van|reefer|flatbed"
    r"|[0-9]{2} ?(?:ft|'))[ ,/-]*){1,4}",
    re.I,
)
"""A column named `Load` or `Trip` may hold these in place of load numbers."""
_DATE_STEM = re.compile(r"(?:20)?[23][0-9](?:0[1-9]|1[0-2])[0-3][0-9]|20[23][0-9](?:0[1-9]|1[0-2])?")
_ROUNDED_NUMBER = re.compile(r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+")


def combine_loads(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    numbers = {row.load_id for rows in lanes.values() for row in rows if _NONZERO_DIGIT.search(row.load_id)}
    code_lengths = {len(number) for number in numbers if any(map(str.isalpha, number))}
    questions: list[tuple[Label, Record]] = []
    for index, records in list(lanes.items()):
        lane, loads = spec.lane_names[index], []
        for rows in _group_by_load(records):
            problem = _find_load_problem(rows, bool(numbers), code_lengths, options)
            if not problem and len(rows) > 1:
                load_questions = [] if options.load_amounts else list_unknown_charges(rows)
                questions += load_questions
                problem = None if load_questions else find_amount_problem(rows, options)
            if problem:
                findings.reject_records(rows, lane, problem)
            elif options.load_amounts == "repeated":
                findings.counts["merged_row_count"] += len(rows) - 1
                loads.append(min(rows, key=lambda record: len(record.marks.surcharge_words)))
            elif load := _sum_load(rows, lane, findings):
                loads.append(load)
        lanes[index] = loads
        if not loads:
            del lanes[index]
    request_meanings(
        questions, "may or may not be added to the load's other rows", findings, f". Or {LOAD_AMOUNTS_HINT}"
    )


def _group_by_load(records: list[Record]) -> list[list[Record]]:
    loads: dict[str | int, list[Record]] = defaultdict(list)
    for index, record in enumerate(records):
        loads[record.load_id or index].append(record)
    return list(loads.values())


def reject_merged_costs(
    lanes: dict[int, list[Record]], spec: SessionSpec, adds_loads: bool, findings: Findings
) -> None:
    """A cost that is merged over the stops or legs of one load would count once for each row."""
    if not any(record.is_merged_copy for records in lanes.values() for record in records):
        return
    rows = [(index, record) for index, records in lanes.items() for record in records]
    loads: dict[tuple[str | None, str], list[tuple[int, Record]]] = defaultdict(list)
    load_id = ""
    for index, record in sorted(rows, key=lambda row: (row[1].sheet or "", row[1].row_number)):
        load_id = record.load_id or (load_id if record.is_merged_copy else "")
        if load_id and not is_placeholder(load_id) and (adds_loads or not _LOAD_KIND.fullmatch(load_id)):
            loads[record.sheet, load_id].append((index, record))
    for index, records in lanes.items():
        # Without load numbers, the rows of one lane under a merged cost may be the stops of one load.
        for previous, record in pairwise(records):
            if record.is_merged_copy and not record.load_id and record.cost == previous.cost:
                loads[record.sheet, f"row {record.row_number}"] = [(index, previous), (index, record)]
    for items in loads.values():
        records = [record for _, record in items]
        if len(records) > 1 and any(record.is_merged_copy for record in records):
            problem = (
                "the rows of one load share a merged cost; give each row its own amount, filter them, or "
                "set merged_costs to keep if it is the cost of each row"
            )
            findings.reject_records(records, spec.lane_names[items[0][0]], problem)


def _find_load_problem(
    records: list[Record],
    has_load_numbers: bool,
    code_lengths: set[int],
    options: ReadOptions,
) -> str | None:
    """Return why `records`, which share a cell in `load_column`, cannot be added up.

    `code_lengths` has the lengths of the file's load numbers with letters, of which one may lack digits.
    """
    load_id = records[0].load_id
    if not load_id:
        return "load_column is empty"
    if len(records) == 1:
        return None
    is_unnumbered = has_load_numbers and not _NONZERO_DIGIT.search(load_id)
    may_be_code = len(load_id) in code_lengths and any(map(str.isalpha, load_id))
    if is_placeholder(load_id) or (is_unnumbered and not may_be_code) or _ROUNDED_NUMBER.fullmatch(load_id):
        return f"{load_id[:40]!r} in load_column does not identify one load; give each load its own number"
    may_be_word = is_unnumbered and not (
        all(record.marks.kinds & CHARGE_KINDS for record in records) and are_additive(records)
    )
    if may_be_word and options.outliers != "keep":
        return (
            f"{load_id[:40]!r} in load_column does not identify one load if it is a word, and its rows may "
            "be whole loads; give each load its own number, or set outliers to keep to add them up"
        )
    if any(record.quantity != records[0].quantity for record in records):
        return "the rows of one load have different volumes"
    return None


def _sum_load(records: list[Record], lane: str, findings: Findings) -> Record | None:
    """Return None for a load that was credited in full. A load has the marks of its least marked row."""
    first, cost = records[0], sum((record.cost for record in records), Decimal(0))
    if cost == 0 and first.cost != 0:
        for record in records:
            findings.skip_record(record, lane, "the load was credited in full")
        return None
    findings.counts["merged_row_count"] += len(records) - 1
    marks = min(records, key=lambda record: (len(record.marks.surcharge_words), -record.cost)).marks
    return replace(first, cost=cost, marks=marks)


def find_shared_numbers(
    lanes: dict[int, list[Record]], options: ReadOptions, has_load_numbers: bool
) -> Iterator[tuple[int, Record, str]]:
    """Yield the catalog index, a record and the problem of each load that would count more than once.

    An invoice or a reference may cover several loads, so their amounts must suggest a single one.
    """
    counts = Counter(record.number for records in lanes.values() for record in records)
    has_codes = len(counts) > 1 and len(set(map(len, counts))) == 1
    groups: dict[str, list[tuple[int, Record]]] = {
        number: [] for number, count in counts.items() if count > 1 and is_load_number(number, has_codes)
    }
    for index, records in lanes.items() if groups else ():
        for record in records:
            is_checked = not record.is_merged_copy or options.load_amounts == "repeated"
            if (number := record.number) in groups and is_checked:
                groups[number].append((index, record))
    groups = {  # A word with different amounts or lanes, such as `STEEL`, is no load's code.
        number: items
        for number, items in groups.items()
        if _NONZERO_DIGIT.search(number) or _has_one_amount(items)
    }
    has_repeated_totals = len(counts) > len(lanes) and all(map(_has_one_amount, groups.values()))
    is_load = has_load_numbers or has_repeated_totals or bool(options.load_column)
    selects_row = options.duplicates in ("min", "max", "first", "last") and options.volume_source != "rows"
    for number, items in groups.items():
        for (previous_index, previous), (index, record) in pairwise(items):
            lower, higher = (previous, record) if previous.cost < record.cost else (record, previous)
            problem = None
            if index != previous_index:
                if (
                    is_load
                    and lower.cost == higher.cost
                    and options.load_amounts not in ("add", "add-related")
                ):
                    problem = (
                        f"load {number[:40]!r} has the same amount on another lane, so it may be the total "
                        "of both; give each lane its own amount, or set load_amounts to separate if it has"
                    )
            elif options.load_column:
                continue
            elif 2 * lower.cost < higher.cost:
                if record.load_id and options.outliers != "keep":
                    problem = f"{lower.cost:f} and {higher.cost:f} are charges of load {number[:40]!r}"
                    problem += f"; {PARTIAL_COST_HINT}"
            elif is_load and not selects_row:
                problem = f"load {number[:40]!r} has several rows; set load_column, and {LOAD_AMOUNTS_HINT}"
            if problem:
                yield index, lower, problem
                break


def unify_related_numbers(lanes: dict[int, list[Record]]) -> None:
    """Give the rows of `find_related_numbers` their load's number."""
    for _, record, number in list(_find_related_rows(lanes)):
        record.load_id = number


def find_related_numbers(lanes: dict[int, list[Record]]) -> Iterator[tuple[int, Record, str]]:
    """Like `find_shared_numbers`, for a row whose load number is empty, or another's with an affix."""
    related = {number: (index, record) for index, record, number in _find_related_rows(lanes)}
    for number, (index, record) in related.items():
        yield index, record, _describe_related_row(number)
    has_numbers = any(is_load_number(record.load_id) for records in lanes.values() for record in records)
    for index, records in () if related else lanes.items():
        # If a lane has a single amount, the number of its rows cannot change its mean.
        has_other_amount = any(record.cost != records[0].cost for record in records)
        for previous, record in pairwise(records):
            is_suspect = has_numbers or (record.may_be_item and has_other_amount)
            if is_suspect and not (previous.load_id or record.load_id) and _repeats_row(previous, record):
                yield index, record, _UNNUMBERED_ROW_PROBLEM


def _repeats_row(previous: Record, record: Record) -> bool:
    is_adjacent = record.row_number == previous.row_number + 1
    return is_adjacent and record.cost == previous.cost and not record.is_merged_copy


def _find_related_rows(lanes: dict[int, list[Record]]) -> Iterator[tuple[int, Record, str]]:
    """Yield the catalog index, the record, and the number of the load to which it may belong."""
    # Hashes select the candidates, because the stems of a large file would double its memory.
    hashes = np.fromiter(
        (hash(split_number(item.number)[0]) for rows in lanes.values() for item in rows), np.int64
    )
    _, inverse, counts = np.unique(hashes, return_inverse=True, return_counts=True)
    are_shared = iter((counts[inverse] > 1).tolist())
    stems: dict[str, list[tuple[int, Record]]] = defaultdict(list)
    for index, records in lanes.items():
        number = ""
        for previous, record in pairwise([records[0], *records]):
            number = record.load_id or (number if _repeats_row(previous, record) else "")
            is_shared = next(are_shared)
            if not record.load_id and number and is_load_number(number):
                yield index, record, number
            elif is_shared and (stem := split_number(record.number)[0]):
                stems[stem].append((index, record))
    for stem, items in stems.items():
        if all(record.number == items[0][1].number for _, record in items):
            continue
        # A date, or a contract with several lanes, has a suffix that counts its loads.
        is_batch = _DATE_STEM.fullmatch(stem) or len({index for index, _ in items}) > 1
        groups: dict[tuple[int, str], list[Record]] = defaultdict(list)
        has_counters = is_batch and all(split_number(record.number)[1] for _, record in items)
        for index, record in items:
            counter = re.sub(r"\D", "", split_number(record.number)[1]) if has_counters else ""
            groups[index, counter].append(record)
        for (index, _), records in groups.items():
            first = min((record.number for record in records), key=lambda number: (len(number), number))
            yield from ((index, record, first) for record in records if record.number != first)


def _describe_related_row(number: str) -> str:
    return (
        f"the row may repeat, replace or add to load {number[:40]!r}; set value_meaning as in "
        f"'COLUMN:{number[:40]}=skip' for a replaced row, or give a charge its load's number. Or set "
        "load_column, and load_amounts to repeated if each row is its total, to add-related if each is a "
        "part, or to separate if each is a load"
    )


def _has_one_amount(items: list[tuple[int, Record]]) -> bool:
    return len({(index, record.cost) for index, record in items}) == 1


def is_load_number(text: str, has_codes: bool = False) -> bool:
    """`has_codes` says that all values of the column have one length, so that one may lack digits."""
    if _LOAD_KIND.fullmatch(text) or _ROUNDED_NUMBER.fullmatch(text):
        return False
    is_code = has_codes and text.isalpha() and not text.istitle() and not is_placeholder(text)
    return is_code or bool(_NONZERO_DIGIT.search(text))
