"""Precedes some of its frames with a copy in which one field, at any depth, has a wrong value.

Defense: strict decoding, and bounds on every index and length that a peer supplies.
"""

import random
from typing import Any

import msgspec

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.host import Host
from peermean.protocol.lineage.lineage import Lineage
from peermean.testing.cheaters._frames import InterceptingEngine

CORRUPTED_SHARE = 0.2
EXTREME_INTEGERS = (-(2**63), -1, 0, 2**31, 2**64 - 1)


class CheatingEngine(InterceptingEngine):
    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        super().__init__(roster, identity, host, lineage)
        self._random = random.Random(host.generate_random_bytes(16))

    def send_frame(self, peer: int, frame: bytes) -> None:
        if self._random.random() < CORRUPTED_SHARE:
            corrupted = corrupt_value(
                msgspec.msgpack.decode(frame), self._random, self.services.roster.member_count
            )
            super().send_frame(peer, msgspec.msgpack.encode(corrupted))
        super().send_frame(peer, frame)


def corrupt_value(value: Any, generator: random.Random, member_count: int) -> Any:
    """Return a copy of the decoded MessagePack `value` with one wrong field."""
    choose = generator.choice
    if isinstance(value, list) and value:
        # The last field of a frame is the message, which has most of the structure.
        index = choose((len(value) - 1, generator.randrange(len(value))))
        replacement = [corrupt_value(value[index], generator, member_count)]
        items = choose((replacement,) * 8 + ([], [value[index]] * 2))
        return [*value[:index], *items, *value[index + 1 :]]
    if isinstance(value, bytes):
        return choose((b"", value[:-1], value + b"\0", value[::-1], bytes(len(value)), b"\xff" * len(value)))
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return choose((*EXTREME_INTEGERS, value ^ 1, generator.randrange(member_count)))
    return choose((None, 0, b"", [], {}))
