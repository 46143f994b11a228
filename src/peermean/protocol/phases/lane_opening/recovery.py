"""Opens one lane mask without its issuer, at one of the issuer's neighbors.

The neighbor fetches each block that it lacks from one holder, verifies it against the dealing's root, and
signs the values. The neighbors take turns in roster order to flood the values with the receipts.
"""

from collections import defaultdict
from contextlib import suppress
from functools import partial

from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.step import Callback, ProtocolViolationError
from peermean.protocol.core.timeouts import BLOCK_TIMEOUT_TICKS, ROLE_TIMEOUT_TICKS, TURN_TICKS
from peermean.protocol.delivery.early_messages import EarlyMessageBuffer
from peermean.protocol.liveness.failure_rules import ISSUER_RULE
from peermean.protocol.phases.contribution.receipts import ReceiptCollector
from peermean.protocol.phases.lane_opening.block_shares import MaskAssembler
from peermean.protocol.phases.lane_opening.messages import BlockRequest, BlockShare, ValuesReceipt
from peermean.protocol.phases.lane_opening.releases import ReleaseCollector
from peermean.protocol.phases.lane_opening.stage import Stage, get_role_blocks, hash_stripes


class Recovery:
    def __init__(
        self,
        stage: Stage,
        releases: ReleaseCollector,
        issuer: int,
    ) -> None:
        self.stage = stage
        self.issuer = issuer
        self._context = stage.context
        self._holders = stage.scheme.get_holders(issuer)
        self._offset = self._holders.index(stage.context.own_index)
        self.others = self._holders[self._offset + 1 :] + self._holders[: self._offset]
        self._releases = releases
        self._assembler: MaskAssembler | None = None
        self._held_blocks: dict[int, tuple[int, ...]] = {}
        self._is_role_timeout_over = False
        self._asked_holders: defaultdict[int, list[int]] = defaultdict(list)
        self._awaited_holders: dict[int, int] = {}
        self._early_signatures: EarlyMessageBuffer[bytes] = EarlyMessageBuffer(1, evicts_oldest=True)
        self._collector: ReceiptCollector | None = None

    @property
    def is_needed(self) -> bool:
        return self.issuer in self._releases.missing_issuers

    def start(self, seeds: dict[int, bytes]) -> None:
        """Begin or continue the recovery with the `seeds` that this member now holds."""
        if self._assembler is None:
            self._assembler = MaskAssembler(self.stage, self.issuer)
            self._context.call_after_ticks(ROLE_TIMEOUT_TICKS, self._handle_role_timeout)
        self._assembler.add_seeds(seeds)
        self._sign_values(self._assembler)
        self.request_blocks()

    def add_role(self, holder: int, role: int | None) -> None:
        blocks = () if role is None else get_role_blocks(role)
        self._held_blocks[holder] = self._held_blocks.get(holder) or blocks
        self.request_blocks()

    def request_blocks(self) -> None:
        """Ask one more holder for each missing block, unless a responsive one is still awaited."""
        if self._assembler is None or not self.is_needed:
            return
        is_failed = partial(ISSUER_RULE.is_failed, self._context)
        unknown_holders = set(self.others) - self._held_blocks.keys()
        if not self._is_role_timeout_over and not all(map(is_failed, unknown_holders)):
            return
        for block in self._assembler.missing_segments:
            asked = self._asked_holders[block]
            if block in self._awaited_holders and not is_failed(self._awaited_holders[block]):
                continue
            sources = [other for other in self.others if block in self._held_blocks.get(other, ())]
            if source_list := [source for source in sources if source not in asked]:
                awaited = list(self._awaited_holders.values())
                source = min(source_list, key=lambda other: (is_failed(other), awaited.count(other)))
                asked.append(source)
                self._awaited_holders[block] = source
                self._context.send(source, BlockRequest(self.stage.index, self.issuer, block))
                self._context.call_after_ticks(BLOCK_TIMEOUT_TICKS, partial(self._skip_source, block, source))

    def add_share(self, holder: int, share: BlockShare) -> None:
        if self._assembler is None:
            return
        try:
            self._assembler.add_share(share)
        except ProtocolViolationError:
            self._skip_source(share.block, holder)
            raise
        self._sign_values(self._assembler)

    def add_signature(self, holder: int, signature: bytes) -> None:
        if self._collector is None:
            self._early_signatures.add_message(holder, signature)
        else:
            self._collector.add_signature(holder, signature)

    def call_in_turn(self, callback: Callback) -> None:
        """Call `callback` if the mask is still missing after the turns of the earlier holders."""
        earlier_holders = self._holders[: self._offset]
        turn = sum(not ISSUER_RULE.is_failed(self._context, holder) for holder in earlier_holders)

        def call_if_needed() -> None:
            if self.is_needed:
                callback()

        if turn:
            self._context.call_after_ticks(turn * TURN_TICKS, call_if_needed)
        else:
            self._context.call_soon(call_if_needed)

    def _sign_values(self, assembler: MaskAssembler) -> None:
        if assembler.missing_segments or self._collector is not None:
            return
        context, stripes = self._context, self.stage.split_values(assembler.get_values())
        statement = self.stage.compute_values_statement(self.issuer, hash_stripes(stripes))
        self._collector = ReceiptCollector(context.roster, statement, partial(self._release_values, stripes))
        signature = context.identity.sign(statement)
        context.multicast(self.others, ValuesReceipt(self.stage.index, self.issuer, signature))
        for signer, other_signature in [
            (context.own_index, signature),
            *self._early_signatures.pop_messages(),
        ]:
            with suppress(ProtocolViolationError):
                self._collector.add_signature(signer, other_signature)

    def _release_values(self, stripes: list[bytes], receipts: tuple[Receipt, ...]) -> None:
        self.call_in_turn(partial(self._releases.publish_release, (self.issuer,), stripes, (), receipts))

    def _handle_role_timeout(self) -> None:
        self._is_role_timeout_over = True
        self.request_blocks()

    def _skip_source(self, block: int, source: int) -> None:
        if self._awaited_holders.get(block) == source:
            del self._awaited_holders[block]
            self.request_blocks()
