"""Writes `fixtures/version4-sessions.tar.xz`: the disks of 12 simulated members with unfinished sessions.

    PYTHONPATH=. python PATH/TO/generate_version4_sessions.py

Run it only in a checkout of release 0.4.0.

| Session    | State                                                                          |
|------------|--------------------------------------------------------------------------------|
| `counted`  | Finished, like `history`                                                       |
| `missed`   | Finished while `LAGGING` was away, like `repeat`                               |
| `exact`    | Open. `WITHDRAWING` has withdrawn, and `CORRECTING` has corrected its input    |
| `banded`   | Open and protected, in the period after `history`                              |
| `original` | Open. `repeat` has counted its members for the same period, with their consent |
| `closed`   | Closed by its organizer, without a proposal. `LAGGING` lacks it                |
"""

import json
import tarfile
import tempfile
from pathlib import Path

import msgspec

from peermean.protocol.sessions.outcome import render_result
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.simulator import Simulation

MEMBERS = range(12)
WITHDRAWING, CORRECTING, LAGGING = 1, 2, 11
NAMES = ("counted", "history", "exact", "banded", "original", "repeat", "missed", "closed")
EARLIER_NAMES = {"banded": "history", "correction": "exact"}
"""The markets that are another one a period later."""


def create_market(name):
    if name in EARLIER_NAMES:
        return create_market(EARLIER_NAMES[name]).advance_period()
    return generate_market(len(MEMBERS), 3, NAMES.index(name), dense=True)


def create_spec(name, topic=None, period="1", mode="exact"):
    document = create_market(name).get_spec_document(topic or name, period, mode=mode)
    return decode_spec(json.dumps(document))


def write_fixture(directory):
    simulation, session_ids, results = Simulation(len(MEMBERS), seed=1), {}, {}

    def open_session(name, allow_repeat=False, **fields):
        session_ids[name] = simulation.announce(create_spec(name, **fields))
        for member in simulation.list_live_members():
            submission = create_market(name).get_submission(member)
            simulation.submit(member, session_ids[name], submission, allow_repeat)
        simulation.run_for(1)

    def run_session(name, **options):
        open_session(name, **options)
        simulation.close(session_ids[name])
        simulation.run_for(30)
        outcome = simulation.nodes[0].engine.owner.get_outcome(session_ids[name])
        results[name] = render_result(simulation.roster, outcome).decode()

    def write_disks(file_name):
        (directory / file_name).write_bytes(msgspec.msgpack.encode([node.disk for node in simulation.nodes]))

    run_session("counted")
    run_session("history", mode="protected")
    open_session("exact")
    open_session("banded", topic="history", period="2", mode="protected")
    open_session("original")
    write_disks("earlier-disks")
    node = simulation.nodes[WITHDRAWING]
    node.execute(node.host, lambda: node.engine.owner.withdraw_input(session_ids["exact"]))
    correction = create_market("correction").get_submission(CORRECTING)
    simulation.submit(CORRECTING, session_ids["exact"], correction)
    simulation.crash(LAGGING)
    run_session("repeat", topic="original", allow_repeat=True)
    run_session("missed")
    open_session("closed")
    simulation.partition([0], MEMBERS)
    simulation.close(session_ids["closed"])
    simulation.run_for(0.05)
    write_disks("disks")
    (directory / "sessions.json").write_text(json.dumps({"ids": session_ids, "results": results}))


if __name__ == "__main__":
    path = Path(__file__).parent / "fixtures" / "version4-sessions.tar.xz"
    with tempfile.TemporaryDirectory() as name, tarfile.open(path, "w:xz") as archive:
        write_fixture(Path(name))
        archive.add(name, ".")
