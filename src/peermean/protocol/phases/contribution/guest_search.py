"""A member whose dealing is blocked also deals as a guest, to the other neighbors of one of `get_parents`.

It asks all those neighbors who is running and has a spare mask, and takes the best neighborhood. If
that dealing is blocked too, it takes the next. The parent has no part in this, and may be absent.

A member's dealings share no secret and no mask, and the manifest opens at most one of their pads. So a
needless guest dealing or a false reply costs only time.

A process that a copy has replaced must not deal an input that was withdrawn there, so it needs the witnesses
of a vote. Only a member that lacks neighbors in a retry needs none: an eighth of those lack substitutes too.
"""

from collections.abc import Callable

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import create_guest_id, get_linked_holders, get_parents
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context, Handlers, Step
from peermean.protocol.core.timeouts import STALL_HEDGES
from peermean.protocol.phases.contribution.dealer import Dealer, Submissions
from peermean.protocol.phases.contribution.guests import create_guest_context
from peermean.protocol.phases.contribution.messages import HolderQuery, HolderReply
from peermean.protocol.phases.contribution.rounds import is_isolated

NONCE_SIZE = 16


class GuestSearch(Step):
    """Calls `on_change` when `is_in_progress` may have changed."""

    def __init__(
        self,
        context: Context,
        own_dealer: Dealer,
        create_dealer: Callable[[Context], Dealer],
        on_change: Callback,
    ) -> None:
        super().__init__(context)
        self.dealers: dict[int, Dealer] = {}
        """By guest ID."""
        self.waived_indexes: set[int] = set()
        """The inputs that a guest entry omits. The quorum may need that entry. Set it before `start`."""
        self.awaits_neighbor_witnesses = False
        """Whether a replaced disk, which may have a waiver, must be exposed first. Set it before `start`."""
        self._own_dealer = own_dealer
        self._create_dealer = create_dealer
        self._on_change = on_change
        self._timer = HedgeTimer(context)
        self._submissions: Submissions | None = None
        self._parents: dict[int, set[int]] | None = None
        """The untried parents with their holders, once those have been queried."""
        self._has_spare: dict[int, bool] = {}
        """For each member that has replied."""
        self._are_replies_due = self._is_witnessed = False
        self._is_hedge_started = self._is_hedge_over = False
        own_dealer.on_blocked = self.update_search

    def get_handlers(self) -> Handlers:
        return {HolderReply: self._handle_reply}

    def start(self, submissions: Submissions) -> None:
        self._submissions = [
            None if index in self.waived_indexes else item for index, item in enumerate(submissions)
        ]
        self.update_search()

    def stop(self) -> None:
        self._submissions = None
        self.stop_dealers()

    def stop_dealers(self) -> None:
        for dealer in self.dealers.values():
            dealer.stop()

    @property
    def is_in_progress(self) -> bool:
        is_searching = self._is_needed() and (self._are_replies_due or bool(self._rank_parents()))
        return is_searching or any(dealer.may_finish for dealer in self.dealers.values())

    def handle_peer_change(self) -> None:
        for dealer in list(self.dealers.values()):
            dealer.handle_peer_change()
        self.update_search()

    def update_search(self) -> None:
        self._own_dealer.suspension.run_job(self, self._choose_parent)

    def _choose_parent(self) -> None:
        """Take a parent with a margin at once, and one without after a hedge."""
        context = self.context
        if not self._is_needed():
            return
        if self._parents is None:
            roster, parents = context.roster, get_parents(context.roster, context.own_index)
            self._parents = {peer: get_linked_holders(roster, context.own_index, peer) for peer in parents}
            context.multicast(sorted(set().union(*self._parents.values())), HolderQuery())
            context.call_when_vote_witnessed(self._handle_witnesses)
            if self.awaits_neighbor_witnesses:
                context.call_when_witnessed(self._handle_neighbor_witnesses)
            self._are_replies_due = True
            self._timer.call_after_hedges(STALL_HEDGES / 4, self._handle_reply_timeout)
        if ranks := self._rank_parents():
            margin, _, parent = max(ranks)
            if margin or self._is_hedge_over:
                del self._parents[parent]
                self._start_dealer(parent)
            elif not self._is_hedge_started:
                self._is_hedge_started = True
                self._timer.call_after_hedges(1, self._handle_hedge)
        self._on_change()

    def _is_needed(self) -> bool:
        dealers = (self._own_dealer, *self.dealers.values())
        return self._submissions is not None and all(dealer.is_blocked for dealer in dealers)

    def _rank_parents(self) -> list[tuple[int, int, int]]:
        """Return each usable parent, after the smaller and the larger surplus of its holders and issuers."""
        context, ranks = self.context, []
        if self.awaits_neighbor_witnesses:
            return []
        if not (self._is_witnessed or (context.is_retry and is_isolated(context, context.neighbors))):
            return []
        may_include_neighbors = self._own_dealer.is_abandoned or not self._own_dealer.has_begun
        for parent, holders in (self._parents or {}).items():
            replies = [self._has_spare[holder] for holder in holders if holder in self._has_spare]
            margins = (len(replies) - RECEIPT_THRESHOLD, sum(replies) - FAULT_BOUND - 1)
            if min(margins) >= 0 and (may_include_neighbors or not self._includes_neighbors(parent)):
                ranks.append((min(margins), max(margins), parent))
        return ranks

    def _includes_neighbors(self, parent: int) -> bool:
        """More than F neighbors could open the guest dealing, although this member's own entry is counted."""
        holders = set(self.context.roster.neighbors[parent])
        return len(holders.intersection(self.context.neighbors)) > FAULT_BOUND

    def _start_dealer(self, parent: int) -> None:
        context = self.context
        if self._includes_neighbors(parent):
            self._own_dealer.abandon_start()
        if self.waived_indexes and not self.dealers:
            description = "withheld its submission as a guest, because an amendment removed the organizer"
            context.record_observation(context.own_index, description)
        nonce = context.generate_random_bytes(NONCE_SIZE)
        guest_id = create_guest_id(context.roster, context.own_index, parent, nonce)
        dealer = self._create_dealer(create_guest_context(context, guest_id, self._has_spare))
        self.dealers[guest_id], dealer.on_blocked = dealer, self.update_search
        dealer.suspension = self._own_dealer.suspension
        dealer.start(self._submissions or ())

    def _handle_witnesses(self) -> None:
        self._is_witnessed = True
        self.update_search()

    def _handle_neighbor_witnesses(self) -> None:
        self.awaits_neighbor_witnesses = False
        self.update_search()

    def _handle_hedge(self) -> None:
        self._is_hedge_over = True
        self.update_search()

    def _handle_reply_timeout(self) -> None:
        self._are_replies_due = False
        self._on_change()

    def _handle_reply(self, sender: int, message: HolderReply) -> None:
        self._has_spare[sender] = message.has_spare_mask
        self.update_search()
