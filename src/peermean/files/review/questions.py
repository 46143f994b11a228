"""Turns the reader's problems into questions, whose answers are changes of the read options."""

import re
from collections.abc import Iterator, Sequence

from peermean.errors import InvalidInputError
from peermean.files.costs.findings import MAX_REPORTED_ERRORS
from peermean.files.costs.load_numbers import INVOICE_COLUMN, LOAD_COLUMN
from peermean.files.costs.problems import QUANTITY_PLACEHOLDER, Answer, Problem, list_conversion_answers
from peermean.files.costs.unread_amounts import names_identifier
from peermean.files.layouts import Choice, OptionValues, Question, Setting, apply_changes
from peermean.files.meanings import ValueMeanings, merge_entries
from peermean.files.options import REPEATABLE_OPTIONS, parse_option_values
from peermean.files.review.roles import RoleMenus
from peermean.files.review.samples import TableSample

_OPTION_VALUES = {
    "duplicates": (
        "Several rows on one lane",
        {
            "mean": "Average them",
            "min": "Take the lowest",
            "max": "Take the highest",
            "first": "Take the first",
            "last": "Take the last",
        },
    ),
    "volume_source": ("Number of loads", {"rows": "Each row, or each load number, is one load"}),
    "load_amounts": (
        "Several rows with one load number",
        {
            "add": "They are parts of the load's cost",
            "add-related": "They are parts, also with numbers such as 4821-1 and 4821-2",
            "repeated": "Each repeats the load's total",
            "separate": "Each is a load of its own",
        },
    ),
    "partial_loads": (
        "A load with rows that are left out",
        {"skip": "Leave out the whole load", "keep": "Those rows are no part of its cost"},
    ),
    "unknown_lanes": ("Lanes that the session lacks", {"skip": "Leave them out"}),
    "outliers": ("Unusual amounts", {"skip": "Leave them out", "keep": "Count each as a whole load"}),
    "total_rows": ("Rows that look like totals", {"keep": "They are loads"}),
    "hidden_cells": (
        "Hidden rows",
        {"skip": "Leave out the hidden rows", "keep": "Read the hidden cells too"},
    ),
    "merged_costs": ("A cost in a merged cell", {"keep": "It is the cost of each row"}),
    "unit_rates": ("Rates per mile or other unit", {"keep": "Do not multiply any amount"}),
    "rounding": ("Extra decimals", {"nearest": "Round them"}),
    "decimal_separator": (
        "Decimal separator",
        {".": "A point, as in 1,873.25", ",": "A comma, as in 1.873,25"},
    ),
    "date_order": ("Order in dates", {"mdy": "Month, day, year", "dmy": "Day, month, year"}),
}
"""The label of each option with fixed values, and of each value other than its default."""
_OPTION_NAME = re.compile(r"(?:(?<=set )|(?<= or )|(?<=and )|(?<=, ))([a-z_]+)\b")
_STATEMENT = re.compile(r"""(?:(?<!\w)'(?:[^'\\]|\\.)*+'|"(?:[^"\\]|\\.)*+"|[^;])*+""")
"""A problem's text up to the first semicolon outside the quoted cells. The advice on options follows."""
_MAX_QUANTITY_COUNT, _MAX_CATEGORY_COUNT = 8, 4


def state_problem(text: str) -> str:
    """Return the problem's `text` without its advice, which a question's answers replace."""
    return capitalize_text(_split_problem(text)[0])


def capitalize_text(text: str) -> str:
    return text[:1].upper() + text[1:]


def _split_problem(text: str) -> tuple[str, str]:
    end = match.end() if (match := _STATEMENT.match(text)) else 0
    return text[:end], text[end:]


