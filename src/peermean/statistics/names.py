"""The one normalizer of names. Whatever the file reader takes for the same lane, the locks must too."""

import re
import unicodedata
from collections.abc import Sequence
from functools import lru_cache

_SEPARATORS = re.compile(r"[\s,/>\u2010-\u2015\u2192\u2212\u2794\u27f6-]+")
_INVISIBLE = re.compile(r"[\u00ad\u200b-\u200f\u2060\ufeff]")
_ASCII_FORMS = bytes(
    ord(" " if _SEPARATORS.match(chr(code)) else chr(code).lower()) if code < 128 else code
    for code in range(256)
)
_LEADING_ZEROS = re.compile(r"(?<![^ ])0+(?=[0-9]+(?![^ ]))")
_JOINED_REPLACEMENTS = (
    (re.compile(rb"  +"), b" "),
    (re.compile(rb"\0 "), b"\0"),
    (re.compile(rb"\0'[' ]*"), b"\0"),
    (re.compile(rb" \0"), b"\0"),
    (re.compile(rb"0(?<=[ \0]0)0*(?=[0-9]+[ \0])"), b""),
)
"""For names between NULs. Each pattern starts with a literal, which `re` finds without a match attempt."""
_ZIP_CODE = re.compile(r"(?:(?P<code>[0-9]{4,5})(?:[ -][0-9]{4})?|(?P<joined>[0-9]{4,5})[0-9]{4})(?:\.0+)?")
_ZIP_PREFIX = re.compile("[0-9]{3}")


def normalize_name(name: str) -> str:
    """Remove differences in case, Unicode form, separators, a leading apostrophe and leading zeros."""
    text = _INVISIBLE.sub("", unicodedata.normalize("NFKC", name).casefold())
    return _LEADING_ZEROS.sub("", _SEPARATORS.sub(" ", text).lstrip("' ").rstrip())


def join_names(names: Sequence[str]) -> bytes:
    """Return each name in UTF-8, followed by NUL."""
    text = "\0".join([*names, ""]).encode()
    if text.count(0) != len(names):
        raise ValueError("a name contains NUL")
    return text


def normalize_names(text: bytes) -> bytes:
    """Apply `normalize_name` to each name in `text`, which is a result of `join_names`."""
    if not text.isascii():
        folded = unicodedata.normalize("NFKC", text.decode()).casefold()
        text = _SEPARATORS.sub(" ", _INVISIBLE.sub("", folded)).encode()
    data = b"\0" + text.translate(_ASCII_FORMS)
    for pattern, replacement in _JOINED_REPLACEMENTS:
        data = pattern.sub(replacement, data)
    return data[1:]


@lru_cache(maxsize=1024)
def normalize_session_name(topic: str, period: str) -> str:
    """A normalized name has no slash, so different pairs give different strings."""
    return f"{normalize_name(topic)}/{normalize_name(period)}"


def normalize_location(location: str) -> str:
    """Like `normalize_name`, but a ZIP code gets five digits, also if it has lost zeros or has four more."""
    if match := _ZIP_CODE.fullmatch(location.strip().lstrip("'")):
        return (match["code"] or match["joined"]).zfill(5)
    return location.strip() if _ZIP_PREFIX.fullmatch(location.strip()) else normalize_name(location)
