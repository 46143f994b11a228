"""The recorded session that the privacy tests share."""

import pytest

from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.messages import BackupRequest
from peermean.protocol.phases.lane_opening.messages import TableRequest
from peermean.protocol.phases.opening.messages import ShareRequest, ValueShares
from peermean.protocol.phases.opening.phase import Opening
from peermean.testing.placement import place_cheaters
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members
from tests.privacy.recording import Recording, call_on_first_message

MEMBER_COUNT = 64
LANE_COUNT = 8


class RequestingOpening(Opening):
    """Asks every holder for all it has of every neighbor, which an honest member does only in a recovery."""

    def start(self, manifest, graph):
        super().start(manifest, graph)
        context = self.context
        for vertex in context.neighbors:
            for peer in {vertex, *context.roster.neighbors[vertex]} - {context.own_index}:
                context.send(peer, ShareRequest(vertex, needs_difference=True))
                if peer != vertex:
                    context.send(peer, BackupRequest(vertex))


class RequestingInstance(Instance):
    opening_class = RequestingOpening


class RequestingEngine(Engine):
    instance_class = RequestingInstance


@pytest.fixture(scope="session")
def recording():
    """A session with a maximal coalition, in which every way to open a share is used.

    `excluded_member` deals, has its masks used and proves its input, but gets no entry. Another member is cut
    off when it opens its value, and a lane-mask issuer when it opens its groups, so their holders take over.
    """
    neighbors = create_members(MEMBER_COUNT, 8, 0)[1].neighbors
    coalition = set(place_cheaters(neighbors, None, seed=1))
    excluded_member, silent_member = [
        member
        for member in range(1, MEMBER_COUNT)
        if member not in coalition and len(coalition.intersection(neighbors[member])) == 2
    ][:2]
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=dict.fromkeys(coalition, RequestingEngine))
    session = FreightSession(simulation, lane_count=LANE_COUNT, market_seed=0)  # One lane has 4 carriers.
    recording = Recording(session)
    recording.coalition, recording.excluded_member = coalition, excluded_member

    def block_member(member):
        simulation.partition([member], range(MEMBER_COUNT), one_way=True)

    call_on_first_message(simulation, EntryRequest, block_member, sender=excluded_member)
    call_on_first_message(simulation, ValueShares, block_member, sender=silent_member)
    call_on_first_message(simulation, TableRequest, block_member, condition=lambda request: request.stage > 0)
    session.close()
    simulation.wait_until_final(session.id, coalition)
    simulation.heal()
    recording.result = session.wait_for_result(range(MEMBER_COUNT))
    assert list(recording.result.excluded) == [simulation.roster.members[excluded_member].name]
    assert recording.manifest.dealer_mask[excluded_member]
    return recording
