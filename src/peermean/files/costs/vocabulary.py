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
QUANTITY_PATTERNS = [
    re.compile(rf"\b(?:{words})\b")
    for words in (
        r"days?|daily|diem|tag(?:e|essatz)?|jours?|d[ií]as?|nights?",
        r"hours?|hrs?|(?<!\bl/)h|hourly|stunden?(?:satz)?|std|heures?|horas?",
        r"pal+et+(?:e|es|en|s)?|plts?|skids?",
        r"weight|wt|gewicht|poids|peso|cwt|hundredweight|(?:100 ?)?(?:lb|kg|pound)s?"
        r"|t(?!/)|ton(?:ne|nage|elada)?[sn]?",
        r"pieces?|pcs|each|ea|units?|cases?|stück",
        r"gal(?:lon)?s?|bushels?|bu|barrels?|bbls?|cbm|m3|ldm",
    )
]
"""Each matches the units of one quantity, and the name of a column with that quantity."""
QUANTITY_UNIT = re.compile("|".join(pattern.pattern for pattern in QUANTITY_PATTERNS))
SCALE_WORD = re.compile(
    r"(?<![0-9] )\b(?:cents|pence|centavos|centimes|thousands|millions|tausend|milliers"
    r"|minor units?|in cent)\b"
    r"|(?<![0-9,.])000(?:'?s)?\b|\bx ?1[,.]?000\b|\b[kt] ?(?:usd|cad|eur)\b|\bk ?[$€£]|[$€£] ?k\b|¢|^\(?k\)?$"
)
"""It states that amounts are not in whole units of their currency."""
PIVOT_CAPTION = re.compile(
    r"(?:(?P<mean>average|mittelwert|moyenne|promedio)|sum|summe|somme|suma|count|min|max|product|stdd?evp?|varp?)"
    r" (?:of|von|de) (?P<field>.+)"
)
"""A spreadsheet's name for the values of a pivot table. Their default is the sum over all loads."""
PERCENTAGE_WORD = re.compile(r"%|\b(?:pct|percent|percentage)\b")
CALENDAR_COLUMN = re.compile(r"date|day|week|month|quarter|year|period|\b(?:qtr|wk|yr|fy|mo)\b")
COUNT_COLUMN = re.compile(
    rf"(?:.*[ #])?(?:loads|trips|shipments|moves)|volume|n|count\b.*|(?:{FLAT_UNIT}|order|invoice) count"
    r"|anzahl"
)
TOTAL_COLUMN = re.compile(r"(?:grand |invoice )?total(?: (?:cost|amount|charge|rate|due)s?)?|all[ -]?in.*")
REPORT_LINE = re.compile(r"(?:source|report|created|generated|printed|exported|page)(?::| [^-]*$)", re.I)
TRUE_VALUES = frozenset(("1", "x", "y", "yes", "true", "ja", "wahr", "oui", "sí", "si", "tak"))
FALSE_VALUES = frozenset(("0", "0.0", "n", "no", "false", "nein", "nee", "falsch", "non", "nie"))
VOID_COLUMN = re.compile(
    r"(?!.*(?:fee|charge|amount|cost|policy|deadline|rate|%|count|loads|cancellations|fuel|tax|vat|miles))"
    r"(?:.* |is)?(?:void|cancel|cxl|delet|revers(?:ed|al)|replaced|supersed"
    r"|exclude|ignore|storn|an+ul|dup(?:licate)?\b).*"
)
"""Any entry in such a column, even a date or a user's name, may say that the row does not count."""
VOID_WORD = re.compile(r"(?<![a-z])(?:void(?:ed)?|cancell?ed|storniert)(?![a-z])", re.I)
"""People add it to a load number or a name, as in `VOID-4821`."""
LOAD_STATUS_COLUMN = re.compile("(?:(?:load|ord(?:er)?|shipment|trip) ?)?status")
"""Unlike the status of an invoice or a payment, every load has one."""
DESCRIPTIVE_FLAG_COLUMN = re.compile(
    r"paid|invoiced|billed|settled|factor|quick ?pay|audit|print|export|sent|received|signed|track|insur"
    r"|verif|contract"
    r"|tarp|lumper|detention|layover|toll|fuel|fsc|tax|accessorial|lift ?gate|resident|inside|permit|escort"
    r"|haz|reefer|refrig|over(?:size|weight|night|dim)|expedit|rush|urgent|high value|bonded|border|customs"
    r"|spot|dedicated|haul$|round ?trip|drop|live|touch|stop|pick|on ?time|delay|weekend|holiday|claim|damage"
    r"|broker|intermodal|partial|team|volume|loads|trips|shipments|count$|qty|quantity|pallet|piece"
    r"|\b(?:edi|eld|ot[dp]?|otif|late|hot|twic|[fl]tl|index|seq|line|leg)\b|^column 1$|^unnamed"
)
"""Yes or no, or 0 or 1, under such a name describes a load that counts either way."""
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
    r"|cancelad[oa]|geannuleerd|superseded)(?: .*)?|declined",
    "valid": r"delivered|completed?|closed|posted|invoiced|billed|(?:un|partially )?paid|overdue|open|settled"
    r"|approved|final|active|shipped|in[ -]transit|dispatched|picked up|booked",
    "neutral": r"ok|y|n|yes|no|true|false|spot|contract|dedicated|tariff|[fl]?tl|(?:dry )?van|reefer|flatbed"
    r"|dry|frozen|live(?: (?:un)?load)?|drop(?: (?:and|&) hook| trailer)?|(?:head|back)haul|(?:in|out)bound"
    r"|one[ -]way|round[ -]?trip|import|export|domestic|local|regional|otr|intermodal|usd|cad|eur|gbp|mxn",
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
    csr clerk coordinator analyst buyer seller sales contact supplier payer payee partner forwarder group
    business center centre dept entity subsidiary project program industry vertical sector territory district
    yard dock door gate domicile ramp corridor haul drv trl trlr trc eq make model chassis container axle
    packaging handling appt appointment pod tier language disponent absender empfänger spediteur niederlassung
    ware transporteur marchandise transportista auftraggeber lkw mgr dm ops assigned assignee booker employee
    supervisor desk crew contractor subcontractor provider manufacturer retailer distributor importer exporter
    factoring insurer brand content material grade sku nmfc pack stackable fragile perishable seal blind
    reefer power asset rig body plate vin vessel voyage steamship railroad rail airline via move movement
    transport transit network board tracking eld incoterm requirement required recurring frequency schedule
    window season home county metro address highway border crossing loading unloading mill quarry farm
