"""The engines of one member: one for each chain whose first roster version lists it."""

from abc import ABC, abstractmethod
from functools import partial

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.host import Host
from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.writer_engine import WriterEngine
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.lineage.roster_exchange import RosterExchange
from peermean.protocol.lineage.succession import starts_chain
from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS

STARTED_KEY = "node/started"
"""Present in the namespace of each version that has run on this disk. Releases up to 0.3.0 left it empty."""


class EngineSet(ABC):
    """A node and the simulator each subclass it. They call `lineage.set_rosters`, then `start_engines`."""

    def __init__(self, identity: Identity, engine_class: type[Engine]) -> None:
        self.lineage = Lineage(identity, self._store_roster)
        self.lineage.starts_engines = True
        self.roster_exchange = RosterExchange(identity.name, self.lineage, self._send_roster_frame)
        self.engines: list[Engine] = []
        """Oldest first."""
        self.polled_engines: list[Engine] = []
        """Those that may have a job. The environment polls them after each event, so retired ones leave."""
        self.latest_roster: Roster | None = None
        """The newest version that `start_engines` has seen."""
        self._identity = identity
        self._engine_class = engine_class

    @abstractmethod
    def _store_roster(self, roster: Roster) -> None:
        """Make the verified `roster` durable, and call `start_engines` in a later job."""

    @abstractmethod
    def _send_roster_frame(self, name: str, frame: bytes) -> None: ...

    @abstractmethod
    def _create_host(self, roster: Roster) -> Host: ...

    @abstractmethod
    def _run_engine(self, engine: Engine, is_first_run: bool) -> None:
        """Route frames and jobs to `engine`, and start it. A first run has begun with genesis records."""

    @property
    def current_engine(self) -> Engine | None:
        """The engine of the newest chain, unless that omits this member."""
        if not self.engines or self.latest_roster is None:
            return None
        next_version = self.lineage.find_next_chain_version(self.engines[-1].services.roster.version)
        return self.engines[-1] if next_version is None or next_version > self.latest_roster.version else None

    @property
    def holds_announcements(self) -> bool:
        """Whether an organizer should wait for the next version, so that no seal overtakes its session."""
        engine = self.current_engine
        chain = self.lineage.chains.get(engine.services.roster.version) if engine else None
        return chain is not None and chain.is_about_to_seal

    @property
    def has_skipped_version(self) -> bool:
        """Whether an earlier version was missing when the engines started. Only a restart runs it."""
        latest_version = self.latest_roster.version if self.latest_roster else 0
        running_versions = {engine.services.roster.version for engine in self.engines}
        return any(
            version < latest_version and version not in running_versions and self._find_identity(roster)
            for version, roster in self.lineage.rosters.items()
        )

    def find_rejected_roster(self) -> Roster | None:
        """Return an installed file in place of which its predecessor's chain has decided another version.

        The environment discards it with its successors, and restarts. One that has run a session stays.
        """
        for engine in reversed(self.engines):
            version = self.lineage.find_next_chain_version(engine.services.roster.version)
            if version is not None:
                roster, seal = self.lineage.rosters[version], engine.chain.succession.seal
                if roster.document.decision:
                    return None
                last_version = _get_last_version(engine)
                is_sealed_by_other = seal is not None and seal.roster_id != roster.roster_id
                if last_version >= version or (last_version + 1 == version and is_sealed_by_other):
                    return roster
            if engine.chain.next_slot_number or engine.lifecycle.registry.announcement_counts:
                return None
        return None

    def _find_identity(self, roster: Roster) -> Identity | None:
        """Return the current or retired keys with which this member runs the chain that `roster` starts."""
        index = roster.find_index(self._identity.name)
        if index is None or not starts_chain(roster):
            return None
        if identity := self._identity.find_identity(roster.members[index].signing_key):
            return identity
        has_later_key = self._identity.signing_key in self.lineage.list_later_keys(roster, index).values()
        return self._identity if has_later_key else None

    def start_engines(self, is_new_member: bool) -> None:
        """Start the chains of the versions after `latest_roster`. A new member has used none of them."""
        resumed_engines = []
        for roster in list(
            self.lineage.iterate_later_rosters(self.latest_roster.version if self.latest_roster else 0)
        ):
            self.latest_roster = roster
            for engine in self.engines[-1:]:
                self._follow_newest_version(engine)
            if (identity := self._find_identity(roster)) is not None:
                has_started = self._start_engine(roster, identity, is_new_member)
                resumed_engines += self.engines[-1:] * has_started
        # A replaced key has no witnesses. Those of the disk's newest chain have recorded its requests.
        for engine in filter(lambda item: isinstance(item, WriterEngine), resumed_engines[:-1]):
            engine.lifecycle.repair.follow_disk_check(resumed_engines[-1].services.rollback_detector)
        self.prune_polled_engines()
        for engine in self.engines:  # A rejected file has left a summary that ends before its chain does.
            for version in range(engine.services.roster.version, _get_last_version(engine)):
                self.lineage.summaries.delete_summary(engine.services.host, version)

    def prune_polled_engines(self) -> None:
        self.polled_engines[:] = [
            item for item in self.polled_engines if item.has_jobs() or not item.is_retired
        ]

    def _poll_engine(self, engine: Engine) -> None:
        if engine not in self.polled_engines:
            self.polled_engines.append(engine)

    def _follow_newest_version(self, engine: Engine) -> None:
        if self.lineage.find_next_chain_version(engine.services.roster.version) is not None:
            engine.owner.accepts_announcements = False
            engine.proposals.stop()
            # The next chain's engine sees only written histories.
            write_histories = engine.lifecycle.histories.write_deferred_histories
            engine.services.host.job_guard.run_job(write_histories, expected_errors=())
        elif engine.proposals.roster.version < self.lineage.latest.version:
            engine.proposals.set_roster(self.lineage.latest)

    def _start_engine(self, roster: Roster, identity: Identity, is_new_member: bool) -> bool:
        """Return whether the version has run on this disk before."""
        host, previous = self._create_host(roster), self.engines[-1] if self.engines else None
        is_current = previous is not None and not (
            previous.services.rollback_detector.may_hide_successor
            or previous.chain.has_skipped_version(roster)
        )
        is_writer = roster.members[roster.get_index(identity.name)].signing_key != identity.signing_key
        has_started = host.read(STARTED_KEY) is not None
        is_first_run = (is_new_member or is_current) and not (is_writer or has_started)
        host.write(STARTED_KEY, b"1")
        if is_first_run:
            for key, value in GENESIS_RECORDS.items():
                host.write(key, value)
        if previous is not None and not has_started:
            previous.services.rollback_detector.record_successor_start()
        engine = (WriterEngine if is_writer else self._engine_class)(roster, identity, host, self.lineage)
        if previous is not None:
            engine.lifecycle.outcomes.previous_store = previous.lifecycle.outcomes
            engine.owner.chain_owners = previous.owner.chain_owners
            engine.owner.chain_owners.append(engine.owner)
            next_version = self.lineage.find_next_chain_version(previous.services.roster.version)
            if is_first_run and next_version == roster.version:
                previous.services.vote_witnesses.hand_over(engine.services.vote_witnesses)
        self.engines.append(engine)
        self.polled_engines.append(engine)
        engine.services.job_queue.on_first_job = partial(self._poll_engine, engine)
        self._follow_newest_version(engine)
        self._run_engine(engine, is_first_run)
        return has_started


def _get_last_version(engine: Engine) -> int:
    """Return the newest version that has started or continued the chain of `engine`."""
    return engine.services.roster.version + engine.chain.succession.continued_count
