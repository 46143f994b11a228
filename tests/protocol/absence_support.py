"""A simulation with a quarter of the members absent, so that the session needs the ring and guests."""

import random

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNT = 64
ROSTER = create_members(MEMBER_COUNT, 8, 0)[1]
ABSENT = frozenset(random.Random(1).sample(range(1, MEMBER_COUNT), MEMBER_COUNT // 4))
LIVE = sorted(set(range(MEMBER_COUNT)) - ABSENT)
ISOLATED = [member for member in LIVE if len(ABSENT.intersection(ROSTER.neighbors[member])) > 3]


class RetryContext(InstanceContext):
    is_retry = property(lambda _: True, lambda *_: None)


def create_retry_engine(instance_attributes=None, **contribution_classes):
    """Return an engine class whose first attempt is like a retry, which saves the tests the failed one."""
    contribution_class = type("CustomContribution", (Contribution,), contribution_classes)
    attributes = {"context_class": RetryContext, "contribution_class": contribution_class}
    instance_class = type("RetryInstance", (Instance,), attributes | (instance_attributes or {}))
    return type("RetryEngine", (Engine,), {"instance_class": instance_class})


def create_session(engine_classes=None, **fields):
    """Return an open session with every submission, some time after `ABSENT` have stopped."""
    engine_classes = dict.fromkeys(LIVE, create_retry_engine()) | (engine_classes or {})
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engine_classes)
    session = FreightSession(simulation, grace_seconds=0, **fields)
    for member in ABSENT:
        simulation.pause(member)
    simulation.run_for(20)
    return session
