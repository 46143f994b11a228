"""The normal form of the names from which a member's persistent noise derives."""

import re
import unicodedata

_SEPARATORS = re.compile(r"[\s,/>\u2010-\u2015\u2192\u2212\u2794\u27f6-]+")
_INVISIBLE = re.compile(r"[\u00ad\u200b-\u200f\u2060\ufeff]")
_LEADING_ZEROS = re.compile(r"(?<![^ ])0+(?=[0-9]+(?![^ ]))")


def normalize_name(name: str) -> str:
    """Remove differences in case, Unicode form, separators, a leading apostrophe and leading zeros."""
    text = _INVISIBLE.sub("", unicodedata.normalize("NFKC", name).casefold())
    return _LEADING_ZEROS.sub("", _SEPARATORS.sub(" ", text).lstrip("' ").rstrip())
