"""Random values of a declared message type, which pass its decoder and so reach its handler."""

import math
import random
from functools import cache
from typing import Any

from msgspec import inspect

from peermean.testing.cheaters.corrupt_frames import EXTREME_INTEGERS

_BYTE_LENGTHS = (0, 1, 2, 16, 32, 32, 32, 48, 64, 128)
_FLOATS = (0.0, -1.0, 1.5, 1e300, math.inf, math.nan)
_STRINGS = ("", "manifest", "result", "prices", "00", "0", "\0", "é/%'", "9" * 64)

_get_type_info = cache(inspect.type_info)


class ValueGenerator:
    """Most fields whose name ends in `_id` or `_ids` get one of `identifiers`, in hex if they are text."""

    def __init__(self, generator: random.Random, member_count: int) -> None:
        self.identifiers: list[bytes] = []
        self._random = generator
        self._member_count = member_count

    def generate_value(self, value_type: Any) -> Any:
        return self._generate_field(_get_type_info(value_type), "")

    def _generate_field(self, info: inspect.Type, name: str) -> Any:
        choose = self._random.choice

        def generate_item(item_info: inspect.Type) -> Any:
            return self._generate_field(item_info, name)

        is_identifier = self.identifiers and name.endswith(("_id", "_ids")) and self._random.random() < 0.9
        match info:
            case inspect.Metadata():
                return generate_item(info.type)
            case inspect.StructType():
                return info.cls(
                    **{item.name: self._generate_field(item.type, item.name) for item in info.fields}
                )
            case inspect.UnionType():
                return generate_item(choose(info.types))
            case inspect.NamedTupleType():
                return [self._generate_field(item.type, item.name) for item in info.fields]
            case inspect.TupleType():
                return list(map(generate_item, info.item_types))
            case inspect.CollectionType():
                return [generate_item(info.item_type) for _ in range(choose((0, 1, 2, 5, 8)))]
            case inspect.DictType():
                return {generate_item(info.key_type): generate_item(info.value_type) for _ in range(2)}
            case inspect.EnumType():
                return choose(list(info.cls))
            case inspect.LiteralType():
                return choose(info.values)
            case inspect.IntType():
                return choose((*EXTREME_INTEGERS, 0, 0, 1, *range(self._member_count + 1)))
            case inspect.FloatType():
                return choose(_FLOATS)
            case inspect.BytesType() if is_identifier:
                return choose(self.identifiers)
            case inspect.BytesType():
                length = max(min(choose(_BYTE_LENGTHS), info.max_length or math.inf), info.min_length or 0)
                return choose((self._random.randbytes, bytes))(int(length))
            case inspect.StrType():
                return choose(self.identifiers).hex() if is_identifier else choose(_STRINGS)
            case inspect.BoolType():
                return self._random.random() < 0.5
        return None
