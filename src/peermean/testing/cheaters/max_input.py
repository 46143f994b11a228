"""Claims the largest cost and weight that it can prove on every lane.

No protocol can tell this from an honest input. The result's `liar_bound`, `lower` and `upper` bound it.
"""

from peermean.protocol.entry.holder import ShareHolder
from peermean.protocol.entry.verifier import Verifier
from peermean.testing.cheaters._collusion import ForgingEntry
from peermean.testing.cheaters._engine import BaseCheater


class _Entry(ForgingEntry):
    holder_class = ShareHolder
    verifier_class = Verifier


class CheatingEngine(BaseCheater):
    entry_class = _Entry
