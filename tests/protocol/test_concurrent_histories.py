"""Members agree on the summaries of all latest histories, and keep few of them in memory."""

import weakref
from functools import partial

import pytest
from msgspec.structs import replace

from peermean.protocol.sessions.history import HistoryRank, merge_records
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import Objective, SessionSpec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.test_statistics import RANGE, create_inputs
from tests.protocol.chain_support import MEMBERS, get_slot_leader

MAX_DEFERRED_HISTORIES = 256


def run_together(simulation, *catalogs):
    """Run a price session for each string of lane names, and return the verified outcomes."""
    fields = {
        "closes_at": simulation.nodes[0].host.get_unix_seconds() + 20,
        "objective": Objective("quadratic"),
    }
    session_ids = []
    for names in catalogs:
        lanes = [LaneSpec(name, *RANGE) for name in names]
        session_ids.append(simulation.announce(SessionSpec("topic", names, lanes, **fields)))
        for member, submission in enumerate(create_inputs(len(names))):
            simulation.submit(member, session_ids[-1], submission)
    for session_id in session_ids:
        simulation.wait_until_final(session_id, MEMBERS)
    owner = simulation.nodes[0].engine.owner
    return [verify_outcome(simulation.roster, owner.get_outcome(item)) for item in session_ids]


@pytest.mark.parametrize("state", ["deferred", "stored", "lost"])
def test_sessions_of_one_topic_that_close_together_all_leave_history(state):
    simulation = Simulation(len(MEMBERS), seed=1)
    roster, earlier = simulation.roster, run_together(simulation, "AB", "CD", "DE")
    simulation.run_for(0 if state == "deferred" else 5)
    if state == "lost":
        simulation.nodes[(get_slot_leader(simulation, 1) + 1) % len(MEMBERS)].host.delete_prefix(
            "lock/history/"
        )
    (merged,) = run_together(simulation, "ABCDE")
    layout = merged.outcome.create_part(roster).layout
    assert layout.bands.has_band.all()
    assert layout.previous_prices == pytest.approx([185_500] * 5, rel=0.1)
    assert len(merged.contributors) == len(MEMBERS)
    records = {item.session_id: item.summarize_history(roster) for item in earlier}
    assert (
        merge_records([records[item] for item in merged.history_ids], merged.outcome.format_version)
        == merged.outcome.progress.history
    )
    assert run_together(simulation, "AE")[0].history_ids == (merged.session_id,)


def create_history(submitters):
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, submitters=submitters, dense=True, market_seed=1, mode="protected")
    session.close()
    simulation.wait_until_final(session.id, MEMBERS)
    simulation.run_for(5)
    histories = simulation.nodes[0].engine.lifecycle.histories
    return simulation, histories.read_history("freight", bytes.fromhex(session.id))


@pytest.mark.parametrize("proposer_offsets", [[1], [0], [0, 1, 2, 3, 4, 5]])
def test_members_that_derived_another_summary_are_counted_and_not_accused(proposer_offsets):
    """The difference is injected. No platform or release is known to derive another summary."""
    simulation, record = create_history(MEMBERS)
    record = replace(record, summary=create_history(MEMBERS[:6])[1].summary)
    for offset in proposer_offsets:
        node = simulation.nodes[(get_slot_leader(simulation, 1) + offset) % len(MEMBERS)]
        node.engine.lifecycle.histories.add_history("freight", record)
    session = FreightSession(simulation, 1, submitters=(), dense=True, market_seed=1, mode="protected")
    market = session.market.advance_period()
    for member in MEMBERS:
        simulation.submit(member, session.id, market.get_submission(member), allow_repeat=True)
    simulation.run_for(1)
    session.close()
    simulation.wait_until_final(session.id, MEMBERS)
    assert not any(node.engine.owner.get_status(session.id).observations for node in simulation.nodes)
    assert len(simulation.get_result(0, session.id).counted) == len(MEMBERS)


def test_number_of_deferred_histories_is_bounded():
    """A busy node runs no job of the lowest priority. It finishes 1,800 sessions in 10 minutes."""
    histories = Simulation(len(MEMBERS), seed=1).nodes[0].engine.lifecycle.histories
    retained_callbacks = weakref.WeakSet()  # On a node, each holds an outcome and a layout.
    for sequence in range(1800):
        retained_callbacks.add(summarize := partial(bytes, 1))
        histories.defer_history(
            f"topic-{sequence}", HistoryRank(1, sequence, sequence.to_bytes(32)), summarize
        )
    assert len(retained_callbacks) <= MAX_DEFERRED_HISTORIES
    assert histories.read_history("topic-0", bytes(32)).summary == bytes(1)
