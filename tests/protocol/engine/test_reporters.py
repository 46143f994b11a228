"""The summation's own tests supply the reporters. Here the snapshot certificates do."""

from peermean.protocol.summation.component import SummationComponent
from peermean.testing.checked_network import CheckedNetwork


def test_groups_that_are_absent_at_the_close_cost_the_summation_no_timeout(monkeypatch):
    network, start_sessions = CheckedNetwork(40, seed=1), SummationComponent.start_sessions
    session_id, reporter_sets = network.open_session(range(8)), set()
    groups = network.roster.shard_assignment.shards[1].groups
    absent_members = {member for group in groups[:2] for member in group[:3]} - {0}

    def record_reporters(self, slot_number, sessions):
        reporter_sets.update(session.reporters for session in sessions if session)
        start_sessions(self, slot_number, sessions)

    monkeypatch.setattr(SummationComponent, "start_sessions", record_reporters)
    for member in absent_members:
        network.simulation.crash(member)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(range(8))
    [reporters] = reporter_sets
    assert reporters.isdisjoint(absent_members)
    assert len(reporters) > len(network.members) // 2
    live_engines = map(network.get_engine, network.simulation.list_live_members())
    assert not any(engine.counters["summation_failed_groups"] for engine in live_engines)
