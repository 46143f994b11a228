"""The column names and cell values whose meaning the reader knows. All patterns match normalized text.

A value that is missing here is never guessed: `labels` asks for it with the option `value_meaning`.
"""

import re

from peermean.files.costs.alignment import NOTE_COLUMN

_PER = r"(?:(?:[$€£]|usd|cad|eur|rate|cost|price|fuel|fsc|linehaul)? ?/ ?|(?:[^ ]{1,20} )?per[ -]?)"
FLAT_UNIT = "(?:load|trip|shipment|truck|container)"
_RATE_PER = rf"{_PER}(?:{FLAT_UNIT}[ -])?"
UNIT_PATTERNS = {
    "rate_per_mile": rf"{_RATE_PER}(?:loaded )?mi(?:les?)?|[rc]pm|mileage",
    "rate_per_kilometer": rf"{_RATE_PER}(?:km|kilomet(?:er|re))s?",
    "rate_per_unit": rf"{_RATE_PER}(?:100 ?)?(?:cwt|lb|kg|ton|tonne|pallet|hour|hr)s?|cwt|hourly",
    "flat_rate": rf"flat(?: rate)?|{_PER}{FLAT_UNIT}",
    "unknown": r"(?:(?:[^ ]{1,20} )?per[ -]|(?:[$€£]|usd|cad|eur|rate)? ?/).{1,30}|%|percent(?:age)?",
}
_VALUE_PATTERNS = UNIT_PATTERNS | {
    "mile": r"mi|miles?",
    "kilometer": r"kms?|kilomet(?:er|re)s?",
    "all_in": r"all[ -]?in|lump sum|fixed",
    "main_charge": r"(?:line[ -]?haul|lh|freight|frt|haulage|base|transport(?:ation)?)(?: charges?| rate)?",
    "invoice": r"invoice|bill",
    "surcharge": r"(?:fuel|fsc|detention|lumper|tolls?|accessorials?|layover|stop[ -]?off|tarp"
    r"|lift ?gate|driver assist|extra stop|demurrage|redelivery|inside delivery)"
    r"(?: (?:surcharge|charge|fee))?|surcharge|tax|vat",
    "credit_note": r"credit[ -]?(?:note|memo)|refund|reversal|gutschrift",
    "deduction": r"credit|rebate|discount|adjustment",
    "void": r"(?:void(?:ed)?|cancell?ed|storn(?:o|iert|at[oa])|annul(?:ée?|lat[oa])|anul(?:ad[oa]|owan[aey])"
    r"|cancelad[oa]|geannuleerd|superseded)(?: .*)?",
    "valid": r"delivered|completed?|closed|posted|invoiced|billed|(?:un|partially )?paid|overdue|open|settled"
    r"|approved|final|active|shipped|in[ -]transit|dispatched|picked up|booked",
    "neutral": r"ok|y|n|yes|no|true|false|spot|contract|dedicated|tariff|[fl]?tl|(?:dry )?van|reefer|flatbed"
    r"|usd|cad|eur|gbp|mxn",
}
_ATTRIBUTE_WORDS = """
    service svc level direction shift source channel segment area site plant store owner operator size package
    customer cust client account shipper consignee receiver carrier scac hauler vendor broker company name
    driver dispatcher planner rep salesperson agent manager user team by to from equipment equip trailer
    truck tractor vehicle fleet mode commodity product cargo goods class temp temperature hazmat priority
    origin orig destination dest pickup pu delivery city st zip province country region zone market terminal
    hub port depot warehouse facility location branch office division department lane route contract
    currency date day weekday week month quarter year period distance weight po bol pro kunde cliente klient
    klant fahrer chauffeur conductor kierowca fahrzeug véhicule datum fecha
"""
_COLUMN_PATTERNS = {
    "remark": rf"{NOTE_COLUMN.pattern}|memo|.*(?:pay(?:ment)? method|terms).*|pay(?:ment)?(?: type)?",
    "status": r".*(?:status|statut|estado|situa[cç]|статус|状态|狀態|状態|ステータス|상태).*"
    r"|(?:.* )?(?:stato|[ée]tat|zustand|stan|stav|stare|durumu?|tila|állapot|stage|stat|sts|disposition)"
    r"|outcome|(?:load|order|invoice|shipment|document) ?state"
    r"|(?:is ?)?(?:void(?:ed)?|cancell?(?:ed)?|deleted|reversed|storno|storniert|active|valid)(?: ?flag|\?)?",
    "unit": r"(?:rate|rating|price|pricing|cost|charge|billing) ?(?:unit|uom|basis|method|per|qualifier)"
    r"|(?:rate|price) ?type|basis|per|(?:preis|tarif|abrechnungs)(?:einheit|basis)",
    "type": r"(?:charge|cost|fee|line|doc(?:ument)?|invoice|transaction|txn|entry|record) ?"
    r"(?:type|code|name|category|item|desc|description)|charge|(?:kosten|beleg|buchungs)art|concepto"
    r"|d(?:ebit|r)? ?/ ?c(?:redit|r)?|s(?:oll)?/h(?:aben)?|sign",
    "possible_unit": r"units?(?: of measure)?|uom|einheit|unit[éà]|unidade?|eenheid|jednostka",
    "possible_type": r"(?:item ?)?(?:type|code|desc|description)|item|service|typ|tipo|art",
    "attribute": rf"(?:.*\W)?(?:{'|'.join(_ATTRIBUTE_WORDS.split())})"
    r"s?(?:name|type|code|id)?(?:\W.*)?|.+ state",
}
DESCRIPTION_COLUMN = re.compile(r"(?:item ?)?(?:desc|description)|item|service|state")
"""Such a column describes a load, unless it has a known type of charge or status."""
_DEDUCTION_WORD = re.compile(r"\b(?:credit|rebate|discount|refund|allowance)\b")


def _compile_alternatives(patterns: dict[str, str]) -> re.Pattern[str]:
    return re.compile("|".join(f"(?P<{name}>{pattern})" for name, pattern in patterns.items()))


_VALUE, _COLUMN = map(_compile_alternatives, (_VALUE_PATTERNS, _COLUMN_PATTERNS))


def classify_column(name: str) -> str:
    """Return the column's role: a key of `_COLUMN_PATTERNS`, or `other`."""
    match = _COLUMN.fullmatch(name[:200])
    return str(match.lastgroup) if match else "other"


def classify_value(value: str, role: str) -> str | None:
    """Return the kind of `value` in a column with `role`: a key of `_VALUE_PATTERNS`, `remark` or None."""
    match = _VALUE.fullmatch(value)
    kind = match.lastgroup if match else None
    if kind in ("mile", "kilometer") and role == "unit":  # Elsewhere it may be the unit of the distance.
        return f"rate_per_{kind}"
    if kind == "neutral" and role == "status" and value != "ok":
        return None
    if role in ("type", "possible_type"):
        return kind or ("deduction" if _DEDUCTION_WORD.search(value) else None)
    if role in ("unit", "possible_unit") and (kind == "all_in" or re.fullmatch(FLAT_UNIT, value)):
        return "flat_rate"
    return "remark" if kind == "deduction" and role == "remark" else kind
