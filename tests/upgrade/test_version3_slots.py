"""A slot that 0.3.0 had begun ends with that release's result, or runs again in the current format."""

import msgspec
import pytest
from msgspec.structs import replace

from peermean.protocol.chain.queue import SessionQueue
from peermean.protocol.sessions.outcome import decode_outcome, render_result, verify_outcome
from peermean.statistics.versions import FORMAT_VERSION
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.upgrade.generate_version3_slots import MEMBER_COUNT, MEMBERS

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize("release", ["version3-slots"], indirect=True)
@pytest.mark.parametrize("stage", ["dealt", "locked", "decided"])
def test_interrupted_slot_ends_after_the_upgrade(release, stage):
    simulation, session_id = Simulation(MEMBER_COUNT, seed=2), (release / "session-id").read_text()
    for node, disk in zip(
        simulation.nodes, msgspec.msgpack.decode((release / stage).read_bytes()), strict=True
    ):
        simulation.crash(node.index)
        node.disk = disk
    for member in MEMBERS:
        simulation.restart(member)
    simulation.wait_until_final(session_id, MEMBERS)

    outcomes = [node.engine.owner.get_outcome(session_id) for node in simulation.nodes]
    (result,) = {render_result(simulation.roster, outcome) for outcome in outcomes}
    assert len(verify_outcome(simulation.roster, outcomes[0]).contributors) == MEMBER_COUNT
    if stage == "dealt":
        assert decode_outcome(outcomes[0]).format_version == FORMAT_VERSION
    else:
        assert result == (release / "result.json").read_bytes()
    session = FreightSession(simulation, dense=True)
    session.close()
    assert len(session.wait_for_result(MEMBERS).counted) == MEMBER_COUNT


@pytest.mark.parametrize("format_version", [3, 4])
def test_proposer_cannot_choose_an_earlier_format(monkeypatch, format_version):
    choose_composition, legacy_compositions = SessionQueue.choose_composition, []

    def choose_legacy_composition(queue, eligibility):
        composition = choose_composition(queue, eligibility)
        if composition is None or eligibility.slot_number > 0:
            return composition
        legacy_compositions.append(replace(composition, format_version=format_version))
        return legacy_compositions[-1]

    monkeypatch.setattr(SessionQueue, "choose_composition", choose_legacy_composition)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    session.close()
    session.wait_for_result(MEMBERS)
    assert legacy_compositions
    assert (
        decode_outcome(simulation.nodes[0].engine.owner.get_outcome(session.id)).format_version
        == FORMAT_VERSION
    )
