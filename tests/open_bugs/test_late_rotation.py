"""Members that have installed a key rotation refuse its owner until it installs it too."""

from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import open_directory
from tests.open_bugs.support import MEMBER, parametrize_trigger


@parametrize_trigger("is_late", False, True, "journal/bugs/rotation-during-close.md")
def test_running_member_is_counted_during_its_rotation(tmp_path, is_late):
    with run_alliance(tmp_path, late_indexes=[MEMBER]) as alliance:
        owner = alliance.nodes[MEMBER]
        alliance.submit_costs(session_id := alliance.announce_session("van", grace_seconds=5))
        roster = alliance.assemble_amendment(updated=[open_directory(owner).rotate_key()])
        alliance.install_version(roster, alliance.early_nodes if is_late else alliance.nodes)
        assert owner.name in alliance.finish_session(session_id).counted
