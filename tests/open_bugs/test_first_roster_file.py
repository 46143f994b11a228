"""Nothing verifies the first roster file of a member that joined later, until its neighbors have answered."""

import asyncio

from msgspec.structs import replace

from peermean.membership.roster import Roster, save_roster
from peermean.membership.roster_directory import get_roster_path
from peermean.node.runtime.roster_copies import RosterCopyStore
from peermean.node.runtime.roster_watcher import RosterWatcher
from tests.alliance.support import StaggeredAlliance
from tests.alliance.test_live_changes import open_directory
from tests.node.test_archive import open_store
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("is_signer_rotated", False, True, "journal/bugs/altered-first-roster.md")
def test_changed_digit_in_the_first_file_does_not_replace_the_roster(tmp_path, is_signer_rotated):
    async def load_roster_id(file_roster):
        save_roster(file_roster, get_roster_path(tmp_path, 2))
        watcher = RosterWatcher(tmp_path)
        watcher.refresh()
        async with open_store(tmp_path / "state") as store:
            RosterCopyStore(store).synchronize_watcher(watcher)
        return watcher.rosters[-1].roster_id

    alliance = StaggeredAlliance(tmp_path / "cluster", 9, (), ())
    signer = alliance.nodes[open_directory(alliance.nodes[0]).load_latest_roster().neighbors[0][0]]
    requests = [open_directory(signer).rotate_key()] if is_signer_rotated else []
    roster = alliance.assemble_amendment("exposure_budget=61", updated=requests)
    draft = replace(roster.draft, policy=replace(roster.policy, minimum_inputs=7))
    expected = asyncio.run(load_roster_id(roster))
    assert asyncio.run(load_roster_id(Roster(replace(roster.document, draft=draft)))) == expected
