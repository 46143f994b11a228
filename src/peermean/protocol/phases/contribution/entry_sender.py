"""Gets a member's entry certified with as few copies of the proof as possible.

The request goes to the 2F + 1 neighbors whose dealing receipts came first. It goes to one more for each of
them that is suspected, and to all others after a timeout.
"""

from collections.abc import Callable, Iterable

from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    Entry,
    EntryCertificate,
    compute_entry_statement,
)
from peermean.protocol.core.step import Context
from peermean.protocol.core.timeouts import ESCALATION_TICKS
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.phases.contribution.receipts import ReceiptCollector
from peermean.protocol.phases.contribution.rounds import is_responsive


class EntrySender:
    def __init__(
        self,
        context: Context,
        entry: Entry,
        request: EntryRequest,
        dealing_signers: Iterable[int],
        on_certificate: Callable[[EntryCertificate], None],
    ) -> None:
        self._context = context
        self._request: EntryRequest | None = request
        self._verifiers: set[int] = set()
        self._candidates = list(dict.fromkeys([*dealing_signers, *context.neighbors]))
        self._collector = ReceiptCollector(
            context.roster,
            compute_entry_statement(context.session_id, entry),
            lambda receipts: on_certificate(EntryCertificate(entry, receipts)),
        )

    def start(self) -> None:
        self.add_verifiers()
        self._context.call_after_ticks(ESCALATION_TICKS, lambda: self._send_request(self._candidates))

    def stop(self) -> None:
        self._request = None
        self._context.withdraw(EntryRequest)

    def add_verifiers(self) -> None:
        """Send the request to further neighbors until 2F + 1 verifiers have signed or are likely to."""
        if self._request is None:
            return
        context, signers = self._context, self._collector.receipts
        usable = [peer for peer in self._candidates if peer in signers or is_responsive(context, peer)]
        usable.sort(key=lambda peer: peer not in signers and context.is_suspected(peer))
        self._send_request(usable[:RECEIPT_THRESHOLD])

    def add_signature(self, signer: int, signature: bytes) -> None:
        self._collector.add_signature(signer, signature)
        self._context.withdraw(EntryRequest, signer)

    def _send_request(self, neighbors: list[int]) -> None:
        new_verifiers = [neighbor for neighbor in neighbors if neighbor not in self._verifiers]
        if self._request is not None and new_verifiers:
            self._verifiers.update(new_verifiers)
            self._context.multicast(new_verifiers, self._request)
