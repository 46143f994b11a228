"""Gives most holders of its home shard a polynomial with a larger input, and proves the range of the other.

Defense: each holder checks its share against the dealer's fingerprints, which fix one polynomial. Even with
the accomplices' receipts, the input gets fewer than 36.
"""

from peermean.crypto.sharing.entry import InputDealer
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.protocol.entry.input_dealing import InputDealing
from peermean.protocol.entry.submitter import Submitter
from peermean.testing.cheaters._collusion import ForgingEntry
from peermean.testing.cheaters._engine import BaseCheater, OptimisticOwnerApi
from peermean.testing.cheaters._sharings import FalseOffsetDealer


class _Dealer(FalseOffsetDealer, InputDealer):
    max_false_counts = (SHARE_COUNT,)


class _Dealing(InputDealing):
    dealer_class = _Dealer


class _Submitter(Submitter):
    dealing_class = _Dealing


class _Entry(ForgingEntry):
    submitter_class = _Submitter


class CheatingEngine(BaseCheater):
    entry_class = _Entry
    owner_class = OptimisticOwnerApi
