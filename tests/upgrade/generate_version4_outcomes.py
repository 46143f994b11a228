"""Writes `fixtures/version4.tar.xz`: certified outcomes of release 0.4.0, and what it derived from them.

    PYTHONPATH=. python PATH/TO/generate_version4_outcomes.py

Run it only in a checkout of release 0.4.0, because released outcomes must keep their results.
"""

import json
import tarfile
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from peermean.membership.roster import save_roster
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.outcome import describe_omissions, render_result, verify_outcome
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import STATISTIC_NAMES, Constraint, Coupling, Objective
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec, create_submissions

MEMBER_COUNT, SERVED_LANE_COUNT = 20, 8
RANGES = [(400, 6000), (0, 10**6), (-500, 6000), (400, 6000), (1000, 2500), (400, 6000)]
RANGES += [(-6000, -400), (-9000, 9000)]
EXACT_RANGES = [(400, 6000)] * 6 + RANGES[6:]
LINKS = {
    "constraints": (Constraint({"L0": 1, "L3": 1}, max=3300), Constraint({"L4": 1, "L5": 1}, min=4100)),
    "couplings": (Coupling("L7", {"L0": 1, "L2": -1}),),
}
OBJECTIVES = {
    "quadratic": Objective("quadratic"),
    "penalty": Objective("quadratic", 3),
    "curves": Objective("curve", max_slope=50),
    "linked quadratic": Objective("quadratic", **LINKS),
    "linked penalty": Objective("quadratic", 30, **LINKS),
    "linked curves": Objective("curve", max_slope=1e4, **LINKS),
}
KINDS = {
    "mean": {},
    "weighted": {"statistics": ("weighted_mean",), "max_volume": 99},
    "ranks": {"statistics": ("trimmed_mean", "quartiles")},
    "all": {"statistics": STATISTIC_NAMES, "max_volume": 99, "noise": 0.02},
    **{name: {"objective": objective, "max_volume": 99} for name, objective in OBJECTIVES.items()},
}
# The ranges and the other fields of each topic. The protected lanes of a catalog above 500 lanes are folded.
TOPICS = {
    **{f"protected {name}": (RANGES, {"mode": "protected", **fields}) for name, fields in KINDS.items()},
    **{f"exact {name}": (EXACT_RANGES, fields) for name, fields in KINDS.items()},
    **{
        f"large {name}": (RANGES[:2] * 251, {"mode": "protected", **KINDS[name]})
        for name in ("mean", "quadratic")
    },
}
# The cost factor and the number of inputs of each period. Period 3 has a low turnout.
PERIODS = [(1, 20), (1.02, 20), (1.6, 19), (1.6, 9), (1.5, 20)]


def generate_submissions(spec, cost_factor, generator):
    """Nobody serves the lane L5 in period 2, so constraints need its substitute price."""
    lanes = np.arange(spec.lane_count)
    centers = np.select([spec.maximums < 0, spec.minimums < -800_000], [-190_000, 900], 190_000)
    costs = cost_factor * centers * generator.lognormal(0, 0.25, (MEMBER_COUNT, spec.lane_count))
    costs = np.clip(np.rint(costs), *spec.bounds)
    present = (lanes < SERVED_LANE_COUNT) & ((lanes != 5) | (spec.period != "2"))
    if not spec.needs_curves:
        return create_submissions(costs, generator.integers(1, 99, costs.shape), [present] * MEMBER_COUNT)

    def create_curve(cost):
        return [
            (cost - 500, generator.uniform(500, 5000)),
            (cost, 0),
            (cost + 500, generator.uniform(50, 2000)),
        ]

    return [
        tabulate_curves(spec, {f"L{lane}": create_curve(row[lane] / 100) for lane in lanes[present]})
        for row in costs
    ]


class TopicWriter:
    """Runs the sessions of one topic, and writes the files of member 0 to `directory`."""

    def __init__(self, directory, topic, ranges, fields):
        self.directory = directory
        self.spec = msgspec.structs.replace(create_spec(ranges, **fields), topic=topic)
        self.simulation = Simulation(MEMBER_COUNT, seed=1)
        self.generator = np.random.default_rng(list(topic.encode()))
        self.open_sessions = {}

    def open_session(self, period, cost_factor=1, input_count=MEMBER_COUNT):
        spec = msgspec.structs.replace(self.spec, period=str(period))
        submissions = generate_submissions(spec, cost_factor, self.generator)
        session_id = self.simulation.announce(spec)
        for member, submission in enumerate(submissions[:input_count]):
            self.simulation.submit(member, session_id, submission)
        self.open_sessions[session_id] = f"{spec.topic} {period}", submissions[0]

    def finish_sessions(self):
        simulation, roster = self.simulation, self.simulation.roster
        simulation.run_for(0.05)
        for session_id in self.open_sessions:
            simulation.close(session_id)
        for session_id, (name, submission) in self.open_sessions.items():
            simulation.wait_until_final(session_id, range(MEMBER_COUNT))
            outcome = simulation.nodes[0].engine.owner.get_outcome(session_id)
            verified, files = verify_outcome(roster, outcome), {"outcome": outcome}
            if verified.refusal:
                files["refusal"] = verified.refusal.encode()
            else:
                report = build_contribution_report(roster, simulation.identities[0], outcome, submission)
                files["json"] = render_result(roster, outcome)
                files["history"] = msgspec.msgpack.encode(verified.summarize_history(roster))
                files["submission"], files["report"] = submission.to_bytes(), msgspec.json.encode(report)
            for suffix, data in files.items():
                (self.directory / f"{name}.{suffix}").write_bytes(data)
        self.open_sessions.clear()


def write_periods(directory, topic):
    writer = TopicWriter(directory, topic, *TOPICS[topic])
    for period, arguments in enumerate(PERIODS[: 3 if topic.startswith("large") else None]):
        writer.open_session(period, *arguments)
        writer.finish_sessions()


def write_concurrent_periods(directory):
    """Periods 1 and 2 share a slot, so period 3 merges their histories. Period 4 is refused."""
    writer = TopicWriter(directory, "concurrent", *TOPICS["protected quadratic"])
    for periods in ([0], [1, 2], [3], [4]):
        for period in periods:
            writer.open_session(period, 1 + period / 10, 2 if period == 4 else MEMBER_COUNT)
        writer.finish_sessions()
    save_roster(writer.simulation.roster, directory / "roster.json")


def write_omission(directory):
    from tests.protocol.test_omissions import omission

    roster, _, outcome = omission.__wrapped__()
    directory.mkdir()
    save_roster(roster, directory / "roster.json")
    (directory / "session.outcome").write_bytes(outcome)
    (directory / "omissions.json").write_text(json.dumps(describe_omissions(roster, outcome)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(4) as pool:
        futures = [pool.submit(write_concurrent_periods, Path(name))]
        futures += [pool.submit(write_omission, Path(name, "omission"))]
        futures += [pool.submit(write_periods, Path(name), topic) for topic in reversed(TOPICS)]
        for future in futures:
            future.result()
        with tarfile.open(Path(__file__).parent / "fixtures" / "version4.tar.xz", "w:xz") as archive:
            for path in sorted(Path(name).iterdir(), key=lambda path: (path.suffix, path.name)):
                archive.add(path, path.name)