"""
_COLUMN_PATTERNS = {
    "remark": rf"{NOTE_COLUMN.pattern}|memo|tags?|.*instructions?|(?:late|delay) reason"
    r"|(?:driver|customer|truck|trailer|equipment|pod|tracking) (?:status|pay.*)"
    r"|(?:load|dispatch|internal|billing|special) ?(?:notes?|comments?)"
    r"|.*(?:pay(?:ment)? method|terms).*|pay(?:ment)?(?: type)?",
    "status": r".*(?:status|statut|estado|situa[cç]|статус|状态|狀態|状態|ステータス|상태).*"
    r"|(?:.* )?(?:stato|[ée]tat|zustand|stan|stav|stare|durumu?|tila|állapot|stage|stat|sts|disposition)"
    r"|outcome|phase|lifecycle|(?:load|order|invoice|shipment|document) ?state"
    rf"|(?:is ?)?(?:active|valid)(?: ?flag|\?)?|{VOID_COLUMN.pattern}",
    "unit": r"(?:rate|rating|price|pricing|cost|charge|billing) ?(?:unit|uom|basis|method|per|qual(?:ifier)?)"
    r"|(?:rate|price) ?type|basis|per|(?:preis|tarif|abrechnungs)(?:einheit|basis)",
    "type": r"(?:charge|cost|fee|line|doc(?:ument)?|invoice|transaction|txn|entry|record) ?"
    r"(?:type|code|name|category|item|desc|description)|charge|(?:kosten|beleg|buchungs)art|concepto"
    r"|d(?:ebit|r)? ?/ ?c(?:redit|r)?|s(?:oll)?/h(?:aben)?|sign",
    "possible_unit": r"units?(?: of measure)?|uom|einheit|unit[éà]|unidade?|eenheid|jednostka",
    "possible_type": r"(?:item ?)?(?:type|code|desc|description)|item|service|typ|tipo|art"
    r"|g/?l(?: ?(?:account|acct|code))?|posting key|(?:sach)?konto",
    "attribute": rf"(?:.*\W)?(?:{'|'.join(_ATTRIBUTE_WORDS.split())})"
    r"s?(?:name|type|code|id)?[0-9]?(?:\W.*)?|.+ state|fuel ?type",
}
DESCRIPTION_COLUMN = re.compile(r"(?:item ?|freight |load )?(?:desc|description)|item|service|state")
"""Such a column describes a load, unless it has a known type of charge or status."""
DEDUCTION_WORD = re.compile(
    r"\b(?:credit(?! card)|rebate|disc(?:ount)?|refund|allowance|deduction|chargeback|rabatt|remise"
    r"|descuento|gutschrift|haben|avoir|abono)s?\b|^less (?!than)"
)
_VALID_STATUS = re.compile(
    r"sent|partial|(?:past )?due|factored|(?:un)?loaded|en ?route|(?:at|out for) (?:pickup|delivery)"
    r"|ready to (?:bill|invoice)|(?:pod )?received|on[ -]time|late|early"
)
"""Unlike a value of the kind `valid`, these do not show that their column is a status."""
_RATE_REMARK = re.compile(
    rf"(?:(?:rated?|priced?|billed|charged|paid) (?:is )?)?per (?:{QUANTITY_UNIT.pattern})"
)
_VOID_REMARK = re.compile(
    r"(?<!appt )(?<!appointment )(?<!not )\b(?:void(?:ed)?|cancell?ed|cxl'?d?|canx|tonu$|storniert"
    r"|in error|re-?billed|reversed|replaced by|superseded|fell (?:off|through)|do not (?:pay|bill|count)"
    r"|dup(?:licate)?(?! (?:bol|pod|copy))|(?:not|never) (?:used|hauled|shipped|ran)|quote only|test load)\b"
)


def _compile_alternatives(patterns: dict[str, str]) -> re.Pattern[str]:
    return re.compile("|".join(f"(?P<{name}>{pattern})" for name, pattern in patterns.items()))


_VALUE, _COLUMN = map(_compile_alternatives, (_VALUE_PATTERNS, _COLUMN_PATTERNS))


def classify_column(name: str) -> str:
    """Return the column's role: a key of `_COLUMN_PATTERNS`, or `other`."""
    match = _COLUMN.fullmatch(name[:200])
    return str(match.lastgroup) if match else "other"


def classify_value(value: str, role: str) -> str | None:
    """Return the kind of `value` in a column with `role`.

    It is a key of `_VALUE_PATTERNS`, `remark`, `possible_void` or None.
    """
    if role == "remark" and _RATE_REMARK.fullmatch(value):
        return "rate_per_unit"
    match = _VALUE.fullmatch(value)
    kind = match.lastgroup if match else None
    if kind in ("mile", "kilometer") and role == "unit":  # Elsewhere it may be the unit of the distance.
        return f"rate_per_{kind}"
    if kind == "neutral" and role == "status" and value != "ok":
        return None
    if kind is None and role == "status" and _VALID_STATUS.fullmatch(value):
        return "valid"
    if kind is None and role in ("remark", "possible_type") and _VOID_REMARK.search(value):
        return "possible_void"
    if kind is None and role in ("attribute", "other") and VOID_WORD.search(value):
        return "possible_void"
    if role in ("type", "possible_type"):
        return kind or ("deduction" if DEDUCTION_WORD.search(value) else None)
    if role in ("unit", "possible_unit") and (kind == "all_in" or re.fullmatch(FLAT_UNIT, value)):
        return "flat_rate"
    return "remark" if kind == "deduction" and role == "remark" else kind
