"""Which members the transport admits and keeps links to, given all installed roster versions.

The newest version that names a member, also as suspended, decides its key and address.
"""

from collections.abc import Iterator, Sequence

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.network.rotating_transport import RotatingTransport
from peermean.node.runtime.roster_transition import RosterTransition
from peermean.protocol.services import Services
from peermean.protocol.summation.topology import list_standing_peers

RunningVersion = tuple[Services, RosterTransition | None]
"""The newest installed version has no transition."""


class Admission:
    def __init__(self, identity: Identity, transport: RotatingTransport) -> None:
        self._identity = identity
        self._transport = transport
        self._applied_state: object = None
        self.next_identity: Identity | None = None
        """The keys of a rotation that no installed version lists yet."""

    def update_members(self, rosters: Sequence[Roster], versions: Sequence[RunningVersion]) -> None:
        """Admit the members of the newest of `rosters`, and the removed ones that `versions` need."""
        active_rosters, lagging_names = [], set[str]()
        for services, transition in versions:
            if transition is None or transition.update_state():
                active_rosters.append(services.roster)
            else:
                lagging_names.update(transition.list_lagging_neighbors())
        # A late session may need an expelled node during the transition. A suspended one awaits its return.
        is_suspended = any(item.name == self._identity.name for item in rosters[-1].draft.suspended)
        admits_latest = (
            is_suspended
            or rosters[-1].find_index(self._identity.name) is not None
            or any(transition and not transition.has_ended for _, transition in versions)
        )
        state = rosters[-1], active_rosters, lagging_names, admits_latest
        if state != self._applied_state:
            self._applied_state = state
            self._transport.set_light_members(rosters[-1].light_members)
            records = {
                item.name: item for roster in rosters for item in roster.members + roster.draft.suspended
            }
            admitted_rosters = [*active_rosters, rosters[-1]] if admits_latest else active_rosters
            names = {member.name for roster in admitted_rosters for member in roster.members}
            self._transport.set_members(
                [records[name] for name in sorted(names | lagging_names)],
                {name for roster in active_rosters for name in self._list_neighbor_names(roster)},
                rosters[-1],
                {name for roster in active_rosters for name in self._list_standing_names(roster)},
            )
        if self.next_identity is not None and rosters[-1].find_index(self._identity.name) is not None:
            # Members that have installed the rotation refuse the current key, and must still deliver it.
            self._transport.dial_with_other_key(
                self.next_identity, set(self._list_neighbor_names(rosters[-1]))
            )
        else:
            self._dial_with_retired_key(rosters, versions, active_rosters)

    def _dial_with_retired_key(
        self, rosters: Sequence[Roster], versions: Sequence[RunningVersion], active_rosters: list[Roster]
    ) -> None:
        """Stay in the sessions of the versions with the previous key, until the peers have the rotation."""
        own_keys = (
            roster.members[index].signing_key
            for roster in reversed(rosters)
            if (index := roster.find_index(self._identity.name)) is not None
        )
        retired_key = next((key for key in own_keys if key != self._identity.signing_key), None)
        retired_identity, names = None, set[str]()
        for services, transition in versions:
            if services.identity.signing_key == retired_key:
                retired_identity, is_active = services.identity, services.roster in active_rosters
                if is_active:
                    names.update(self._list_standing_names(services.roster))
                if is_active or (transition and not transition.has_ended):
                    names.update(self._list_neighbor_names(services.roster))
        if retired_identity is not None:
            self._transport.dial_with_other_key(retired_identity, names)

    def _list_neighbor_names(self, roster: Roster) -> Iterator[str]:
        return (roster.members[peer].name for peer in roster.neighbors[roster.get_index(self._identity.name)])

    def _list_standing_names(self, roster: Roster) -> Iterator[str]:
        """Return the members to which an entry, a summation or a substitute witness needs a link at once."""
        index = roster.get_index(self._identity.name)
        peers = [*list_standing_peers(roster.shard_assignment, index), *_list_entry_peers(roster, index)]
        peers += [other for neighbor in roster.neighbors[index] for other in roster.neighbors[neighbor]]
        return (roster.members[peer].name for peer in peers)


def _list_entry_peers(roster: Roster, member: int) -> set[int]:
    """Return the holders to which `member` deals, as an owner or a first issuer, and its own dealers."""
    assignment, peers = roster.shard_assignment, set[int]()
    held_indexes = assignment.list_held_shard_indexes(member)
    for owner, placement in enumerate(assignment.placements[: roster.member_count]):
        dealings = (owner, placement.home_shard_index), (placement.issuers[0], placement.mask_shard_index)
        for dealer, shard_index in dealings:
            if dealer == member:
                peers.update(assignment.shards[shard_index].holders)
            if shard_index in held_indexes:
                peers.add(dealer)
    return peers
