"""The US states by the first digit of their ZIP codes, which tells a ZIP code from another number."""

import re

from peermean.statistics.names import normalize_name

_STATES_BY_DIGIT = (
    "ct connecticut|ma massachusetts|me maine|nh new hampshire|nj new jersey|pr puerto rico|ri rhode island"
    "|vt vermont",
    "de delaware|ny new york|pa pennsylvania",
    "dc district of columbia|md maryland|nc north carolina|sc south carolina|va virginia|wv west virginia",
    "al alabama|fl florida|ga georgia|ms mississippi|tn tennessee",
    "in indiana|ky kentucky|mi michigan|oh ohio",
    "ia iowa|mn minnesota|mt montana|nd north dakota|sd south dakota|wi wisconsin",
    "il illinois|ks kansas|mo missouri|ne nebraska",
    "ar arkansas|la louisiana|ok oklahoma|tx texas",
    "az arizona|co colorado|id idaho|nm new mexico|nv nevada|ut utah|wy wyoming",
    "ak alaska|ca california|hi hawaii|or oregon|wa washington",
)
_DIGITS_BY_NAME = {
    name: str(digit)
    for digit, states in enumerate(_STATES_BY_DIGIT)
    for state in states.split("|")
    for name in state.split(" ", 1)
} | dict.fromkeys(("us", "usa", "united states"), "0123456789")
_FINAL_NAME = re.compile(rf"(?<![^ ])(?:{'|'.join(_DIGITS_BY_NAME)})$")


def find_zip_digits(text: str) -> str:
    """Return the possible first digits of a ZIP code in the state or country at the end of `text`, or ""."""
    match = _FINAL_NAME.search(normalize_name(text.replace(".", "")))
    return _DIGITS_BY_NAME[match[0]] if match else ""
