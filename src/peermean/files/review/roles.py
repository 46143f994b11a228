"""Translates between read options and the role of each column, and builds each column's menu."""

from collections import Counter
from collections.abc import Iterator, Sequence

from peermean.files.layouts import ROLE_LABELS, Choice, Column, OptionValues, Role
from peermean.files.meanings import ValueMeanings
from peermean.files.options import parse_option_values
from peermean.files.readers.cells import normalize_text
from peermean.files.review.proposals import propose_dates
from peermean.files.review.samples import TableSample
from peermean.statistics.spec import SessionSpec

Assignment = dict[str, list[int]]
"""The indexes of the columns that each option names."""

ROLE_OPTIONS: dict[Role, str] = {
    "lane": "lane_column",
    "origin": "origin_column",
    "destination": "destination_column",
    "cost": "cost_column",
    "deduction": "cost_column",
    "minimum": "minimum_column",
    "distance": "distance_column",
    "volume": "volume_column",
    "load": "load_column",
    "version": "version_column",
    "date": "date_column",
}
_ENDS = ("origin_column", "destination_column")
_NUMERIC_ROLES = ("cost", "deduction", "minimum", "distance", "volume")
_CURVE_ROLES = ("lane", "origin", "destination", "cost", "date")
_MAX_FILTER_VALUE_COUNT = 12


