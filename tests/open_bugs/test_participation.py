"""The participation report takes a missing signature for an absence."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec

from peermean.node.http.participation import build_participation_report
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import MEMBER_COUNT, create_simulation, parametrize_trigger


@parametrize_trigger("submitter_count", MEMBER_COUNT, 5, "a certificate has only a quorum's signatures")
def test_running_member_without_an_input_is_not_absent(submitter_count):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=range(submitter_count), dense=True)
    session.close()
    simulation.wait_until_final(session.id, [0])
    owner = simulation.nodes[0].engine.owner
    sessions = Mock(
        find_finished_rows=lambda limit: [Mock(id=bytes.fromhex(session.id), status="done", finished_at=0)],
        render_result=AsyncMock(return_value=msgspec.json.encode(simulation.get_result(0, session.id))),
        get_session=owner.get_status,
        get_outcome=owner.get_outcome,
        get_roster=lambda session_id: simulation.roster,
    )
    report = asyncio.run(build_participation_report(sessions, 1, {}, AsyncMock(return_value=True)))
    assert not [record.name for record in report.members if record.absent_count]
