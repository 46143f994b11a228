"""Writes `fixtures/version3-slots.tar.xz`: all members' disks at three stages of a slot, and its results.

    python -m tests.upgrade.generate_version3_slots

Run it only in a checkout of release 0.3.0.
"""

import tarfile
import tempfile
from pathlib import Path

import msgspec

from peermean.protocol.sessions.outcome import render_result
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec

MEMBER_COUNT = 9
MEMBERS = range(MEMBER_COUNT)
STAGE_CONDITIONS = {
    "dealt": lambda node: (
        node.engine.chain.head.instance and node.engine.chain.head.instance.contribution.has_stored_entry
    ),
    "locked": lambda node: any(key.endswith("manifest/certificate") for key in node.disk),
    "decided": lambda node: any(key.startswith("decision/") for key in node.disk),
}
"""A stage is reached once six members meet its condition."""


def create_submission(spec, member):
    cost = 1700 + 50 * member
    points = [(cost - 100, 300), (cost, 0), (cost + 100, 100)]
    return tabulate_curves(spec, dict.fromkeys(spec.lane_names, points))


def main():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    spec = create_spec([(400, 6000)] * 3, objective=Objective("curve", max_slope=50), mode="protected")
    session_id = simulation.announce(spec)
    for member in MEMBERS:
        simulation.submit(member, session_id, create_submission(spec, member))
    simulation.run_for(1)
    simulation.close(session_id)
    files = {"session-id": session_id.encode()}
    for stage, condition in STAGE_CONDITIONS.items():
        while sum(bool(condition(node)) for node in simulation.nodes) < 6:
            simulation.run_for(0.0001)
        files[stage] = msgspec.msgpack.encode([node.disk for node in simulation.nodes])
    simulation.wait_until_final(session_id, MEMBERS)
    outcome = simulation.nodes[0].engine.owner.get_outcome(session_id)
    files["result.json"] = render_result(simulation.roster, outcome)
    path = Path(__file__).parent / "fixtures" / "version3-slots.tar.xz"
    with tempfile.TemporaryDirectory() as directory, tarfile.open(path, "w:xz") as archive:
        for name, content in files.items():
            Path(directory, name).write_bytes(content)
            archive.add(Path(directory, name), name)


if __name__ == "__main__":
    main()
