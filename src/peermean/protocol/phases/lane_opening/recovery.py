"""Obtains a lane mask without its issuer's claim, from blocks that are verified against the dealing."""

from collections import defaultdict
from functools import partial

from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.core.timeouts import FETCH_ROUND_TRIPS, SOURCE_ROUND_TRIPS
from peermean.protocol.phases.lane_opening.block_shares import MaskAssembler
from peermean.protocol.phases.lane_opening.messages import BlockOffer, BlockQuery, BlockRequest, BlockShare
from peermean.protocol.phases.lane_opening.stage import Stage
from peermean.protocol.phases.opening.summing_step import SummingStep

MAX_PENDING_BLOCKS_PER_SOURCE = 2
"""Spreads the requests over the holders."""


class Recovery:
    def __init__(self, step: SummingStep, stage: Stage, issuer: int, term: Term) -> None:
        self.term = term
        self.is_overdue = False
        self._step = step
        self._stage = stage
        self._issuer = issuer
        self._assembler = MaskAssembler(stage, issuer)
        self._unrequested_blocks: dict[int, set[int]] = {}
        """Per source, those that it has offered."""
        self._requested_blocks: defaultdict[int, set[int]] = defaultdict(set)
        self._awaited_sources: dict[int, int] = {}
        """By block."""
        step.context.multicast((issuer, *stage.scheme.get_holders(issuer)), BlockQuery(stage.index, issuer))
        step.call_after_hedge(FETCH_ROUND_TRIPS, partial(setattr, self, "is_overdue", True))

    def add_offer(self, source: int, offer: BlockOffer) -> None:
        self._unrequested_blocks.setdefault(source, self._assembler.missing_segments.keys() & offer.blocks)
        self._request_blocks()

    def add_share(self, source: int, share: BlockShare) -> None:
        try:
            is_new = self.term.is_needed and self._assembler.add_share(share)
        except ProtocolViolationError:
            self._skip_source(share.block, source)
            raise
        if is_new and not self._assembler.missing_segments:
            self.term.set_value(self._assembler.get_values())
        self._request_blocks()

    def _request_blocks(self) -> None:
        missing_blocks = self._assembler.missing_segments.keys()
        for source, blocks in self._unrequested_blocks.items() if self.term.is_needed else ():
            requested_blocks = self._requested_blocks[source]
            capacity = MAX_PENDING_BLOCKS_PER_SOURCE - len(requested_blocks & missing_blocks)
            for block in sorted((blocks & missing_blocks) - self._awaited_sources.keys())[:capacity]:
                blocks.remove(block)
                requested_blocks.add(block)
                self._awaited_sources[block] = source
                self._step.context.send(source, BlockRequest(self._stage.index, self._issuer, block))
                self._step.call_after_hedge(SOURCE_ROUND_TRIPS, partial(self._skip_source, block, source))

    def _skip_source(self, block: int, source: int) -> None:
        if self._awaited_sources.get(block) == source:
            del self._awaited_sources[block]
            self._request_blocks()
