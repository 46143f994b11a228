"""A rotating proposer names the sessions of a slot. The manifest commits them, so nobody votes here.

A member deals on the first composition that it receives and on no other, because two differences under one
pad would reveal its input. A proposer could exclude a member by showing it another composition. Members
therefore flood the first two that they receive, and one that holds two prepares only a retry.
"""

from collections.abc import Callable

import msgspec

from peermean.crypto.signatures import verify_signature
from peermean.protocol.consensus.views import VIEW_WINDOW, ViewClock
from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import PROPOSAL_ROUND_TRIPS
from peermean.protocol.phases.composition.messages import (
    Composition,
    CompositionProposal,
    compute_composition_statement,
)

COMPOSITION_ROLE = "composition"
PROPOSALS_KEY = "compositions"
DISPUTE_PROPOSAL_COUNT = 2


def decode_stored_proposals(stored: bytes | None) -> list[CompositionProposal]:
    return msgspec.msgpack.decode(stored, type=list[CompositionProposal]) if stored else []


class CompositionExchange(Step):
    """Calls `on_change` after each new view and composition.

    `choose_composition` returns what this member would propose now, or None.
    """

    def __init__(
        self, context: Context, choose_composition: Callable[[], Composition | None], on_change: Callback
    ) -> None:
        super().__init__(context)
        self.clock = ViewClock(context, COMPOSITION_ROLE, self._handle_view, PROPOSAL_ROUND_TRIPS)
        self.steps: tuple[Step, ...] = (self, self.clock)
        self.proposals = decode_stored_proposals(context.load(PROPOSALS_KEY))
        self._choose_composition = choose_composition
        self._on_change = on_change
        self._early_proposals: list[CompositionProposal] = []
        """Those of views that this member has not reached."""

    @property
    def composition(self) -> Composition | None:
        return self.proposals[0].composition if self.proposals else None

    @property
    def is_disputed(self) -> bool:
        return len(self.proposals) == DISPUTE_PROPOSAL_COUNT

    def get_handlers(self) -> Handlers:
        return {CompositionProposal: self._handle_proposal}

    def start(self) -> None:
        """Flood the proposals from before a restart."""
        for proposal in self.proposals:
            self.clock.join_view(proposal.view)
            self._flood_proposal(proposal)

    def request_proposal(self) -> None:
        """Declare that a session is waiting, so that the proposer is replaced if it stays silent."""
        if not self.proposals:
            self.clock.start()
            self.clock.set_ready()
            self._propose_if_leading()

    def sign_proposal(self, view: int, composition: Composition) -> CompositionProposal:
        statement = compute_composition_statement(self.context.consensus_id, view, composition)
        return CompositionProposal(view, composition, self.context.identity.sign(statement))

    def propose_composition(self, view: int, composition: Composition) -> None:
        self._accept_proposal(self.sign_proposal(view, composition))

    def _propose_if_leading(self) -> None:
        is_leading = not self.proposals and self.clock.leader == self.context.own_index
        if is_leading and (composition := self._choose_composition()) is not None:
            self.propose_composition(self.clock.view, composition)

    def _handle_view(self, view: int) -> None:
        early_proposals, self._early_proposals = self._early_proposals, []
        for proposal in early_proposals:
            self._accept_proposal(proposal)
        self.context.call_soon(self._on_change)

    def _handle_proposal(self, sender: int, proposal: CompositionProposal) -> None:
        context, view = self.context, proposal.view
        if not 0 <= view <= self.clock.view + VIEW_WINDOW or not _is_new(proposal, self.proposals):
            return
        signing_key = context.roster.members[self.clock.get_leader(view)].signing_key
        statement = compute_composition_statement(context.consensus_id, view, proposal.composition)
        if not verify_signature(signing_key, statement, proposal.signature):
            raise ProtocolViolationError(f"the composition of view {view} has an invalid signature")
        self._accept_proposal(proposal)

    def _accept_proposal(self, proposal: CompositionProposal) -> None:
        self.clock.start()
        if proposal.view > self.clock.view:
            if _is_new(proposal, [item for item in self._early_proposals if item.view == proposal.view]):
                self._early_proposals.append(proposal)
        elif _is_new(proposal, self.proposals):
            if self.proposals and self.proposals[0].view == proposal.view:
                proposer = self.clock.get_leader(proposal.view)
                self.context.record_observation(proposer, "proposed two compositions for one slot")
            self.proposals.append(proposal)
            self.context.store(PROPOSALS_KEY, encode(self.proposals))
            if self.clock.get_leader(proposal.view) == self.context.own_index:
                # After a crash, a proposer without this record would sign another composition.
                self.context.call_when_durable(lambda: self._flood_proposal(proposal))
            else:
                self._flood_proposal(proposal)

    def _flood_proposal(self, proposal: CompositionProposal) -> None:
        """The clock keeps following the views of others, whose later proposer may name other sessions."""
        self.clock.start()
        self.clock.disable_timeouts()
        self.context.broadcast(proposal, self.clock.get_leader(proposal.view))
        # Starting the instance is a long job. Unless the frames leave first, it delays every hop.
        self.context.call_later(0.0, self._on_change)


def _is_new(proposal: CompositionProposal, known: list[CompositionProposal]) -> bool:
    return len(known) < DISPUTE_PROPOSAL_COUNT and all(
        item.composition != proposal.composition for item in known
    )
