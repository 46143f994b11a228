"""A holder keeps a share that overtakes its session's admission. That gives light members no new effect."""

import pytest
from msgspec.structs import replace

from peermean.protocol.entry.frames import Share
from peermean.testing.light_network import LightSimulation


@pytest.mark.parametrize("is_light", [False, True])
def test_invalid_early_share_causes_an_observation_only_of_a_full_member(is_light):
    network = LightSimulation(12, 1, seed=1)
    holder, dealer = 0, network.light_members[0] if is_light else 1
    node, shares = network.nodes[holder], []
    handlers = node.engine.chain.pipeline.entry.channel._handlers
    handle_share = handlers[Share]
    handlers[Share] = lambda peer, frame: (shares.append(frame), handle_share(peer, frame))
    session_id = network.open_session("1", network.full_members)
    header = shares[0].header
    scope = replace(header.scope, session_ids=(bytes(32),))
    node.execute(
        node.host, lambda: handle_share(dealer, replace(shares[0], header=replace(header, scope=scope)))
    )
    network.run_for(1)
    assert node.engine.counters["light_protocol_violations" if is_light else "protocol_violations"] == 1
    assert len(node.engine.owner.get_status(session_id).observations) == (not is_light)
