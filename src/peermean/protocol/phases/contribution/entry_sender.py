"""Gets a member's entry certified with as few copies of the proof as possible.

The request goes to the first 2F + 1 candidates, which signed the dealing. It goes to one more for each of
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
from peermean.protocol.delivery.fetcher import Fetcher
from peermean.protocol.liveness.failure_rules import is_responsive
from peermean.protocol.phases.contribution.receipts import ReceiptCollector


class EntrySender:
    def __init__(
        self,
        context: Context,
        entry: Entry,
        request: EntryRequest,
        candidates: Iterable[int],
        on_certificate: Callable[[EntryCertificate], None],
    ) -> None:
        self._context = context
        self._fetcher = Fetcher(
            context.call_after_ticks,
            ESCALATION_TICKS,
            self._choose_verifiers,
            lambda verifiers: context.multicast(verifiers, request),
        )
        self._candidates = list(dict.fromkeys(candidates))
        self._collector = ReceiptCollector(
            context.roster,
            compute_entry_statement(context.instance_id, entry),
            lambda receipts: on_certificate(EntryCertificate(entry, receipts)),
        )

    def start(self) -> None:
        self._fetcher.start()

    def stop(self) -> None:
        self._fetcher.stop()
        self._context.withdraw(EntryRequest)

    def add_verifiers(self) -> None:
        """Send the request to further neighbors until 2F + 1 verifiers have signed or are likely to."""
        self._fetcher.send_requests()

    def add_signature(self, signer: int, signature: bytes) -> None:
        self._collector.add_signature(signer, signature)
        self._context.withdraw(EntryRequest, signer)

    def _choose_verifiers(self, attempt: int) -> list[int]:
        if attempt > 0:
            return self._candidates
        context, signers = self._context, self._collector.receipts
        usable = [peer for peer in self._candidates if peer in signers or is_responsive(context, peer)]
        usable.sort(key=lambda peer: peer not in signers and context.is_suspected(peer))
        return usable[:RECEIPT_THRESHOLD]
