"""Keeps the content of a member's files out of the node's warnings, which operators paste into tickets.

Text that may quote a file is appended to a message with `mark_private`. Redaction removes every number from
it except those in `_PUBLIC_PHRASE`, so a new error message of a reader cannot disclose a cost.
"""

import re

_MARKER = "\0"
_HINT = " (`peermean node status --own-costs` shows the omitted values)"
_PUBLIC_PHRASE = r"\brows (?:\d+, )*\d+\b|\brow \d+\b|\band [\d,]+ more\b|\b\d+ new or changed lanes"
_QUOTED_TEXT = r"""(?:'(?:[^'\\\n]|\\.)*'|"(?:[^"\\\n]|\\.)*")"""
_LANE_NAME = re.compile(rf"(?<=\blane ){_QUOTED_TEXT}")
_NUMBER = re.compile(rf"({_PUBLIC_PHRASE})|\d(?:[\d.,]*\d)?")


def mark_private(text: str) -> str:
    """The mark applies to the rest of the message that includes the result."""
    return _MARKER + text


def render_message(message: str, shows_own_costs: bool) -> str:
    """Return `message` without marks. Unless `shows_own_costs`, omit its private numbers and lane names."""
    public_text, _, private_text = message.partition(_MARKER)
    private_text = private_text.replace(_MARKER, "")
    redacted_text = _NUMBER.sub(lambda match: match[1] or "***", _LANE_NAME.sub("***", private_text))
    if shows_own_costs or redacted_text == private_text:
        return public_text + private_text
    return public_text + redacted_text + _HINT
