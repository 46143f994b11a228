"""When the coordinator of a first attempt prefers a retry to its manifest."""

from types import SimpleNamespace

import numpy as np
import pytest

from peermean.protocol.manifest.planning import should_retry_attempt

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize(
    ("member_count", "entry_count", "pruned_count", "expected"),
    [(1000, 905, 35, True), (1000, 905, 10, False), (1000, 880, 10, True), (40, 38, 2, False)],
)
def test_many_pruned_entries_cause_a_retry_with_few_absences(
    member_count, entry_count, pruned_count, expected
):
    manifest = SimpleNamespace(
        roster=SimpleNamespace(member_count=member_count),
        is_retry=False,
        entry_count=entry_count,
        pruned_mask=np.arange(member_count) < pruned_count,
    )
    assert should_retry_attempt(manifest, isolated_count=0) == expected
