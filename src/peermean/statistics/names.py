"""The one normalizer of names. Whatever the file reader takes for the same lane, the locks must too."""

import re
import unicodedata
from functools import lru_cache

_SEPARATORS = re.compile(r"[\s,/>\u2010-\u2015\u2192\u2212\u2794\u27f6-]+")
_INVISIBLE = re.compile(r"[\u00ad\u200b-\u200f\u2060\ufeff]")
_LEADING_ZEROS = re.compile(r"(?<![^ ])0+(?=[0-9]+(?![^ ]))")
_ZIP_CODE = re.compile(r"(?:(?P<code>[0-9]{4,5})(?:[ -][0-9]{4})?|(?P<joined>[0-9]{4,5})[0-9]{4})(?:\.0+)?")
_ZIP_PREFIX = re.compile("[0-9]{3}")


def normalize_name(name: str) -> str:
    """Remove differences in case, Unicode form, separators, a leading apostrophe and leading zeros."""
    text = _INVISIBLE.sub("", unicodedata.normalize("NFKC", name).casefold())
    return _LEADING_ZEROS.sub("", _SEPARATORS.sub(" ", text).lstrip("' ").rstrip())


@lru_cache(maxsize=1024)
def normalize_session_name(topic: str, period: str) -> str:
    """A normalized name has no slash, so different pairs give different strings."""
    return f"{normalize_name(topic)}/{normalize_name(period)}"


def normalize_location(location: str) -> str:
    """Like `normalize_name`, but a ZIP code gets five digits, also if it has lost zeros or has four more."""
    if match := _ZIP_CODE.fullmatch(location.strip().lstrip("'")):
        return (match["code"] or match["joined"]).zfill(5)
    return location.strip() if _ZIP_PREFIX.fullmatch(location.strip()) else normalize_name(location)
