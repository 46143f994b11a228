"""Runs two independent dealings, each with a part of its honest neighbors and with all its accomplices.

With F accomplices at degree 8, both dealings and both entries are certified, and honest members use masks
from each.

Defense: the manifest lists every used dealing and at most one entry, so the input counts once, the masks
cancel, and no user is excluded.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, cast

from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.step import Callback, Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.dealing.records import DealingStore
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.statistics.submission import Submission
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance, get_accomplices

GREETING_TIMEOUT_SECONDS = 0.05


class _PartialContext:
    """Sends only to `audience`, and stores under `key_prefix`."""

    def __init__(self, context: Context, key_prefix: str) -> None:
        self.audience = set(context.neighbors)
        self._context = context
        self._key_prefix = key_prefix

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)

    def send(self, peer: int, message: Message) -> None:
        if peer in self.audience:
            self._context.send(peer, message)

    def is_down(self, peer: int) -> bool:
        return peer not in self.audience or self._context.is_down(peer)

    def multicast(self, peers: Iterable[int], message: Message) -> None:
        for peer in peers:
            self.send(peer, message)

    def store(self, key: str, value: bytes) -> None:
        self._context.store(self._key_prefix + key, value)

    def load(self, key: str) -> bytes | None:
        return self._context.load(self._key_prefix + key)


class _Dealer(Dealer):
    @property
    def may_finish(self) -> bool:
        """It deals to an audience of any size."""
        return self.is_in_progress

    def _select_awaited_issuers(self, issuers: set[int]) -> None:
        super()._select_awaited_issuers(issuers & cast(_PartialContext, self.context).audience)


class _Multiplexer(Step):
    """Delivers each message to both dealers, since a receipt does not say which dealing it signs."""

    def __init__(self, context: Context, dealers: tuple[Dealer, Dealer]) -> None:
        super().__init__(context)
        self._dealers = dealers

    def get_handlers(self) -> Handlers:
        return dict.fromkeys(self._dealers[0].get_handlers(), self._deliver_message)

    def handle_peer_change(self) -> None:
        for dealer in self._dealers:
            dealer.handle_peer_change()

    def _deliver_message(self, sender: int, message: Message) -> None:
        for dealer in self._dealers:
            with suppress(ProtocolViolationError):
                dealer.get_handlers()[type(message)](sender, message)


class _Contribution(ColludingContribution):
    dealer_class = _Dealer

    def __init__(self, context: Context, on_report: Callback) -> None:
        self._context = context
        self._first_context = _PartialContext(context, "")
        self._second_context = _PartialContext(context, "second/")
        super().__init__(context, on_report)
        second_context = cast(Context, self._second_context)
        self._second_dealer = _Dealer(
            second_context, DealingStore(second_context), CertificateDirectory(context), on_report
        )
        self.steps = (_Multiplexer(context, (self.dealer, self._second_dealer)), self.holder, self.backups)

    def create_dealer(self, context: Context) -> Dealer:
        return super().create_dealer(cast(Context, self._first_context))

    def start(self, submissions: Sequence[Submission | None]) -> None:
        self._context.call_later(GREETING_TIMEOUT_SECONDS, partial(self._start_dealers, submissions))

    def stop(self) -> None:
        super().stop()
        self._second_dealer.stop()

    def _start_dealers(self, submissions: Sequence[Submission | None]) -> None:
        accomplices = get_accomplices(self._context)
        honest_neighbors = [peer for peer in self._context.neighbors if peer not in accomplices]
        first_count = max(RECEIPT_THRESHOLD - len(accomplices), 0)
        self._first_context.audience = accomplices.union(honest_neighbors[:first_count])
        self._second_context.audience = accomplices.union(honest_neighbors[first_count:])
        self.dealer.start(submissions)
        self._second_dealer.start(submissions)


class _Instance(ColludingInstance):
    contribution_class = _Contribution


class CheatingEngine(Engine):
    instance_class = _Instance
