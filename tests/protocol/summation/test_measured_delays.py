"""Cheaters cannot stall a summation through the delays from which its timeouts follow."""

import pytest

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.protocol.summation.frames import Key, Kind, SummationPayloads, SummationUpdate, ValueDigest
from peermean.testing.summation_network import SummationNetwork
from tests.protocol.summation.cheaters import WithholdingReplica, select_cheaters


class DelayInflater(WithholdingReplica):
    """Announces payloads before the manifest, and then sends every member empty frames in each round."""

    def handle_round(self):
        super().handle_round()
        peers, slot_number = range(self.services.roster.member_count), self._exchange.slot_number
        digest = ValueDigest(bytes(DIGEST_SIZE), Key(Kind.TOTALS), bytes(DIGEST_SIZE))
        self.services.multicast_frame(peers, SummationUpdate(slot_number, False, [], [digest], 1000))
        self.services.multicast_frame(peers, SummationPayloads(slot_number, []))


@pytest.mark.parametrize("seed", range(1, 4))
def test_unrequested_payload_frames_do_not_lengthen_the_timeouts(seed):
    network = SummationNetwork(48, seed, session_count=2, lane_count=2000)
    network.install_cheaters(dict.fromkeys(select_cheaters(network), DelayInflater))
    network.simulation.run_for(3)
    network.start_members()
    network.check_totals(timeout_seconds=1)


def test_sources_that_were_slow_for_an_hour_lengthen_the_timeouts_only_up_to_a_limit():
    network = SummationNetwork(48, seed=1, session_count=2, lane_count=2000)
    cheaters = select_cheaters(network)
    network.install_cheaters(dict.fromkeys(cheaters, WithholdingReplica))
    for member in range(48):
        for cheater in cheaters:
            network.get_engine(member).summation._exchange.peers[cheater].payload_seconds = 3600.0
    network.start_members()
    network.check_totals(timeout_seconds=5)


def test_overtaken_payloads_do_not_make_their_sender_look_late():
    exchange = SummationNetwork(9).get_engine(0).summation._exchange
    exchange.record_update(1, SummationUpdate(9, False, [], [], 0), is_early=False)
    exchange.record_payloads(1, SummationPayloads(8, []))
    assert exchange.peers[1].slot_number == 9
