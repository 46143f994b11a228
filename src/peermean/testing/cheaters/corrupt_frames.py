"""Precedes some of its frames with a copy in which one field, at any depth, has a wrong value.

That includes the plaintext of encrypted frames.
Defense: strict decoding, and bounds on every index and length that a peer supplies.
"""

import random
from collections.abc import Callable
from typing import Any

import msgspec

from peermean.protocol.core.frames import BaseFrame, encode
from peermean.testing.cheaters._engine import InterceptingCheater, record_attack

CORRUPTED_SHARE = 0.2
EXTREME_INTEGERS = (-(2**63), -1, 0, 2**31, 2**64 - 1)


class CheatingEngine(InterceptingCheater):
    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        if self.random.random() < CORRUPTED_SHARE:
            record_attack(self.services)
            value = msgspec.msgpack.decode(encode(frame))
            send(corrupt_value(value, self.random, self.services.roster.member_count))
        send(frame)


def corrupt_value(value: Any, generator: random.Random, member_count: int) -> Any:
    """Return a copy of the decoded MessagePack `value` with one wrong field."""
    choose = generator.choice
    if isinstance(value, list) and value:
        # The last field of a frame is the message, which has most of the structure.
        index = choose((len(value) - 1, generator.randrange(len(value))))
        replacement = [corrupt_value(value[index], generator, member_count)]
        items = choose((replacement,) * 8 + ([], [value[index]] * 2))
        return [*value[:index], *items, *value[index + 1 :]]
    if isinstance(value, dict) and value:
        key = choose(list(value))
        others = {other: item for other, item in value.items() if other != key}
        changed_value = {key: corrupt_value(value[key], generator, member_count)}
        changed_key = (
            {corrupt_value(key, generator, member_count): value[key]} if isinstance(key, int | bytes) else {}
        )
        return others | choose((changed_value, changed_value, changed_key, {}))
    if isinstance(value, bytes):
        return choose((b"", value[:-1], value + b"\0", value[::-1], bytes(len(value)), b"\xff" * len(value)))
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return choose((*EXTREME_INTEGERS, value ^ 1, generator.randrange(member_count)))
    return choose((None, 0, b"", [], {}))
