"""Networks that are ready for the lane opening."""

import pytest

from peermean.protocol.phases.lane_opening import issuer, stage
from tests.protocol.contribution_harness import Network


@pytest.fixture
def use_small_stripes(monkeypatch):
    """Make a dozen lanes take the path of a large batch."""
    monkeypatch.setattr(issuer, "MIN_JOINT_LENGTH", 1)
    monkeypatch.setattr(stage, "MIN_STRIPE_LENGTH", 4)


def create_network(network=None, **options):
    network = network or Network(**options)
    network.run_contribution()
    network.finalize_manifest()
    network.run_opening()
    network.sent_messages.clear()
    return network


def drop_messages(network, message_types, *members):
    network.rewrite = lambda sender, peer, message: (
        None if sender in members and isinstance(message, message_types) else message
    )


def get_holding(network, member, dealer):
    digest = network.manifest.get_dealing_digests(dealer)[0]
    return network.members[member].contribution.records.load_holding(dealer, digest)


def hide_holding(network, member, dealer):
    """Return the records of `member`, which lack `dealer` until their `load_holding` is deleted."""
    records = network.members[member].contribution.records
    load_holding = records.load_holding
    records.load_holding = lambda other, digest: None if other == dealer else load_holding(other, digest)
    return records


def get_lane_seeds(network, dealer):
    holding = get_holding(network, dealer, dealer)
    return holding.get_seeds(holding.dealing.lane_item)
