"""Writes `fixtures/version3-prices.tar.xz`: price sessions of format version 3, with a member's reports.

    python -m tests.upgrade.generate_version3_prices

Run it only in a checkout of release 0.3.0, because released outcomes must keep their results.
"""

import tarfile
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from peermean.membership.roster import save_roster
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.outcome import render_result
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec, create_submissions

MEMBER_COUNT, SERVED_LANE_COUNT = 12, 6
RANGES = [(400, 6000), (0, 10**6), (-500, 6000), (400, 6000), (1000, 2500), (400, 6000)]
CONSTRAINTS = (Constraint({"L0": 1, "L3": 1}, max=3300), Constraint({"L4": 1, "L5": 1}, min=4100))
# The ranges and the other fields of each topic.
TOPICS = {
    "curves": (RANGES, {"objective": Objective("curve", max_slope=50)}),
    "linked curves": (RANGES, {"objective": Objective("curve", max_slope=1e9, constraints=CONSTRAINTS)}),
    "linked quadratic": (
        RANGES,
        {"objective": Objective("quadratic", constraints=CONSTRAINTS), "max_volume": 99, "noise": 0.02},
    ),
    "penalty": (RANGES, {"objective": Objective("quadratic", 30), "statistics": ("quartiles",)}),
    "coarse grid": ([(0, 10**6)] * 1100, {}),
    "exact": (
        RANGES[:1] * 6,
        {"objective": Objective("quadratic", constraints=CONSTRAINTS), "mode": "exact"},
    ),
}


def generate_submissions(spec, period, generator):
    """Nobody serves the lane L5 in the last period."""
    costs = np.rint(190_000 * generator.lognormal(0, 0.25, (MEMBER_COUNT, spec.lane_count)))
    costs = np.clip(costs, *spec.bounds)
    present = np.arange(spec.lane_count) < SERVED_LANE_COUNT - (period == 2)
    if not spec.needs_curves:
        return create_submissions(costs, generator.integers(1, 99, costs.shape), [present] * MEMBER_COUNT)
    return [
        tabulate_curves(
            spec,
            {
                f"L{lane}": [(cost - 500, 5000), (cost, 0), (cost + 500, 50 * (1 + lane) ** 2)]
                for lane, cost in enumerate(row[present] / 100)
            },
        )
        for row in costs
    ]


def write_sessions(directory):
    simulation, generator = Simulation(MEMBER_COUNT, seed=1), np.random.default_rng(1)
    roster, identity = simulation.roster, simulation.identities[0]
    save_roster(roster, directory / "roster.json")
    for topic, (ranges, fields) in TOPICS.items():
        for period in range(3):
            spec = create_spec(ranges, **{"mode": "protected", **fields})
            spec = msgspec.structs.replace(spec, topic=topic, period=str(period))
            submissions = generate_submissions(spec, period, generator)
            session_id = simulation.announce(spec)
            for member, submission in enumerate(submissions):
                simulation.submit(member, session_id, submission)
            simulation.run_for(0.05)
            simulation.close(session_id)
            simulation.wait_until_final(session_id, range(MEMBER_COUNT))
            outcome = simulation.nodes[0].engine.owner.get_outcome(session_id)
            report = build_contribution_report(roster, identity, outcome, submissions[0])
            for suffix, data in (
                ("outcome", outcome),
                ("json", render_result(roster, outcome)),
                ("submission", submissions[0].to_bytes()),
                ("report", msgspec.json.encode(report)),
            ):
                (directory / f"{topic} {period}.{suffix}").write_bytes(data)


if __name__ == "__main__":
    path = Path(__file__).parent / "fixtures" / "version3-prices.tar.xz"
    with tempfile.TemporaryDirectory() as name, tarfile.open(path, "w:xz") as archive:
        write_sessions(Path(name))
        archive.add(name, "prices")
