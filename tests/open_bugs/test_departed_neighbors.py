"""A member with an empty disk gets its result from the neighbors of that roster version that remain."""

from tests.faults.test_departed_neighbors import collect_answers_after_departures
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("remaining_count", 3, 2, "an empty disk needs 3 neighbors, and awaits suspended ones")
def test_member_with_an_empty_disk_gets_its_result_after_suspensions(remaining_count):
    assert collect_answers_after_departures("suspended", remaining_count, is_disk_lost=True) == {
        ("done", None)
    }
