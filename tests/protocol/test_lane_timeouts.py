"""When the holders of a lane mask wait for its issuer."""

import pytest

from peermean.protocol.phases.lane_opening.messages import HolderRole, IssuerNotice, StageMessage
from tests.protocol.lane_harness import create_network, drop_messages, use_small_stripes

pytestmark = pytest.mark.usefixtures(use_small_stripes.__name__)


def list_recovered_issuers(network):
    network.run_lane_opening()
    network.check_totals()
    return sorted({message.issuer for _, _, message in network.get_sent_messages(HolderRole)})


def test_issuer_that_waits_for_a_partner_on_a_slower_clock_is_not_replaced():
    network = create_network()
    silent_issuer, slow_issuer, _ = network.manifest.lane_mask_issuers
    drop_messages(network, StageMessage, silent_issuer)
    member = network.members[slow_issuer]
    call_after_ticks = member.call_after_ticks
    member.call_after_ticks = lambda tick_count, callback: call_after_ticks(2 * tick_count, callback)
    assert list_recovered_issuers(network) == [silent_issuer]


def test_issuer_that_sends_only_its_notice_is_replaced():
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    network.rewrite = lambda sender, peer, message: (
        message if sender != issuer or isinstance(message, IssuerNotice) else None
    )
    assert list_recovered_issuers(network) == [issuer]
