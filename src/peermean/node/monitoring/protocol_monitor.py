"""Reports this node's protocol versions to its peers, and derives from theirs whether it is outdated."""

import asyncio

from peermean.membership.protocol_reports import ProtocolReport, UpgradeNotice, find_upgrade_notice
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.membership.roster import FAULT_BOUND
from peermean.node.monitoring.clock_monitor import ClockMonitor
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.proposals.frames import Verdict

STALE_POLL_INTERVAL_SECONDS = 3.0


class ProtocolMonitor:
    """The reports arrive with the answers to the polls of `clock`."""

    def __init__(self, engines: EngineGroup, clock: ClockMonitor) -> None:
        self._engines = engines
        self._clock = clock
        engines.transport.create_protocol_report = self._create_report

    @property
    def is_excluded(self) -> bool:
        return (notice := self.find_notice()) is not None and notice.is_excluded

    @property
    def has_incompatible_neighbors(self) -> bool:
        """Whether more neighbors than can cheat run release 0.5.0 or older, which cannot even connect."""
        names = self._engines.transport.list_incompatible_members()
        return len(set(names).intersection(self._clock.list_neighbor_names())) > FAULT_BOUND

    def find_notice(self) -> UpgradeNotice | None:
        reports = self._clock.protocol_reports
        return find_upgrade_notice(
            [reports[name] for name in self._clock.list_neighbor_names() if name in reports]
        )

    async def run(self) -> None:
        """Until cancelled, poll more often while a roster version is missing: it may be an activation."""
        while True:
            await asyncio.sleep(STALE_POLL_INTERVAL_SECONDS)
            if self._engines.is_loaded and self._engines.roster_exchange.is_stale and not self.is_excluded:
                await asyncio.gather(*map(self._clock.request_status, self._clock.list_neighbor_names()))

    def _create_report(self) -> ProtocolReport:
        if (current := self._engines.current) is None or not self._engines.installed_rosters:
            return ProtocolReport(NEWEST_PROTOCOL_VERSION)
        proposed_versions = (
            tally.proposal.protocol_version or 0
            for tally in current.engine.proposals.tallies.values()
            if not (
                tally.is_withdrawn or tally.roster.organizers.isdisjoint(tally.opinions[Verdict.APPROVAL])
            )
        )
        active_version = self._engines.installed_rosters[-1].protocol.version
        return ProtocolReport(NEWEST_PROTOCOL_VERSION, active_version, max(proposed_versions, default=0))
