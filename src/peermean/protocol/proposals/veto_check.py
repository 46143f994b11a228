"""Collects the neighbors' vetoes between the end of a veto period and the node's own approval.

That approval is final, and a node that was off, paused or cut off has missed the vetoes of that time. So it
needs inventories from after the end, of 2F + 1 neighbors, that list no veto which it lacks. More would stop
a board while a quarter of the members are absent.
"""

from collections.abc import Iterable

import numpy as np

from peermean.membership.proposals import Authority
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.proposals.frames import ProposalInventory, Verdict
from peermean.protocol.proposals.gossip import MIN_SYNC_INTERVAL_SECONDS, ProposalGossip
from peermean.protocol.proposals.tally import Tally, VetoPoll
from peermean.protocol.services import Services

PROPAGATION_DELAY_SECONDS = 5 * MIN_SYNC_INTERVAL_SECONDS
"""The first answers may come from neighbors that have just returned too, and still fetch the vetoes."""


class VetoCheck:
    def __init__(self, services: Services, gossip: ProposalGossip) -> None:
        self._services = services
        self._gossip = gossip

    def has_all_vetoes(self, tally: Tally) -> bool:
        """Call it in each round in which the approval of `tally` is due. It requests the inventories."""
        if tally.proposal.authority is not Authority.BOARD:
            return True
        poll = tally.veto_poll = tally.veto_poll or VetoPoll()
        for peer in set(self._services.neighbors) - poll.confirmed_peers:
            self._gossip.request_sync(peer)
        return (
            poll.confirmed_at_seconds is not None
            and self._services.host.get_monotonic_seconds()
            >= poll.confirmed_at_seconds + PROPAGATION_DELAY_SECONDS
        )

    def record_inventory(self, peer: int, inventory: ProposalInventory, tallies: Iterable[Tally]) -> None:
        for tally in tallies:
            poll = tally.veto_poll
            if poll is None or poll.confirmed_at_seconds is not None:
                continue
            if holding := inventory.holdings.get(tally.proposal_id):
                vetoers = decode_bitmap(holding.opinions[Verdict.VETO], tally.roster.member_count)
                if not tally.opinions[Verdict.VETO].keys() >= set(np.flatnonzero(vetoers).tolist()):
                    continue
            poll.confirmed_peers.add(peer)
            if len(poll.confirmed_peers) > 2 * FAULT_BOUND:
                poll.confirmed_at_seconds = self._services.host.get_monotonic_seconds()
