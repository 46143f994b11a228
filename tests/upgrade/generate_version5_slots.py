"""Writes `fixtures/version5-slots.tar.xz`: all disks at each stage of three sessions, and their results.

    PYTHONPATH=. python PATH/TO/generate_version5_slots.py

Run it only in a checkout of release 0.5.0.
"""

import json
import re
import tarfile
import tempfile
from pathlib import Path

import msgspec

from peermean.protocol.sessions.outcome import render_result, verify_outcome
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec, create_submissions

MEMBER_COUNT = 12
MEMBERS = range(MEMBER_COUNT)
EARLY_SUBMITTERS = range(2, MEMBER_COUNT)
"""The other two members submit after the stage `open`."""
CONSTRAINTS = (Constraint({"L0": 1, "L1": 1}, max=4500),)
TOPICS = {
    "mean": {"statistics": ("mean", "median")},
    "curves": {"objective": Objective("curve", max_slope=50, constraints=CONSTRAINTS)},
    "refusal": {},
}
STAGE_KEYS = {
    "locked": "manifest/certificate",
    "decided": "decision/",
    "finished": "outcome/",
    "priced": r"prices \w+/certificate",
}
"""A pattern of the key that a member stores at each stage. Six members have it, and at `finished` one."""


def create_submission(spec, member):
    """A third of the members form a distant group, on which the formats 5 and 6 differ."""
    cost = (1500 if member % 3 else 3600) + 40 * member
    if not spec.needs_curves:
        return create_submissions([[100 * cost] * spec.lane_count])[0]
    points = [(cost - 100, 300), (cost, 0), (cost + 100, 100)]
    return tabulate_curves(spec, dict.fromkeys(spec.lane_names, points))


def announce_sessions(simulation, period):
    return [
        simulation.announce(
            msgspec.structs.replace(
                create_spec([(400, 6000)] * 3, mode="protected", **fields), topic=topic, period=str(period)
            )
        )
        for topic, fields in TOPICS.items()
    ]


def submit_inputs(simulation, session_ids, members):
    for session_id in session_ids:
        spec = simulation.nodes[0].engine.owner.get_spec(session_id)
        for member in () if spec.topic == "refusal" else members:
            simulation.submit(member, session_id, create_submission(spec, member))
    simulation.run_for(2)


def write_fixture(directory):
    simulation, stages = Simulation(MEMBER_COUNT, seed=1), {}

    def save_disks(stage):
        stages[stage] = [dict(node.disk) for node in simulation.nodes]

    session_ids = announce_sessions(simulation, 0)
    submit_inputs(simulation, session_ids, MEMBERS)
    for session_id in session_ids:
        simulation.close(session_id)
    simulation.run_for(120)  # The members erase the slot's votes and shares.
    session_ids = announce_sessions(simulation, 1)
    submit_inputs(simulation, session_ids, EARLY_SUBMITTERS)
    save_disks("open")
    submit_inputs(simulation, session_ids, set(MEMBERS) - set(EARLY_SUBMITTERS))
    earlier_keys = {key for node in simulation.nodes for key in node.disk}
    for session_id in session_ids:
        simulation.close(session_id)
    while pending_stages := STAGE_KEYS.keys() - stages.keys():
        simulation.run_for(0.0001)
        for stage in pending_stages:
            added_keys = (node.disk.keys() - earlier_keys for node in simulation.nodes)
            member_count = sum(any(re.search(STAGE_KEYS[stage], key) for key in keys) for keys in added_keys)
            if member_count >= (1 if stage == "finished" else 6):
                save_disks(stage)
    results = {}
    for session_id in session_ids:
        simulation.wait_until_final(session_id, MEMBERS)
        outcome = verify_outcome(simulation.roster, simulation.nodes[0].engine.owner.get_outcome(session_id))
        assert outcome.refusal or outcome.history_ids, "the session has no bands"
        results[session_id] = outcome.refusal or render_result(simulation.roster, outcome.encoded).decode()
    (directory / "results.json").write_text(json.dumps(results))
    for stage, disks in stages.items():
        (directory / stage).write_bytes(msgspec.msgpack.encode(disks))


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as name,
        tarfile.open(
            Path(__file__).parent / "fixtures" / "version5-slots.tar.xz", "w:xz", preset=9
        ) as archive,
    ):
        write_fixture(Path(name))
        archive.add(name, "")
