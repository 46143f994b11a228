"""A rolling window that ends with the period passes for all of the period's loads."""

from tests.node.test_standing_replacements import WEEK, FollowingNode
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger(
    "later_loads", [(11, 900)], [], "only a row after the period shows that a file is a window"
)
def test_window_of_the_last_days_does_not_count_as_the_period_without_an_alert(
    tmp_path, monkeypatch, later_loads
):
    node = FollowingNode(tmp_path / "costs.csv", monkeypatch)
    node.now_seconds += 8 * 86_400
    assert not any(node.export_loads(WEEK[-3:] + later_loads)) or node.has_alert()
