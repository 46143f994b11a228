"""The assembly of the engine that shares each input at its submission."""

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.host import Host
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.engine.base import BaseEngine
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sharded.chain import ShardedChain
from peermean.protocol.sharded.chain_link import ChainLink
from peermean.protocol.sharded.counted_versions import CountedVersionQuery
from peermean.protocol.sharded.light_service import LightService
from peermean.protocol.sharded.observations import ObservationRecorder
from peermean.protocol.sharded.owner_api import ShardedOwnerApi
from peermean.protocol.sharded.values import SlotValue


class ShardedLifecycle(SessionLifecycle):
    chain_class = ShardedChain
    chain: ShardedChain

    def _create_chain(self) -> ShardedChain:
        return self.chain_class(
            self._services,
            self.registry,
            self.submissions,
            self.histories,
            self.outcomes,
            self._deadlines,
            self.router,
            self._finish_part,
        )

    def _settle_input(self, record: SessionRecord) -> None:
        self.chain.inputs.finish_session(record)


class ShardedEngine(BaseEngine):
    lifecycle_class = ShardedLifecycle
    owner_class = ShardedOwnerApi

    chain: ShardedChain

    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        super().__init__(roster, identity, host, lineage)
        self.link = ChainLink(self.chain, self.lifecycle, self.owner)
        self.chain.decision_listeners.append(self._confirm_disk)
        self.chain.others.list_amendments = self.proposals.list_amendments
        self.proposals.amendment_listeners.append(self.chain.queue_update)
        self.add_components(self.chain.others.exchange, self.chain.others.renewals, self.link)
        self.add_components(*self.chain.pipeline.components, self.chain.pool, self.chain.inputs)
        self.add_components(counted_versions := self.chain.inputs.counted_versions)
        self.add_request_handlers({CountedVersionQuery: counted_versions.handle_query})
        self.chain.pipeline.snapshots.summand_listeners.append(self.chain.inputs.retain_counted_versions)
        self.add_components(ObservationRecorder(self.services, self.lifecycle.registry, self.chain.sessions))
        self.add_components(LightService(self.chain))
        self.add_components(self.chain.barrier, self.chain.admission_requests, self.chain.pending_requests)
        self.owner.input_listeners += self.chain.request_admissions, self.chain.pending_requests.send_report

    def _confirm_disk(self, number: int, decision: Decision, value: SlotValue) -> None:
        """A disk that has voted for a slot before the seal replaces none that has run the next chain."""
        services = self.services
        is_superseded = value.succession.seal or services.lineage.find_next_chain_version(
            services.roster.version
        )
        signers = decode_bitmap(decision.certificate.signers, services.roster.member_count)
        if signers[services.own_index] and not is_superseded:
            services.vote_witnesses.handle_certified_vote(number)

    def _create_sessions(self) -> tuple[ShardedLifecycle, ShardedOwnerApi]:
        lifecycle = self.lifecycle_class(self.services)
        return lifecycle, self.owner_class(self.services, lifecycle)
