"""Before the dealings of a retry, each member with too few live neighbors finds a parent.

1. Every member tells its neighbors which of its neighbors are live.
2. One with fewer than 2F + 1 chooses the neighbor with the most, and tells its neighbors its guest ID.
3. Every member tells its neighbors its guests, to which they then issue masks.

Nothing here affects safety: a false message costs an unused mask, or a guest its entry.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import create_guest_id, get_holders, get_member, get_vertex, is_guest
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import PARENT_SELECTION_ROUND_TRIPS, START_SKEW_SECONDS
from peermean.protocol.phases.contribution.messages import Abstention, GuestList, LiveNeighbors, ParentChoice
from peermean.protocol.phases.contribution.rounds import is_isolated, require_member

NONCE_SIZE = 16
ROUND_COUNT = 3


@dataclass(frozen=True)
class Placement:
    own_guests: tuple[int, ...]
    nearby_guests: tuple[int, ...]
    """The guests of this member's neighbors, to which it offers a mask."""


class ParentSelection(Step):
    """Calls `on_guest_id` with this member's guest ID and its live holders, before anyone else learns it."""

    _on_placement: Callable[[Placement], None]

    def __init__(self, context: Context, on_guest_id: Callable[[int, set[int]], None]) -> None:
        super().__init__(context)
        self._on_guest_id = on_guest_id
        self._live_neighbors: dict[int, tuple[int, ...]] = {}
        self._choices: dict[int, tuple[int, ...]] = {}
        self._guest_lists: dict[int, tuple[int, ...]] = {}
        self._awaited = set(context.neighbors)
        self._round: tuple[dict[int, tuple[int, ...]], Callback] | None = None
        self._round_count = 0

    def get_handlers(self) -> Handlers:
        return {
            LiveNeighbors: self._handle_live_neighbors,
            ParentChoice: self._handle_choice,
            GuestList: self._handle_guest_list,
            Abstention: self._handle_abstention,
        }

    def start(self, may_be_guest: bool, on_placement: Callable[[Placement], None]) -> None:
        context, self._on_placement = self.context, on_placement
        live_neighbors = tuple(peer for peer in context.neighbors if not context.is_suspected(peer))
        context.multicast(context.neighbors, LiveNeighbors(live_neighbors))
        self._begin_round(self._live_neighbors, partial(self._choose_parent, may_be_guest))
        context.call_later(START_SKEW_SECONDS, self._start_timers)

    def _start_timers(self) -> None:
        # A neighbor that has waited out one round is in time for the next.
        for round_count in range(1, ROUND_COUNT + 1):
            round_trip_count = PARENT_SELECTION_ROUND_TRIPS - ROUND_COUNT + round_count
            self.context.call_after_round_trips(round_trip_count, partial(self._end_round, round_count))

    def stop(self) -> None:
        self._round = None

    def handle_peer_change(self) -> None:
        # A neighbor that is busy starting the slot is often suspected, so a suspicion ends no round.
        is_down = self.context.is_down
        if self._round is not None and all(map(is_down, self._awaited - self._round[0].keys())):
            self._end_round(self._round_count)

    def _begin_round(self, answers: dict[int, tuple[int, ...]], on_end: Callback) -> None:
        self._round = (answers, on_end)
        self._round_count += 1
        self.handle_peer_change()

    def _end_round(self, round_count: int) -> None:
        if self._round is not None and round_count == self._round_count:
            (answers, on_end), self._round = self._round, None
            self._awaited &= answers.keys()
            on_end()

    def _choose_parent(self, may_be_guest: bool) -> None:
        context, guest_id = self.context, None
        if may_be_guest and self._live_neighbors and is_isolated(context, context.neighbors):
            holders = {
                parent: set(live) - {context.own_index} for parent, live in self._live_neighbors.items()
            }
            parent = max(holders, key=lambda parent: len(holders[parent]))
            if len(holders[parent]) >= RECEIPT_THRESHOLD:
                nonce = context.generate_random_bytes(NONCE_SIZE)
                guest_id = create_guest_id(context.roster, context.own_index, parent, nonce)
                self._on_guest_id(guest_id, holders[parent])
        context.multicast(context.neighbors, ParentChoice(guest_id))
        self._begin_round(self._choices, self._announce_guests)

    def _announce_guests(self) -> None:
        guests = tuple(guest for choice in self._choices.values() for guest in choice)
        self.context.multicast(self.context.neighbors, GuestList(guests))
        self._begin_round(self._guest_lists, partial(self._report_placement, guests))

    def _report_placement(self, own_guests: tuple[int, ...]) -> None:
        roster, own_index = self.context.roster, self.context.own_index
        # The shortest lists come first, so that a parent with invented guests displaces no real ones.
        guests = (guest for guests in sorted(self._guest_lists.values(), key=len) for guest in guests)
        nearby_guests = tuple(guest for guest in guests if own_index in get_holders(roster, guest))
        self._on_placement(Placement(own_guests, nearby_guests))

    def _record_answer(self, answers: dict[int, tuple[int, ...]], sender: int, ids: tuple[int, ...]) -> None:
        answers.setdefault(sender, ids)
        self.handle_peer_change()

    def _handle_live_neighbors(self, sender: int, message: LiveNeighbors) -> None:
        require_member(sender, self.context.neighbors)
        live_neighbors = tuple(set(self.context.roster.neighbors[sender]).intersection(message.members))
        self._record_answer(self._live_neighbors, sender, live_neighbors)

    def _handle_choice(self, sender: int, message: ParentChoice) -> None:
        context, guest = self.context, message.guest_id
        require_member(sender, context.neighbors)
        if guest is None or get_vertex(context.roster, guest) != context.own_index:
            self._record_answer(self._choices, sender, ())
        elif get_member(context.roster, guest) == sender:
            self._record_answer(self._choices, sender, (guest,))
        else:
            raise ProtocolViolationError(f"guest ID {guest} does not belong to member {sender}")

    def _handle_guest_list(self, sender: int, message: GuestList) -> None:
        roster, guests = self.context.roster, message.guest_ids
        require_member(sender, self.context.neighbors)
        members = {get_member(roster, guest) for guest in guests}.intersection(roster.neighbors[sender])
        if len(members) < len(guests) or not all(
            is_guest(roster, guest) and get_vertex(roster, guest) == sender for guest in guests
        ):
            raise ProtocolViolationError(f"the guests of member {sender} are not distinct neighbors of it")
        self._record_answer(self._guest_lists, sender, guests)

    def _handle_abstention(self, sender: int, _message: Abstention) -> None:
        self._awaited.discard(sender)
        self.handle_peer_change()
