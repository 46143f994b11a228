"""Decides whether the rows of one load may be added up: each needs a known or declared type of charge."""

import re
from collections import Counter
from decimal import Decimal

from peermean.files.costs.labels import list_unknown_labels
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Label, Record

LOAD_AMOUNTS_HINT = (
    "set load_amounts to add if they are its charges, to repeated if each is its total, or to separate if "
    "each is a load"
)
CHARGE_KINDS = frozenset(
    {"main_charge", "all_in", "surcharge", "credit_note", "deduction", "add", "subtract"}
)
_RECURRING_CHARGE = re.compile("stop|toll")


def list_unknown_charges(records: list[Record]) -> list[tuple[Label, Record]]:
    """Return the unknown labels in which the `records` of one load differ.

    Beside a known type of charge, a column such as `Description` only describes it.
    """
    records = [record for record in records if record.cost]
    items = [(label, record) for record in records for label in list_unknown_labels(record)]
    if not items:
        return []
    counts = Counter((label.column, label.text) for label, _ in items)
    return [
        (label, record)
        for label, record in items
        if counts[label.column, label.text] < len(records)
        and not (label.role == "possible_type" and record.marks.kinds & CHARGE_KINDS)
    ]


def find_amount_problem(records: list[Record], options: ReadOptions) -> str | None:
    """Return why the amounts of one load's `records` cannot be combined as `load_amounts` says."""
    are_equal = all(record.cost == records[0].cost for record in records)
    if options.load_amounts == "repeated":
        problem = "load_amounts is repeated, but the load's rows have different amounts"
        return (
            None
            if are_equal
            else f"{problem}; set cost_column to its total, version_column if they are versions, or "
            "value_meaning to skip rows"
        )
    if options.load_amounts in ("add", "add-related") or (not are_equal and are_additive(records)):
        return None
    return (
        f"the rows of load {records[0].load_id[:40]!r} may repeat or replace each other; "
        f"{LOAD_AMOUNTS_HINT}, or set version_column if they are versions, or value_meaning to skip the "
        "replaced rows"
    )


def are_additive(records: list[Record]) -> bool:
    """Whether the unreversed amounts of one load are different charges, of which one is the main charge.

    A row without any type of charge must have its own cost columns, or a note that names its surcharge.
    """
    charges = _list_unreversed_charges(records)
    if len(charges) < 2:
        return True
    highest, *others = charges
    names = list(map(_get_charge_name, charges))
    if not names[0] and highest.cost == sum(record.cost for record in others):
        return False
    if not any(names):
        columns = zip(*(record.cost_parts for record in charges), strict=True)
        if highest.cost_parts and all(sum(map(bool, amounts)) <= 1 for amounts in columns):
            return True
        # A note such as `Detention` may also be on a whole load.
        return all("surcharge" in record.marks.kinds and 2 * record.cost < highest.cost for record in others)
    main_count = sum(
        not name or not record.marks.surcharge_words or "main_charge" in record.marks.kinds
        for name, record in zip(names, charges, strict=True)
    )
    lines = [
        (name, record.cost)
        for name, record in zip(names, charges, strict=True)
        if not _RECURRING_CHARGE.search(name)
    ]
    return main_count <= 1 and names.count(names[0]) == 1 and len(set(lines)) == len(lines)


def _list_unreversed_charges(records: list[Record]) -> list[Record]:
    """Return the positive records that no negative one cancels, highest first."""
    reversal_counts: dict[Decimal, int] = {}
    charges = []
    for record in sorted(records, key=lambda record: record.cost):
        if record.cost <= 0:
            reversal_counts[-record.cost] = reversal_counts.get(-record.cost, 0) + 1
        elif reversal_counts and reversal_counts.get(record.cost):
            reversal_counts[record.cost] -= 1
        else:
            charges.append(record)
    return charges[::-1]


def _get_charge_name(record: Record) -> str:
    labels = record.marks.labels
    return " ".join(
        [item.text for item in labels if item.kind in CHARGE_KINDS and item.role != "remark"]
    ).lower()