class QuestionBuilder:
    """`values` are the options in effect."""

    def __init__(
        self, sample: TableSample, menus: RoleMenus, values: OptionValues, sheets: list[Choice]
    ) -> None:
        self._sample, self._menus, self._values, self._sheets = sample, menus, values, sheets

    def build_questions(self, problems: Sequence[Problem], is_optional: bool = False) -> list[Question]:
        """Problems with the same answers become one question."""
        groups: dict[object, list[Problem]] = {}
        for problem in problems:
            names = tuple(_OPTION_NAME.findall(_split_problem(problem.text)[1]))
            has_answers = problem.answers or not _OPTION_VALUES.keys().isdisjoint(names)
            groups.setdefault((tuple(problem.answers), names) if has_answers else problem.text, []).append(
                problem
            )
        indexes = {self._sample.get_name(index): index for index in self._sample.indexes}
        questions = []
        for first, *others in list(groups.values())[:MAX_REPORTED_ERRORS]:
            answers = list(self._list_answers(first))
            text = state_problem(first.text) if answers else capitalize_text(first.text)
            text += f" (and {len(others):,} more like it)" if others else ""
            questions.append(Question(text, answers, indexes.get(first.column or ""), is_optional))
        return questions

    def list_settings(self) -> list[Setting]:
        """Offer each cost column's unit, and a way to undo each answer."""
        settings = list(map(self._create_unit_setting, self._menus.assignment["cost_column"]))
        for name, (label, labels) in _OPTION_VALUES.items():
            current = self._values.get(name, [""])[0]
            if current in labels or name in ("duplicates", "unknown_lanes"):
                is_known = current in (*labels, "", "error")
                choices = [Choice("Ask me", {name: []}, current in ("", "error"))]
                choices += [Choice("Weight them by their volumes", {}, True)] * (not is_known)
                choices += [choice for value in labels for choice in self._list_value_choices(name, value)]
                settings.append(Setting(label, choices))
        entries = self._values.get("value_meaning", [])
        for entry in entries:
            others = [other for other in entries if other != entry]
            if ":" in entry:
                choices = [Choice(entry, {}, True), Choice("Ask me", {"value_meaning": others})]
                settings.append(Setting(f"Your answer on {entry.partition(':')[0]!r}", choices))
        return settings

    def _create_unit_setting(self, index: int) -> Setting:
        name, entries = self._sample.get_name(index), self._values.get("value_meaning", [])
        current = ValueMeanings(entries).find_meaning(name, name)
        sign = "subtract " if self._menus.get_role(index) == "deduction" else ""
        others = [entry for entry in entries if not ValueMeanings([entry]).find_meaning(name, name)]
        is_declared = current is not None and current.action != "subtract"
        choices = [
            Choice(
                "As the file shows",
                {"value_meaning": others + [f"{name}=subtract"] * bool(sign)},
                not is_declared,
            )
        ]
        choices += (
            [Choice(f"{current.text if current.action == 'per' else 'Whole amounts'}", {}, True)]
            if current and is_declared
            else []
        )
        for answer in list_conversion_answers(name, sign):
            choices += self._expand_answer(answer, name)
        return Setting(f"Unit of {self._sample.get_label(index)!r}", choices)

    def _list_answers(self, problem: Problem) -> Iterator[Choice]:
        for answer in problem.answers:
            yield from self._expand_answer(answer, problem.column)
        advice = _split_problem(problem.text)[1]
        for match in _OPTION_NAME.finditer(advice):
            name, words = match[1], re.findall(r"[\w-]+", advice[match.end() :])
            if name in ("duplicates", "filter"):
                yield from self._list_filter_answers()
            if name in _OPTION_VALUES:
                values = list(_OPTION_VALUES[name][1])
                for value in [value for value in values if value in words] or values:
                    yield from (
                        item for item in self._list_value_choices(name, value) if not item.is_selected
                    )
            elif name == "sheet":
                titles = [
                    item.label
                    for item in self._sheets
                    if item.is_selected or repr(item.label) in problem.text
                ]
                yield from (Choice(f"Read {title!r}", {"sheet": [title]}) for title in titles)
                yield Choice(f"Read {' and '.join(map(repr, titles))}", {"sheet": titles})
            elif name == "load_column" and "load_amounts" not in words:
                yield from self._list_role_answers(
                    "The rows of a load share", self._list_number_indexes(), name
                )
            elif name == "distance_column":
                yield from self._list_role_answers(
                    "Multiply the rate by", self._list_quantity_indexes(None), name
                )
        if "version_column" in advice:
            label = "They are versions: take the latest by"
            indexes = [*self._sample.date_indexes, *self._list_quantity_indexes(None)]
            unused_indexes = [index for index in indexes if self._menus.get_role(index) == "unused"]
            yield from self._list_role_answers(label, unused_indexes, "version_column")

    def _list_filter_answers(self) -> Iterator[Choice]:
        """The rows of a lane may be of several kinds, such as vans and reefers, of which one counts."""
        for index in self._sample.indexes:
            values = self._menus.list_distinct_values(index)
            is_category = 1 < len(values) <= _MAX_CATEGORY_COUNT and index not in self._sample.numeric_indexes
            for value in values if is_category and self._menus.get_role(index) == "unused" else ():
                label = f"Only rows with {value!r} in {self._sample.get_label(index)!r}"
                yield Choice(label, self._menus.create_filter_changes(index, [value]))

    def _list_role_answers(self, label: str, indexes: Sequence[int], option: str) -> Iterator[Choice]:
        for index in indexes:
            if index not in self._menus.assignment[option]:
                changes = {option: [self._sample.header.get_reference(index)]}
                yield from self._create_valid_choices(f"{label} {self._sample.get_label(index)!r}", changes)

    def _list_value_choices(self, name: str, value: str) -> Iterator[Choice]:
        changes = {name: [value]}
        if name == "load_amounts" and value != "separate" and "load_column" not in self._values:
            if not (indexes := self._list_number_indexes()):
                return
            changes["load_column"] = [self._sample.header.get_reference(indexes[0])]
        yield from self._create_valid_choices(
            _OPTION_VALUES[name][1][value], changes, self._values.get(name) == [value]
        )

    def _list_number_indexes(self) -> list[int]:
        """Return the columns that may have load numbers, the likeliest first."""
        names = {index: self._sample.get_name(index) for index in self._sample.indexes}
        tests = (LOAD_COLUMN.fullmatch, INVOICE_COLUMN.fullmatch, names_identifier)
        return list(dict.fromkeys(index for test in tests for index, name in names.items() if test(name)))

    def _list_quantity_indexes(self, column: str | None) -> list[int]:
        number_indexes = self._list_number_indexes()
        indexes = [
            index
            for index in self._sample.numeric_indexes
            if self._sample.get_name(index) != column
            and index not in number_indexes
            and self._menus.get_role(index)
            in ("unused", "distance", "volume", "cost" if column else "unused")
        ]
        return indexes[:_MAX_QUANTITY_COUNT]

    def _expand_answer(self, answer: Answer, column: str | None) -> Iterator[Choice]:
        if QUANTITY_PLACEHOLDER not in answer.label:
            yield from self._create_valid_choices(answer.label, self._create_changes(answer))
            return
        for index in self._list_quantity_indexes(column):
            reference = self._sample.header.get_reference(index)
            pairs = tuple(
                (name, value.replace(QUANTITY_PLACEHOLDER, reference)) for name, value in answer.pairs
            )
            label = answer.label.replace(QUANTITY_PLACEHOLDER, repr(self._sample.get_label(index)))
            yield from self._create_valid_choices(label, self._create_changes(answer._replace(pairs=pairs)))

    def _create_changes(self, answer: Answer) -> OptionValues:
        current = {"cost_column": ["cost"]} | self._values
        changes: OptionValues = {}
        for name, value in answer.pairs:
            extends = name in REPEATABLE_OPTIONS and not answer.replaces_values
            changes.setdefault(name, list(current.get(name, ())) if extends else []).append(value)
        return changes

    def _create_valid_choices(
        self, label: str, changes: OptionValues, is_selected: bool = False
    ) -> list[Choice]:
        """Return the choice, unless a text of the file or another option makes its options invalid."""
        try:
            if entries := changes.get("value_meaning"):
                changes = changes | {"value_meaning": list(merge_entries(entries[:-1], (entries[-1],)))}
            parse_option_values(apply_changes(self._values, changes))
        except InvalidInputError:
            return []
        return [Choice(label, changes, is_selected)]
