"""Light colluders can learn the lanes of the only other light member. See journal/light-threshold.md."""

import numpy as np

from tests.open_bugs.support import parametrize_trigger
from tests.statistics.test_light_threshold import FULL_COUNT, create_spec, create_submissions, create_topic


@parametrize_trigger("colluder_count", 8, 9, "ten light inputs open the counts of full members")
def test_counts_hide_the_lanes_of_the_only_honest_light_member(colluder_count):
    submissions = create_submissions([(9, 0), (7, 0), (8, 0)], colluder_count + 1)
    submissions[FULL_COUNT].present[:3] = victim_lanes = [True, False, True]
    session = create_topic().run_session(create_spec("protected"), submissions)
    layout, total = session.plan.layout, session.totals.total
    light_counts = layout.read_counts(total) - layout.threshold.read_full_counts(total)
    assert not np.array_equal(light_counts[:3], victim_lanes)
