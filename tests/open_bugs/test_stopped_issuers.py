"""An owner that receives its issuer's shares cannot tell a stopped issuer from a slow upload."""

import pytest

from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER
from tests.protocol.entry.test_stopped_issuers import (
    RECEIPT_SECONDS,
    measure_acknowledgement_with_stopped_issuer,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout allows for five uploads")
def test_stopped_issuer_in_a_small_alliance_costs_little_more_than_the_owners_sharing():
    network = EntryNetwork(9, lane_count=2000)
    assert measure_acknowledgement_with_stopped_issuer(network, OWNER) < 3 * RECEIPT_SECONDS
