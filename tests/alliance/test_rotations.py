"""A member that learns of its own key rotation after its neighbors, which then refuse its previous key."""

import pytest

from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory, wait_for_version

MEMBER = 5


@pytest.mark.parametrize("is_off", [False, True])
def test_member_gets_its_own_rotation_from_its_neighbors(tmp_path, is_off):
    with run_alliance(tmp_path, late_indexes=[MEMBER]) as alliance:
        owner = alliance.nodes[MEMBER]
        alliance.submit_costs(session_id := alliance.announce_session("van", grace_seconds=5))
        roster = alliance.assemble_amendment(updated=[open_directory(owner).rotate_key()])
        kill_nodes([owner] if is_off else [])
        alliance.install_version(roster, alliance.early_nodes)
        assert owner.name in alliance.finish_session(session_id).counted
        alliance.start_nodes()
        wait_for_version([owner], roster.version)
        assert open_directory(owner).identity.signing_key == roster.members[MEMBER].signing_key
        alliance.submit_cost(alliance.announce_session("reefer"), MEMBER)
