"""Writes `fixtures/version4-slots.tar.xz`: all members' disks at each stage of three slots, and the results.

    PYTHONPATH=. python PATH/TO/generate_version4_slots.py

Run it only in a checkout of release 0.4.0.
"""

import json
import tarfile
import tempfile
from pathlib import Path

import msgspec

from peermean.protocol.sessions.outcome import render_result, verify_outcome
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec, create_submissions
from tests.upgrade.generate_version3_slots import MEMBER_COUNT, MEMBERS, STAGE_CONDITIONS, create_submission

LINKED_CURVES = Objective("curve", max_slope=50, constraints=(Constraint({"L0": 1, "L1": 1}, max=3500),))
STAGE_KEYS = {"locked": "manifest/certificate", "decided": "decision/", "priced": "prices/certificate"}
STAGE_KEYS["finished"] = "outcome/"
"""A part of the key that a member stores at each stage. At `priced`, the whole sum has been opened.

Six members have reached each stage, except that only one has finished.
"""


def has_reached_stage(node, stage, earlier_keys):
    if stage == "dealt":
        return bool(STAGE_CONDITIONS[stage](node))
    return any(STAGE_KEYS[stage] in key for key in node.disk.keys() - earlier_keys)


def announce_session(simulation, topic, period, input_count=MEMBER_COUNT, **fields):
    spec = msgspec.structs.replace(create_spec([(400, 6000)] * 3, **fields), topic=topic, period=str(period))
    session_id = simulation.announce(spec)
    for member in range(input_count):
        if spec.needs_curves:
            submission = create_submission(spec, member + period / 3)
        else:
            (submission,) = create_submissions([[170_000 + 5000 * member + 999 * period] * 3])
        simulation.submit(member, session_id, submission)
    simulation.run_for(1)
    return session_id


def announce_curves(simulation):
    """The session has linked prices, and merges the histories of two concurrent sessions."""
    fields = {"objective": Objective("curve", max_slope=50), "mode": "protected"}
    session_ids = [announce_session(simulation, "curves", period, **fields) for period in (0, 1)]
    for session_id in session_ids:
        simulation.close(session_id)
    simulation.run_for(120)  # The members erase the slot's votes and shares.
    return [announce_session(simulation, "curves", 2, objective=LINKED_CURVES, mode="protected")]


def announce_batch(simulation):
    """Both sessions share a slot, and the exact one opens in stages."""
    return [
        announce_session(simulation, mode, period, mode=mode, statistics=("mean", "median"))
        for period, mode in enumerate(("exact", "protected"))
    ]


def announce_refusal(simulation):
    return [announce_session(simulation, "refusal", 0, input_count=1)]


SCENARIOS = {
    "curves": (announce_curves, ("dealt", "locked", "decided", "priced")),
    "batch": (announce_batch, ("dealt", "locked", "decided", "finished")),
    "refusal": (announce_refusal, ("locked", "decided")),
}


def write_scenario(directory, announce_sessions, stages):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session_ids = announce_sessions(simulation)
    earlier_keys = {key for node in simulation.nodes for key in node.disk}
    for session_id in session_ids:
        simulation.close(session_id)
    for stage in stages:
        member_count = 1 if stage == "finished" else 6
        while sum(has_reached_stage(node, stage, earlier_keys) for node in simulation.nodes) < member_count:
            simulation.run_for(0.0001)
        (directory / stage).write_bytes(msgspec.msgpack.encode([node.disk for node in simulation.nodes]))
    results = {}
    for session_id in session_ids:
        simulation.wait_until_final(session_id, MEMBERS)
        outcome = verify_outcome(simulation.roster, simulation.nodes[0].engine.owner.get_outcome(session_id))
        assert len(outcome.decoded.certificate.digests) == len(session_ids), "the sessions share no slot"
        assert len(outcome.history_ids) in (0, 2), "the earlier sessions were not concurrent"
        results[session_id] = outcome.refusal or render_result(simulation.roster, outcome.encoded).decode()
    (directory / "results.json").write_text(json.dumps(results))


if __name__ == "__main__":
    with tarfile.open(Path(__file__).parent / "fixtures" / "version4-slots.tar.xz", "w:xz") as archive:
        for scenario, arguments in SCENARIOS.items():
            with tempfile.TemporaryDirectory() as name:
                write_scenario(Path(name), *arguments)
                archive.add(name, scenario)
