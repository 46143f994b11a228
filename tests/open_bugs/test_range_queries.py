"""Without an approval, an organizer's ranges still compare a cost with powers of two."""

from tests.node.test_turnout_limits import cluster, search_cost  # noqa: F401
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("cost", 1740, 700, "an unapproved limit applies once it is rounded to a power of two")
def test_input_does_not_show_between_which_powers_of_two_a_cost_lies(cluster, cost):  # noqa: F811
    first_lane, second_lane = "WX" if cost == 700 else "YZ"
    assert search_cost(cluster, first_lane, 1240) == search_cost(cluster, second_lane, cost)
