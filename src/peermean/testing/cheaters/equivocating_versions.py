"""Shares each input twice with one version number, and registers each version with other holders.

Both are certified whenever the lower one gets its receipts first. The tables of the shard then differ in a
row whose tag is equal, so the proposer must fetch them. A sum that mixed both versions would be random.
Defense: a snapshot names one version by its digest, and every holder adds exactly that.
"""

from collections.abc import Callable
from dataclasses import replace

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry import frames
from peermean.protocol.entry.calls import Call
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.distribution import Distributions
from peermean.protocol.entry.submitter import Submitter
from peermean.protocol.register.writer import WriterEffects
from peermean.testing.cheaters._collusion import ColludingEntry
from peermean.testing.cheaters._engine import InterceptingCheater, OptimisticOwnerApi


class _VolatileSubmitter(Submitter):
    def _apply_effects(self, effects: WriterEffects) -> None:
        super()._apply_effects(replace(effects, writes={}))


class _Submitter(Submitter):
    """Passes each event to a second submitter too."""

    def __init__(self, context: EntryContext, distributions: Distributions) -> None:
        super().__init__(context, distributions)
        self._second = _VolatileSubmitter(context, distributions)
        self._second.start()

    def add_call(self, call: Call) -> Callable[[], None]:
        end_second_call = self._second.add_call(replace(call, on_result=lambda _: None))
        end_first_call = super().add_call(call)

        def end_calls() -> None:
            end_first_call()
            end_second_call()

        return end_calls

    def finish_session(self, session_id: bytes) -> None:
        super().finish_session(session_id)
        self._second.finish_session(session_id)

    def handle_round(self) -> None:
        super().handle_round()
        self._second.handle_round()

    def handle_offer(self, issuer: int, offer: frames.MaskOffer) -> None:
        super().handle_offer(issuer, offer)
        self._second.handle_offer(issuer, offer)

    def handle_reply(self, holder: int, frame: frames.RegisterReply | frames.Receipt) -> None:
        super().handle_reply(holder, frame)
        self._second.handle_reply(holder, frame)

    def handle_signature(self, verifier: int, frame: frames.Signature) -> None:
        super().handle_signature(verifier, frame)
        self._second.handle_signature(verifier, frame)

    def handle_rejection(self, peer: int, rejection: frames.Rejection) -> None:
        super().handle_rejection(peer, rejection)
        self._second.handle_rejection(peer, rejection)


class _Entry(ColludingEntry):
    submitter_class = _Submitter


class CheatingEngine(InterceptingCheater):
    entry_class = _Entry
    owner_class = OptimisticOwnerApi

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        if isinstance(frame, frames.Register) and frame.entry.signed.version.digest[peer % 32] % 2:
            return None
        return frame
