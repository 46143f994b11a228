from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from tests.protocol.chain_support import MEMBERS, create_simulation


def test_fetch_resumes_after_all_of_its_sources_were_down():
    simulation, member = create_simulation(), 5
    session, sources = FreightSession(simulation, dense=True), simulation.roster.neighbors[member][:2]

    def is_dropped(source, destination, data):
        dropped_types = ("ResultAnnouncement", "OutcomeReply" if source in sources else "Finished")
        return destination == member and describe_frame(data).type_name in dropped_types

    stop_dropping = simulation.drop_frames(is_dropped)
    session.close()
    simulation.run_for(3.0)
    for source in sources:
        simulation.crash(source)
    simulation.run_for(5.0)
    assert simulation.get_status(member, session.id) != "done"

    stop_dropping()
    for source in sources:
        simulation.restart(source)

    session.wait_for_result(MEMBERS, timeout_seconds=40)
