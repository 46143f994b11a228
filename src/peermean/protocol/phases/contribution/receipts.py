"""Gathers the 2F + 1 receipts of a certificate."""

from collections.abc import Callable

from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import Roster
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD, Receipt
from peermean.protocol.core.step import ProtocolViolationError


def verify_receipt(roster: Roster, statement: bytes, signer: int, signature: bytes) -> Receipt:
    if not verify_signature(roster.members[signer].signing_key, statement, signature):
        raise ProtocolViolationError(f"the receipt of member {signer} is invalid")
    return Receipt(signer, signature)


class ReceiptCollector:
    """Calls `on_complete` once. The caller ensures that each signer is a neighbor of the certified vertex."""

    def __init__(
        self, roster: Roster, statement: bytes, on_complete: Callable[[tuple[Receipt, ...]], None]
    ) -> None:
        self.receipts: dict[int, Receipt] = {}
        self._roster = roster
        self._statement = statement
        self._on_complete = on_complete

    @property
    def is_complete(self) -> bool:
        return len(self.receipts) == RECEIPT_THRESHOLD

    def add_signature(self, signer: int, signature: bytes) -> None:
        if self.is_complete or signer in self.receipts:
            return
        self.receipts[signer] = verify_receipt(self._roster, self._statement, signer, signature)
        if self.is_complete:
            self._on_complete(tuple(self.receipts.values()))
