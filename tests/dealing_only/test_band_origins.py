"""Seeds in which a concurrent result supplies a band."""

import pytest

from peermean.testing.dealing_fault_run import DealingFaultRun
from peermean.testing.fault_run import RunOptions

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize("seed", [4300413, 4300779])
def test_concurrent_result_supplies_the_band_after_a_low_turnout(seed):
    assert DealingFaultRun(seed, RunOptions(40, absent_share=0.25)).run().violations == []
