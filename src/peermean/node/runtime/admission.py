"""Which members the transport admits and keeps links to, given all installed roster versions.

A name connects only with its newest record, and its frames reach only the versions that list it.

| In the newest version | It is admitted                                                                   |
|-----------------------|----------------------------------------------------------------------------------|
| Active                | Always                                                                           |
| A removed full member | While a version needs its members; then by its neighbors, if it lacks an outcome |
| A suspended light one | While a chain that lists it is the newest, or `serves_removed_members`           |
| A promoted light one  | Also as a light member with its newest key, on the terms of a suspended one      |
| An expelled light one | Never: it holds no shares, and its input is dropped                              |
"""

from collections.abc import Iterator, Sequence

from peermean.membership.identity import Identity
from peermean.membership.member import LightMember, Member
from peermean.membership.newest_records import find_newest_record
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
        serving_rosters = [
            services.roster
            for services, transition in versions
            if transition is None or transition.serves_removed_members
        ]
        for services, transition in versions:
            if transition is None or transition.update_state():
                active_rosters.append(services.roster)
            else:
                lagging_names.update(transition.list_lagging_neighbors(serving_rosters))
        # A late session may need an expelled node during the transition. A suspended one awaits its return.
        is_suspended = any(item.name == self._identity.name for item in rosters[-1].draft.suspended)
        admits_latest = (
            is_suspended
            or rosters[-1].find_index(self._identity.name) is not None
            or any(transition and not transition.has_ended for _, transition in versions)
        )
        state = rosters[-1], active_rosters, serving_rosters, lagging_names, admits_latest
        if state != self._applied_state:
            self._applied_state = state
            self._transport.set_light_members(_list_light_members(rosters[-1], serving_rosters))
            admitted_rosters = [*active_rosters, rosters[-1]] if admits_latest else active_rosters
            names = {member.name for roster in admitted_rosters for member in roster.members}
            records = (find_newest_record(rosters, name) for name in sorted(names | lagging_names))
            self._transport.set_members(
                [record for record in records if isinstance(record, Member)],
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


def _list_light_members(latest_roster: Roster, serving_rosters: Sequence[Roster]) -> tuple[LightMember, ...]:
    return latest_roster.light_members + tuple(
        item if isinstance(item, LightMember) else LightMember(item.name, item.signing_key, item.exchange_key)
        for item in (*latest_roster.members, *latest_roster.draft.list_suspended_records())
        if any(roster.find_light_index(item.name) is not None for roster in serving_rosters)
    )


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
