"""Nodes that keep running through an amendment need no more neighbors for it than for a dealing."""

from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory


def test_new_version_counts_a_correction_with_a_quarter_absent(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance:
        member, roster = 5, open_directory(alliance.nodes[0]).load_latest_roster()
        absent_indexes = roster.neighbors[member][-3:]
        indexes = [index for index in range(12) if index not in absent_indexes]
        amendment = alliance.assemble_amendment("exposure_budget=61")
        kill_nodes([alliance.nodes[index] for index in absent_indexes])
        alliance.install_version(amendment, [alliance.nodes[index] for index in indexes])
        session_id = alliance.announce_session("van", indexes=indexes)
        alliance.submit_costs(session_id, indexes)
        alliance.submit_cost(session_id, member, base_cost=2100)
        result = alliance.finish_session(session_id)
        assert set(result.counted) == {alliance.nodes[index].name for index in indexes}
