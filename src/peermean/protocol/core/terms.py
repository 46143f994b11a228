"""The terms of the sum. Each has one correct value, which may arrive whole or as the sum of its parts."""

from collections.abc import Callable

from peermean.crypto.field import FieldVector, add_vectors


class Term:
    """Calls `on_value` with the first verified value, from whichever source."""

    def __init__(self, on_value: Callable[[FieldVector], None], parent: "Term | None" = None) -> None:
        self._on_value = on_value
        self._parent = parent
        self._is_resolved = False

    @property
    def is_needed(self) -> bool:
        return not self._is_resolved and (self._parent is None or self._parent.is_needed)

    def set_value(self, value: FieldVector) -> None:
        if self.is_needed:
            self._is_resolved = True
            self._on_value(value)

    def create_parts(self, part_count: int) -> list["Term"]:
        """Return `part_count` terms whose sum becomes the value of this one."""
        total: FieldVector | None = None
        missing_count = part_count

        def add_part(value: FieldVector) -> None:
            nonlocal total, missing_count
            total, missing_count = value if total is None else add_vectors(total, value), missing_count - 1
            if missing_count == 0:
                self.set_value(total)
                total = None

        return [Term(add_part, self) for _ in range(part_count)]
