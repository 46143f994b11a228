"""A file copy that starts after a session's refusal cannot learn of an unwitnessed withdrawal."""

from tests.node.test_standing_after_copy import has_input_after_restore
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("absent_count", 0, 3, "no neighbor records a request until 6 of them have answered")
def test_standing_rule_omits_a_period_that_was_withdrawn_after_the_copy(tmp_path, absent_count):
    assert not has_input_after_restore(tmp_path, absent_count, is_restored_after_refusal=True)
