"""Upgrade the simulated alliances that release 0.5.0 leaves after random recovery steps, and check them.

    python -m tests.upgrade.check_recovery_upgrade OLD_PYTHON [FIRST_SEED [RUN_COUNT]]

`OLD_PYTHON` has that release installed. It runs this checkout's recovery sweep on its own engine, and stops
all members at a random instant. This checkout continues from their disks. Exit with 1 after any violation.
"""

import importlib.util
import pickle
import subprocess
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from peermean.membership.roster import Roster, RosterDocument
from peermean.storage import store_format
from peermean.testing.fault_schedule import draw_log_uniform
from peermean.testing.simulator import SimulationTimeoutError

HARNESS_DIRECTORY = Path(__file__).parents[2] / "src/peermean/testing"
STEP_KINDS = ("moves", "restore", "joint move", "joint restore", "amendment")
MAX_START_SECONDS = 5.0


def load_harness():
    """Return this checkout's `recovery_run`, on top of whichever release is installed."""
    vars(store_format).setdefault("is_dispensable", None)  # Only a step outside `STEP_KINDS` calls it.
    for name in ("input_call", "recovery_workload", "recovery_run"):
        spec = importlib.util.spec_from_file_location(
            f"peermean.testing.{name}", HARNESS_DIRECTORY / f"{name}.py"
        )
        module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
    return module


def run_release(run):
    """Return the state of `run` at a random instant after its steps, which may have stalled."""
    generator, simulation, workload = run.generator, run.simulation, run.workload
    period_count = run.start_sessions()
    with suppress(SimulationTimeoutError):
        run.apply_steps(generator.choices(STEP_KINDS, k=generator.randint(0, 2)))
    run.wait_for_step()
    workload.poll_members()
    return {
        "period_count": period_count,
        "seconds": simulation.now_seconds,
        "disks": [node.disk for node in simulation.nodes],
        "rosters": [
            [msgspec.msgpack.encode(item.document) for item in items]
            for items in simulation.roster_directories
        ],
        "sessions": {
            key: vars(item) | {"record": item.record.owners} for key, item in workload.sessions.items()
        },
        "workload": {"disk_answers": workload.disk_answers, "open_seconds": workload.open_seconds},
        "run": {"steps": run.steps, "may_lose_sessions": run.may_lose_sessions},
    }


def continue_run(run, state):
    from peermean.testing.recovery_workload import ObservedSession  # The release lacks the module.

    simulation, workload = run.simulation, run.workload
    for member in run.members:
        simulation.crash(member)
    simulation.run_for(state["seconds"])
    vars(run).update(state["run"])
    vars(workload).update(state["workload"])
    for session_id, fields in state["sessions"].items():
        record = workload.create_record(fields["period"])
        for owner, old_owner in zip(record.owners, fields["record"], strict=True):
            vars(owner).update(vars(old_owner))
        workload.sessions[session_id] = ObservedSession(**fields | {"record": record})
    for node, disk, documents in zip(simulation.nodes, state["disks"], state["rosters"], strict=True):
        node.disk = disk
        rosters = (Roster(msgspec.msgpack.decode(item, type=RosterDocument)) for item in documents)
        simulation.roster_directories[node.index] = list(rosters)
        start_seconds = draw_log_uniform(run.generator, 0.01, MAX_START_SECONDS)
        simulation.call_later(start_seconds, partial(simulation.restart, node.index))
    simulation.run_for(MAX_START_SECONDS)
    return run.finish_sessions(state["period_count"])


def main(old_python, first_seed="0", run_count="40"):
    run_class, failed_count = load_harness().RecoveryRun, 0
    if old_python == "--release":
        pickle.dump(run_release(run_class(int(first_seed))), sys.stdout.buffer)
        return
    for seed in range(int(first_seed), int(first_seed) + int(run_count)):
        state = pickle.loads(subprocess.check_output([old_python, "-P", __file__, "--release", str(seed)]))
        violations = continue_run(run_class(seed), state)
        print(f"seed {seed}: {violations or 'passed'}", flush=True)
        failed_count += bool(violations)
    sys.exit(1 if failed_count else 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
