"""An alliance with wide witness groups works after all of its nodes have restarted beside absent ones."""

from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory


def test_open_and_new_sessions_finish_after_a_joint_start_without_three_neighbors_of_the_organizer(tmp_path):
    with run_alliance(tmp_path, node_count=16) as alliance:
        absent_indexes = open_directory(alliance.nodes[0]).load_latest_roster().neighbors[0][-3:]
        indexes = [index for index in range(16) if index not in absent_indexes]
        names = [alliance.nodes[index].name for index in indexes]
        open_id = alliance.announce_session("van")
        alliance.submit_costs(open_id)
        kill_nodes(alliance.nodes)
        alliance.cluster.start(names)

        alliance.submit_cost(open_id, 0, base_cost=2100)
        assert len(alliance.finish_session(open_id).counted) == 16
        new_id = alliance.announce_session("reefer", indexes=indexes)
        alliance.submit_costs(new_id, indexes, base_cost=3000)
        assert set(alliance.finish_session(new_id).counted) == set(names)
