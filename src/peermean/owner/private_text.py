"""Keeps the content of a member's files out of the node's warnings, which operators paste into tickets.

Text that may quote a file is appended to a message with `mark_private`. Redaction removes every number from
it except those in `_PUBLIC_PHRASE`, and all quoted text except the names of columns and worksheets. So a new
error message of a reader cannot disclose a cost, a lane or a customer.
"""

import re
from itertools import groupby

_MARKER = "\0"
_HINT = " (`peermean node status --own-costs` shows the omitted values)"
_PUBLIC_PHRASE = r"\brows (?:\d+, )*\d+\b|\brow \d+\b|\band [\d,]+ more\b|\b\d+ new or changed lanes"
_QUOTED_TEXT = r"""(?:'(?:[^'\\\n]|\\.)*'|"(?:[^"\\\n]|\\.)*")"""
_QUOTED_CELL = re.compile(
    rf"(\b(?:column|sheet)s? {_QUOTED_TEXT}(?:, {_QUOTED_TEXT})*|'per COLUMN')|(?<!\w){_QUOTED_TEXT}"
)
_NUMBER = re.compile(rf"({_PUBLIC_PHRASE})|\d(?:[\d.,]*\d)?")


def mark_private(text: str) -> str:
    """The mark applies to the rest of the message that includes the result."""
    return _MARKER + text


def render_message(message: str, shows_own_costs: bool) -> str:
    """Return `message` without marks. Unless `shows_own_costs`, omit its private numbers and cells."""
    public_text, _, private_text = message.partition(_MARKER)
    private_text = private_text.replace(_MARKER, "")
    redacted_text = private_text
    for pattern in (_QUOTED_CELL, _NUMBER):
        redacted_text = pattern.sub(lambda match: match[1] or "***", redacted_text)
    if shows_own_costs or redacted_text == private_text:
        return public_text + private_text
    groups = ((text, len(list(items))) for text, items in groupby(redacted_text.split("; ")))
    parts = (text if count == 1 else f"{text} ({count} times)" for text, count in groups)
    return public_text + "; ".join(parts) + _HINT
