"""Open bugs in how long a session of release 0.4.0 waits for the members' upgrades."""

import pytest

from peermean.protocol.chain.migration_barrier import MAX_MIGRATION_SECONDS, MigrationReport
from peermean.protocol.core.frames import encode
from tests.open_bugs.support import parametrize_trigger
from tests.upgrade.test_version4_sessions import MEMBERS, SLOW_MEMBER, SUBMITTERS, Upgrade

pytestmark = pytest.mark.parametrize("release", ["version4-sessions"], indirect=True)


@parametrize_trigger(
    "start_seconds",
    120,
    MAX_MIGRATION_SECONDS + 60,
    "a closed session waits for 10 minutes, and only that disk has the input",
)
def test_stored_input_counts_if_its_member_upgrades_late(release, start_seconds):
    upgrade = Upgrade(release, absent_members=[SLOW_MEMBER])
    upgrade.simulation.run_for(start_seconds)
    upgrade.simulation.restart(SLOW_MEMBER)
    assert upgrade.wait_for_counted("closed") == SUBMITTERS["closed"]


@parametrize_trigger(
    "cheaters", [], MEMBERS[-1:], "a member can claim for 10 minutes that it is still migrating"
)
def test_one_cheater_does_not_delay_a_migrated_session(release, cheaters):
    upgrade = Upgrade(release)
    simulation, report = upgrade.simulation, MigrationReport({bytes.fromhex(upgrade.ids["exact"]): 0})
    for node in (simulation.nodes[cheater] for cheater in cheaters):
        node.engine.chain.barrier.distances.update(report.distances)
        node.engine.chain.barrier._compute_distance = lambda _: 0
        for neighbor in simulation.roster.neighbors[node.index]:
            node.host.send_frame(neighbor, encode(report))
    simulation.run_for(5)
    upgrade.close_sessions("exact")
    simulation.run_for(60)
    assert simulation.get_status(0, upgrade.ids["exact"]) == "done"
