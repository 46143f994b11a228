"""The alternative engines override internals of the default one, so a change there can break them."""

import pytest

from benchmarks.alternatives.engines import DirectVoteEngine
from peermean.protocol.core.frames import Relayed, decode_frame
from peermean.protocol.engine.engine import Engine
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 16


@pytest.mark.parametrize(
    ("engine_class", "is_relaying"),
    [(Engine, True), (DirectVoteEngine, False)],
)
def test_engine_gives_the_exact_result_without_the_part_that_it_omits(engine_class, is_relaying):
    simulation = Simulation(MEMBER_COUNT, 1, 8, dict.fromkeys(range(MEMBER_COUNT), engine_class))
    frames = []
    simulation.frame_listeners.append(lambda source, destination, data: frames.append(decode_frame(data)))
    session = FreightSession(simulation)
    session.close()
    assert len(session.wait_for_result(range(MEMBER_COUNT)).counted) == MEMBER_COUNT
    assert any(isinstance(frame, Relayed) for frame in frames) == is_relaying
