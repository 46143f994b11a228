"""Writes `fixtures/version2.tar.xz`: outcomes of format version 2, with the results that they announced.

    python -m tests.upgrade.generate_version2_outcomes

Run it only in a checkout of release 0.2.0, because released outcomes must keep their results.
"""

import tarfile
import tempfile
from pathlib import Path

import msgspec

from peermean.membership.roster import save_roster
from peermean.protocol.sessions.outcome import render_result
from peermean.testing.simulator import Simulation
from tests.statistics.markets import generate_table

ARCHIVE_PATH = Path(__file__).parent / "fixtures" / "version2.tar.xz"
KINDS = ("mean", "median", "weighted price", "penalty price", "curve price")
# A search without history, bands from history, and a market that leaves the bands.
COST_FACTORS = (1, 1.02, 1.9)


def write_outcomes(directory, kinds=KINDS, table=None):
    table = table or generate_table(1, 36, lane_count=24, member_count=200)
    simulation = Simulation(len(table.costs), seed=1)
    save_roster(simulation.roster, directory / "roster.json")
    members = range(simulation.roster.member_count)
    cases = [(kind, "protected", period) for kind in kinds for period in range(len(COST_FACTORS))]
    cases += [(kind, "exact", 3) for kind in kinds if kind == "penalty price"]
    for kind, mode, period in cases:
        spec = msgspec.structs.replace(table.create_spec(kind, mode), topic=kind, period=str(period))
        submissions = table.scale_costs((*COST_FACTORS, 0.9)[period]).create_submissions(spec)
        session_id = simulation.announce(spec)
        for member, submission in enumerate(submissions):
            simulation.submit(member, session_id, submission)
        simulation.run_for(0.05)
        simulation.close(session_id)
        simulation.wait_until_final(session_id, members)
        outcome = simulation.nodes[0].engine.owner.get_outcome(session_id)
        path = directory / f"{kind} {period}.outcome"
        path.write_bytes(outcome)
        path.with_suffix(".json").write_bytes(render_result(simulation.roster, outcome))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
        write_outcomes(Path(name))
        for path in sorted(Path(name).iterdir()):
            archive.add(path, path.name)
