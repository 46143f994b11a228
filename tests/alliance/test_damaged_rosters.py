"""A damaged or missing roster file never makes an earlier version the newest again."""

import signal

import pytest

from peermean.errors import ConflictError
from peermean.membership.roster_directory import get_roster_path
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import wait_for_version
from tests.node.support import wait_until
from tests.node.test_recovery import stop_node


@pytest.mark.parametrize(("version", "is_deleted"), [(3, False), (3, True), (2, False)])
def test_node_keeps_its_newest_version(tmp_path, version, is_deleted):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client = alliance.nodes[5], alliance.clients[5]
        earlier_id = alliance.announce_session("van")
        for budget in (61, 59):
            alliance.install_version(alliance.assemble_amendment(f"exposure_budget={budget}"))
        stop_node(node, signal.SIGTERM)
        path = get_roster_path(tmp_path / "late-rosters", version)
        intact_path = path.rename(tmp_path / "intact")
        if not is_deleted:
            path.write_bytes(intact_path.read_bytes()[:100])
        alliance.start_nodes()
        wait_until(lambda: client.get_node().ready)
        assert client.get_node().rosters[-1].version == 3
        assert any(path.name in warning for warning in client.get_node().warnings)
        alliance.submit_cost(alliance.announce_session("reefer"), 5)

        intact_path.replace(path)
        wait_until(lambda: client.get_node().warnings == [])
        wait_for_version([node], 3)
        wait_until(lambda: any(item.id == earlier_id for item in client.list_sessions()))
        with pytest.raises(ConflictError, match="stricter exposure_budget"):
            alliance.submit_cost(earlier_id, 5)
