"""A session ends soon if a submitter that an earlier attempt has seen never returns."""

import pytest

from peermean.testing.dealing_fault_run import DealingFaultRun as FaultRun

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize("seed", [4207858, 4218383])
def test_session_without_a_departed_submitter_ends_within_the_progress_timeout(seed):
    assert FaultRun(seed).run().violations == []
