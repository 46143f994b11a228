"""Seeded histories of outages with restores, lost disks, and starts from seconds to hours apart.

At most F members lose a disk in one outage, but the losses add up over a history. The first outage is the
installation of the roster version, so its late members have never run.
"""

import random
from functools import partial

import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.testing.engine_adapter import DecisionRecorder
from peermean.testing.fault_schedule import draw_log_uniform
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

OUTAGE_COUNT = 4
MAX_DELAY_SECONDS = 7200
MAX_CLOSED_SECONDS = 300
"""How long a closed session waits for the late members. The simulation of a waiting session is slow."""


class OutageRun:
    def __init__(self, seed):
        self.generator = random.Random(f"staggered starts {seed}")
        self.members = range(self.generator.choice((9, 10, 12)))
        simulation = self.simulation = Simulation(len(self.members), seed)
        self.history = History(simulation.roster, {})
        simulation.frame_listeners.append(FrameRecorder(self.history).handle_frame)
        simulation.engine_listeners.append(DecisionRecorder(self.history).inspect_engine)
        self.backups = [[{}, dict(node.disk)] for node in simulation.nodes]
        self.reported_members = set()

    def start_member(self, member):
        self.simulation.restart(member)
        owner = self.simulation.nodes[member].engine.owner
        owner.add_loss_listener(lambda _: self.reported_members.add(member))

    def open_session(self, number):
        session = FreightSession(self.simulation, number, dense=True)
        self.simulation.run_for(1)
        return session

    def run_outage(self, number):
        simulation, generator = self.simulation, self.generator
        session = self.open_session(number) if number else None
        is_closed = session is not None and generator.random() < 0.4
        if is_closed:  # The outage interrupts the dealing or the votes.
            session.close()
            simulation.run_for(generator.uniform(0.02, 0.3))
        for member in self.members:
            simulation.crash(member)
        others = generator.sample(self.members[1:], 2 * FAULT_BOUND)
        damaged_members = others[: generator.randint(1, FAULT_BOUND)]
        late_members = others[FAULT_BOUND:]
        for member in damaged_members:
            simulation.nodes[member].disk = dict(generator.choice(self.backups[member]))
        self.reported_members.clear()
        max_delay_seconds = MAX_CLOSED_SECONDS if is_closed else MAX_DELAY_SECONDS
        last_seconds = 5 + draw_log_uniform(generator, 20, max_delay_seconds)
        for member in self.members:
            is_late = member in late_members
            delay_seconds = last_seconds * generator.uniform(0.8, 1) if is_late else generator.uniform(0, 5)
            simulation.call_later(delay_seconds, partial(self.start_member, member))
        closed_seconds = generator.uniform(0, min(last_seconds - 5, MAX_CLOSED_SECONDS))
        simulation.run_for(last_seconds - closed_seconds)
        if session is not None:
            session.close()
        simulation.run_for(closed_seconds)
        if session is not None:
            simulation.wait_until_final(session.id, self.members, timeout_seconds=300)
        simulation.run_for(10)
        assert self.reported_members <= set(damaged_members)
        session = self.open_session(OUTAGE_COUNT + number)
        session.close()
        assert session.list_counted(session.wait_for_result(self.members)) == list(self.members)
        for node in simulation.nodes:
            self.backups[node.index].append(dict(node.disk))


@pytest.mark.parametrize("seed", range(12))
def test_every_session_ends_and_no_intact_member_reports_a_loss_or_votes_twice(seed):
    run = OutageRun(seed)
    for number in range(OUTAGE_COUNT):
        run.run_outage(number)
    assert find_violations(run.history) == []
