"""A session as the components see it, from its admission by the chain to its outcome."""

from collections.abc import Callable
from dataclasses import dataclass, field

from peermean.statistics.layout import Layout


@dataclass(frozen=True)
class AdmittedSession:
    """Every member has the same fields for one `session_id`."""

    session_id: bytes
    slot_number: int
    """The slot that admitted the session. A holder's actions are witnessed under this number."""
    terms_digest: bytes
    """Binds the roster version, the specification, the outcome format and the histories."""
    load_layout: Callable[[], Layout] = field(compare=False, repr=False)
    rotation: int = 0
    """It rises by one with each of an organizer's announcements, and selects the dealers of lane masks."""
    light_input_count: int = field(default=0, compare=False)
    """The light members that the manifest counts. Only the summation's copy of the session has it."""

    @property
    def layout(self) -> Layout:
        """The engine caches a bounded number of layouts, so a component should not retain it."""
        return self.load_layout()
