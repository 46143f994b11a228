"""A simulated network that runs only the roster proposals. `install_amendment` stands in for the chain."""

from collections.abc import Iterable
from typing import Any, cast

from peermean.membership.amendments import Amendment, apply_decision
from peermean.membership.changes import RosterChanges
from peermean.membership.identity import Identity
from peermean.membership.proposals import create_proposal
from peermean.membership.protocols import IMPLIED_PROTOCOL_VERSION
from peermean.membership.roster import Roster
from peermean.protocol.components.runtime import Runtime
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS
from peermean.protocol.proposals.component import ProposalComponent
from peermean.protocol.proposals.frames import Verdict
from peermean.testing.amendments import approve_proposal, decide_amendment
from peermean.testing.simulator import Simulation


class ProposalEngine(Runtime):
    def __init__(self, roster: Roster, identity: Identity, host: Host) -> None:
        super().__init__(roster, identity, host)
        self.proposals = ProposalComponent(self.services)
        self.add_components(self.proposals)


class ProposalNetwork:
    """`settings` are those of `Policy.list_settings`. Amendments must keep the set of full members."""

    def __init__(self, member_count: int, seed: int = 0, **settings: Any) -> None:
        self.simulation = Simulation(
            member_count,
            seed,
            engine_class=cast(Any, ProposalEngine),
            protocol_version=IMPLIED_PROTOCOL_VERSION,
        )
        self.simulation.identities = list(self.simulation.identities)
        self.members = range(member_count)
        if settings:
            identity, now = self.simulation.identities[0], int(self.get_unix_seconds())
            proposal = create_proposal(self.roster, identity, RosterChanges(policy=settings), now)
            self.install_amendment(approve_proposal(self.roster, self._map_identities(), proposal))

    @property
    def roster(self) -> Roster:
        return self.simulation.roster

    def get_unix_seconds(self) -> float:
        return self.get_component(0).services.host.get_unix_seconds()

    def get_component(self, member: int) -> ProposalComponent:
        return cast(ProposalEngine, self.simulation.nodes[member].engine).proposals

    def propose_changes(self, member: int, **changes: Any) -> bytes:
        return self.get_component(member).propose_changes(RosterChanges(**changes)).proposal_id

    def wait_until_known(self, proposal_id: bytes, members: Iterable[int]) -> None:
        members = list(members)
        self.simulation.run_until(
            lambda: all(proposal_id in self.get_component(item).tallies for item in members)
        )

    def give_verdicts(
        self, proposal_id: bytes, members: Iterable[int], verdict: Verdict = Verdict.APPROVAL
    ) -> None:
        for member in members:
            self.wait_until_known(proposal_id, [member])
            component = self.get_component(member)
            component.give_verdict(component.tallies[proposal_id], verdict)
        self.simulation.run_for(0.01)  # The API answers only after the commit.

    def wait_for_amendment(self, members: Iterable[int] | None = None) -> Amendment:
        """Wait until each of `members`, by default each live one, has an amendment. Return one."""
        members = list(self.simulation.list_live_members() if members is None else members)
        self.simulation.run_until(lambda: all(self.get_component(item).list_amendments() for item in members))
        return self.get_component(members[0]).list_amendments()[0]

    def install_amendment(
        self, amendment: Amendment, identity: Identity | None = None, restarts: bool = True
    ) -> None:
        """Move the live members to the next version. `identity` has the keys that `amendment` rotates in."""
        decision = decide_amendment(self.roster, self._map_identities(), amendment)
        self.simulation.roster = apply_decision(self.roster, decision)
        if identity is not None:
            self.simulation.identities[self.roster.get_index(identity.name)] = identity
        for member in self.simulation.list_live_members():
            if restarts:
                self._start_next_version(member)
            else:
                self.get_component(member).set_roster(self.roster)

    def _start_next_version(self, member: int) -> None:
        node = self.simulation.nodes[member]
        self.simulation.crash(member)
        node.disk = GENESIS_RECORDS | {
            key: value for key, value in node.disk.items() if key.startswith(LOCK_PREFIX)
        }
        node.start()

    def _map_identities(self) -> dict[str, Identity]:
        return {identity.name: identity for identity in self.simulation.identities}