class RoleMenus:
    """`values` are the options in effect. They need not name columns that `sample` has."""

    def __init__(self, sample: TableSample, spec: SessionSpec, values: OptionValues) -> None:
        self._sample, self._spec, self._values = sample, spec, values
        self._options = options = parse_option_values(values)
        self._meanings = ValueMeanings(options.value_meanings)
        self._reads_volumes = options.volume_source == "column" and (
            spec.needs_volumes or options.duplicates == "weighted-mean"
        )
        self.assignment: Assignment = {
            name: self._find_indexes(values.get(name, ())) for name in ROLE_OPTIONS.values()
        }
        self.assignment["cost_column"] = self._find_indexes(options.cost_columns)
        self.assignment["volume_column"] = self._find_indexes([options.volume_column] * self._reads_volumes)
        for layout in options.lane_layouts:
            if all(sample.header.find_column(column) for end in layout for column in end):
                names = _ENDS if len(layout) > 1 else ["lane_column"]
                self.assignment |= dict(zip(names, map(self._find_indexes, layout), strict=True))
                break

    @property
    def has_lane(self) -> bool:
        return bool(self.assignment["lane_column"]) or all(map(self.assignment.__getitem__, _ENDS))

    def list_columns(self) -> list[Column]:
        return [
            Column(self._sample.get_label(index), self.get_role(index), list(self._list_choices(index)))
            for index in self._sample.indexes
        ]

    def get_role(self, index: int) -> Role:
        name = self._sample.get_name(index)
        if index in self.assignment["cost_column"]:
            meaning = self._meanings.find_meaning(name, name)
            return "deduction" if meaning and "subtract" in (meaning.action, meaning.sign) else "cost"
        if self._spec.needs_curves and name == "price":
            return "price"
        roles = [role for role, option in ROLE_OPTIONS.items() if index in self.assignment[option]]
        return roles[0] if roles else "filter" if self._list_filter_values(index) else "unused"

    def create_role_changes(self, index: int, role: Role) -> OptionValues:
        """Return what gives column `index` the `role`, and leaves a valid set of options."""
        assignment = self._assign_role(index, role)
        names = {name for name in assignment if assignment[name] != self.assignment[name]}
        names.update(_ENDS if names.intersection(_ENDS) else ())
        changes = {
            name: list(map(self._sample.header.get_reference, assignment[name])) for name in sorted(names)
        }
        name = self._sample.get_name(index)
        entries = [
            item
            for item in self._options.value_meanings
            if not ValueMeanings([item]).find_meaning(name, name)
        ]
        entries += [f"{name}=subtract"] * (role == "deduction")
        if tuple(entries) != self._options.value_meanings:
            changes["value_meaning"] = entries
        if self._list_filter_values(index):
            changes |= self.create_filter_changes(index, [])
        return changes | self._create_dependent_changes(changes)

    def create_filter_changes(self, index: int, values: Sequence[str]) -> OptionValues:
        """Return what selects the rows with one of `values` in column `index`, or all without any."""
        filters = [item for item in self._options.filters if self._find_indexes(item[:1]) != [index]]
        filters += [(self._sample.header.get_reference(index), value) for value in values]
        return {"filter_column": [item[0] for item in filters], "filter_value": [item[1] for item in filters]}

    def list_distinct_values(self, index: int) -> list[str]:
        """Return the values by which column `index` may select rows, the most frequent first."""
        counts = Counter(self._sample.columns[index])
        values = {normalize_text(text): text for text, _ in reversed(counts.most_common())}
        return list(values.values())[::-1] if len(values) <= _MAX_FILTER_VALUE_COUNT else []

    def _find_indexes(self, columns: Sequence[str]) -> list[int]:
        candidates = map(self._sample.header.find_column, filter(None, columns))
        return [indexes[0] for indexes in candidates if len(indexes) == 1]

    def _list_filter_values(self, index: int) -> list[str]:
        return [value for column, value in self._options.filters if self._find_indexes([column]) == [index]]

    def _list_choices(self, index: int) -> Iterator[Choice]:
        current, selected_values = self.get_role(index), self._list_filter_values(index)
        for role, label in ROLE_LABELS.items():
            if role == current:
                text = (
                    f"Only rows with {' or '.join(map(repr, selected_values))}" if role == "filter" else label
                )
                yield Choice(text, {}, is_selected=True)
            elif current != "price" and self._accepts_role(index, role):
                yield Choice(label, self.create_role_changes(index, role))
        for value in self.list_distinct_values(index) if current in ("unused", "filter") else ():
            if selected_values != [value]:
                yield Choice(f"Only rows with {value!r}", self.create_filter_changes(index, [value]))
            if selected_values and normalize_text(value) not in map(normalize_text, selected_values):
                changes = self.create_filter_changes(index, [*selected_values, value])
                yield Choice(f"Also rows with {value!r}", changes)

    def _accepts_role(self, index: int, role: Role) -> bool:
        if role not in ROLE_OPTIONS or self._spec.needs_fleet:
            return role == "unused" and not self._spec.needs_fleet
        if self._spec.needs_curves and role not in _CURVE_ROLES:
            return False
        is_date, is_empty = index in self._sample.date_indexes, not self._sample.columns[index]
        if role in _NUMERIC_ROLES:
            has_base = role != "deduction" or self.assignment["cost_column"][:1] not in ([], [index])
            return has_base and (is_empty or index in self._sample.numeric_indexes)
        if role == "version":
            is_ordered = is_date or index in self._sample.numeric_indexes
            return is_ordered and self.assignment["load_column"] not in ([], [index])
        if role == "date":
            return is_date or index in self._sample.numeric_indexes
        return not is_empty and not is_date

    def _assign_role(self, index: int, role: Role) -> Assignment:
        assignment = {
            name: [item for item in items if item != index] for name, items in self.assignment.items()
        }
        option = ROLE_OPTIONS.get(role)
        if option == "cost_column":
            assignment[option].append(index)
        elif option in _ENDS:
            assignment[option] = sorted([*assignment[option], index])
            assignment["lane_column"] = []
            other = _ENDS[option == _ENDS[0]]
            if not assignment[other]:
                # The two ends are set together, so the nearest free column stands in for the other one.
                step = 1 if other == _ENDS[1] else -1
                used = {item for items in assignment.values() for item in items}
                free = [item for item in self._sample.indexes if item not in used]
                assignment[other] = sorted(free, key=lambda item: abs(item - index - step / 2))[:1]
        elif option:
            assignment[option] = [index]
        if option == "lane_column" or not all(map(assignment.__getitem__, _ENDS)):
            assignment |= {name: [] for name in _ENDS}
        if not assignment["load_column"]:
            assignment["version_column"] = []
        return assignment

    def _create_dependent_changes(self, changes: OptionValues) -> OptionValues:
        dependent: OptionValues = {}
        if changes.get("load_column") == []:
            dependent["load_amounts"] = []
        if changes.get("distance_column"):
            dependent["unit_rates"] = []
        if changes.get("date_column") == []:
            dependent |= {"date_from": [], "date_to": []}
        elif "date_column" in changes:
            dependent |= propose_dates(self._spec)
        if changes.get("volume_column"):
            is_weighted = self._options.averages_rows or not self._spec.needs_volumes
            dependent |= {"volume_source": [], **({"duplicates": ["weighted-mean"]} if is_weighted else {})}
        elif "volume_column" in changes:
            dependent["volume_source"] = ["rows"] * self._spec.needs_volumes
            dependent["duplicates"] = ["mean"] * self._options.averages_rows
        return dependent
