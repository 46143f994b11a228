"""A member builds a session's layout once, also if its submission precedes the admission."""

import json

from peermean.protocol.instance import session_part
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.simulator import Simulation


def test_admission_takes_over_the_layout_of_a_preview(monkeypatch):
    simulation, market = Simulation(member_count=12, seed=1), generate_market(12, 6, seed=1)
    specs, create_plan = [], session_part.create_plan
    monkeypatch.setattr(
        session_part, "create_plan", lambda *arguments: specs.append(arguments[1]) or create_plan(*arguments)
    )
    spec = decode_spec(json.dumps(market.get_spec_document("freight", "1", mode="protected")))
    node, previews = simulation.nodes[0], []

    def preview_limits(session_id):
        if not previews:
            assert node.engine.lifecycle.chain.sessions.find_session(bytes.fromhex(session_id)) is None
            previews.append(node.engine.owner.preview_limits(session_id, market.get_submission(0)))

    node.engine.owner.add_status_listener(preview_limits)
    session_id = simulation.announce(spec)
    simulation.submit_all(session_id, {member: market.get_submission(member) for member in range(12)})
    assert (len(previews), len(specs)) == (1, 12)
