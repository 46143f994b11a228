"""One seeded run of the documented recovery steps, while sessions are open, closing and finished.

Members run their production `EngineSet`, so the roster renews itself. Backups are taken at random instants,
and each restored one passes through the production store, `back_up_store` and `open_database`.

| Step | What the operators do |
|---|---|
| `moves` | Move some or all nodes, one at a time, with current backups |
| `restore` | Start one node on an earlier backup or an empty disk. A run does that to at most F members |
| `joint move` | Stop all nodes, and start them on current backups |
| `joint restore` | Stop all nodes. Over F start on backups of one or several ages, and the others late |
| `damage` | Restart every node in turn with one damaged share |
| `amendment` | Approve a change of the policy, which starts a new chain |

Afterwards every session that a member knows must end on all, and a new one must count everybody's request.
"""

import hashlib
import random
import shutil
import tempfile
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.changes import RosterChanges
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION, OLDEST_PROTOCOL_VERSION
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.proposals.frames import Verdict
from peermean.storage.backup import back_up_store
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.migrations import open_database
from peermean.storage.store_format import LOST_VALUE, is_dispensable
from peermean.testing.amendment_network import AmendingSimulation
from peermean.testing.fault_run import DEFAULT_OPTIONS, PROGRESS_TIMEOUT_SECONDS, RunOptions, RunReport
from peermean.testing.fault_schedule import draw_log_uniform
from peermean.testing.history import Violation
from peermean.testing.recovery_workload import POLL_SECONDS, Answer, RecoveryWorkload
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import SimulationTimeoutError

MEMBER_COUNTS = (9, 9, 10, 12, 12, 16)
STEP_KINDS = ("moves", "restore", "joint move", "joint restore", "joint restore", "damage", "amendment")
MAX_PERIOD_COUNT = 4
ANNOUNCEMENT_RANGE_SECONDS = (0.5, 15.0)
OPEN_RANGE_SECONDS = (2.0, 30.0)
STEP_DELAY_RANGE_SECONDS = (0.05, 10.0)
BACKUP_INTERVAL_SECONDS = 3.0
"""The mean. Each instant yields a backup of every member, and a restore selects among those."""
SUPERVISION_SECONDS = 2.0
QUIET_SECONDS = 10.0
"""An organizer's node announces a lost session again within this time."""


class Backup(NamedTuple):
    disk: dict[str, bytes]
    answers: dict[str, Answer]


def copy_through_backup(disk: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return what a node reads after `node backup` of a store with the content `disk`, and its restore."""
    with tempfile.TemporaryDirectory() as name:
        source, target, backup_path = (Path(name) / item for item in ("source", "target", "backup"))
        with closing(Database(source)) as database:
            database.stage_transaction(
                {key: LOST_VALUE if item == DAMAGED_VALUE else item for key, item in disk.items()}
            )
            database.commit()
        back_up_store(source, backup_path)
        target.mkdir()
        shutil.move(backup_path, target / DATABASE_FILE_NAME)
        with closing(open_database(target)) as database:
            return {
                key: DAMAGED_VALUE if key in database.lost_keys else database.read(key) or b""
                for key in database.list_keys()
            }


class RecoveryRun:
    """Of `options` it uses only `member_count`, `protocol_version` and `activation_share`."""

    def __init__(self, seed: int, options: RunOptions = DEFAULT_OPTIONS) -> None:
        generator = self.generator = random.Random(f"recovery run {seed}")
        self.seed = seed
        self.steps: list[str] = []
        """What has been done, for a failure's report."""
        self.members = range(options.member_count or generator.choice(MEMBER_COUNTS))
        self.simulation = AmendingSimulation(
            len(self.members), seed, protocol_version=options.protocol_version or OLDEST_PROTOCOL_VERSION
        )
        self._activation_share = options.activation_share
        self.workload = RecoveryWorkload(self.simulation, generator)
        self._backups: list[list[Backup]] = []
        self._restored_members = generator.sample(self.members, FAULT_BOUND)
        self.may_lose_sessions = False
        self._counters = Counter([f"members: {len(self.members):02}", "scenario: recovery"])
        self._trace = hashlib.sha256()
        self.simulation.frame_listeners.append(lambda _, __, frame: self._trace.update(frame))
        self._restart_superseded_members()

    def run(self) -> RunReport:
        generator, simulation, violations = self.generator, self.simulation, []
        period_count = self.start_sessions()
        kinds = generator.choices(STEP_KINDS, k=generator.randint(1, 4))
        if self._activation_share and generator.random() < self._activation_share:
            kinds.insert(generator.randint(0, len(kinds)), "activation")
        try:
            self.apply_steps(kinds)
        except SimulationTimeoutError:
            violations.append(self._describe_stall())
        end_seconds = simulation.now_seconds
        violations += self.finish_sessions(period_count)
        latest = simulation.get_member(0).lineage.latest
        self._counters["later roster versions"] = latest.version - 1
        self._counters["activations"] = int(latest.protocol != simulation.roster.protocol)
        counters, recovery_seconds = (
            self._counters + self.workload.count_events(),
            simulation.now_seconds - end_seconds,
        )
        return RunReport(self.seed, violations, counters, recovery_seconds, self._trace.hexdigest())

    def start_sessions(self) -> int:
        """Schedule the backups and the announcements, and return the number of periods."""
        self._wait_until_ready(self.members)
        self._take_backups()
        period_count = self.generator.randint(2, MAX_PERIOD_COUNT)
        for period in range(period_count):
            delay_seconds = draw_log_uniform(self.generator, *ANNOUNCEMENT_RANGE_SECONDS)
            self.simulation.call_later(delay_seconds, partial(self._announce_period, period))
        return period_count

    def apply_steps(self, kinds: Sequence[str]) -> None:
        for kind in kinds:
            self.wait_for_step()
            self._apply_step(kind)

    def wait_for_step(self) -> None:
        self.simulation.run_for(self._draw_step_delay())

    def finish_sessions(self, new_period: int) -> list[Violation]:
        """Wait for every session's end, run one for `new_period`, and return all violations."""
        self.simulation.run_for(
            max(ANNOUNCEMENT_RANGE_SECONDS[1] - self.simulation.now_seconds, 0.0) + POLL_SECONDS
        )
        try:
            self._wait_until_finished()
            violations = self._run_last_session(new_period)
        except SimulationTimeoutError:
            violations = [self._describe_stall()]
        violations += self.workload.find_violations(self.may_lose_sessions)
        return [item._replace(description=f"{item.description}; {self.steps}") for item in violations]

    def _announce_period(self, period: int) -> None:
        organizer = self.generator.choice(sorted(self.simulation.roster.organizers))
        self.workload.announce_period(
            str(period), organizer, draw_log_uniform(self.generator, *OPEN_RANGE_SECONDS)
        )

    def _draw_step_delay(self) -> float:
        """Half of the steps start between a close and its result, if one is ahead."""
        generator, simulation = self.generator, self.simulation
        simulation.run_for(draw_log_uniform(generator, *STEP_DELAY_RANGE_SECONDS))
        close_times = [item.close_seconds for item in self.workload.sessions.values()]
        delays = [item - simulation.now_seconds for item in close_times if item > simulation.now_seconds]
        if not delays or generator.random() < 0.5:
            return 0.0
        return min(delays) + simulation.max_delay_seconds * generator.uniform(0, 20)

    def _create_backup(self, member: int) -> Backup:
        return Backup(dict(self.simulation.nodes[member].disk), dict(self.workload.disk_answers[member]))

    def _take_backups(self) -> None:
        self.workload.poll_members()
        self._backups.append(list(map(self._create_backup, self.members)))
        self.simulation.call_later(
            self.generator.expovariate(1 / BACKUP_INTERVAL_SECONDS), self._take_backups
        )

    def _restart_superseded_members(self) -> None:
        """A node's process does so when a late witness shows a later record than its restored disk."""
        simulation = self.simulation
        for member in simulation.list_live_members():
            if any(
                item.services.vote_witnesses.is_superseded for item in simulation.get_member(member).engines
            ):
                simulation.restart(member)
        simulation.call_later(SUPERVISION_SECONDS, self._restart_superseded_members)

    def _draw_backups(self) -> list[Backup]:
        """Prefer recent ones, which have the open sessions."""
        return self._backups[-1 - int(len(self._backups) * self.generator.random() ** 3)]

    def _apply_step(self, kind: str) -> None:
        generator, members = self.generator, self.members
        self._counters[f"step: {kind}"] += 1
        self.workload.poll_members()
        if kind == "moves":
            for member in generator.sample(members, generator.choice((1, 4, len(members)))):
                self._restore_members(kind, {member: None}, [member])
                self._wait_until_ready([member])
                self.simulation.run_for(draw_log_uniform(generator, 0.01, 3.0))
        elif kind == "restore":
            member = generator.choice(self._restored_members)
            backup = generator.choice((self._draw_backups()[member], Backup({}, {})))
            self._restore_members(kind, {member: backup}, [member])
            self._wait_until_ready([member])
        elif kind == "damage":
            self._damage_shares()
        elif kind == "amendment":
            self._propose_amendment()
        elif kind == "activation":
            self._propose_activation()
        else:
            self.may_lose_sessions = True
            backups: dict[int, Backup | None] = dict.fromkeys(members)
            if kind == "joint restore":
                count = generator.choice((len(members), generator.randint(FAULT_BOUND + 1, len(members))))
                common_backups = generator.choice((None, self._draw_backups()))
                backups = {
                    member: (common_backups or self._draw_backups())[member]
                    for member in generator.sample(members, count)
                }
            self._restore_members(kind, backups, members)

    def _damage_shares(self) -> None:
        simulation = self.simulation
        self.steps.append(f"damage at {simulation.now_seconds:.2f} s")
        for node in simulation.nodes:
            simulation.crash(node.index)
            if keys := sorted(key for key in node.disk if is_dispensable(key)):
                node.disk[self.generator.choice(keys)] = DAMAGED_VALUE
            simulation.restart(node.index)
            self._wait_until_ready([node.index])

    def _propose_amendment(self) -> None:
        """Each owner approves once, so a later step can void the proposal or interrupt its decision."""
        simulation = self.simulation
        self.steps.append(f"amendment at {simulation.now_seconds:.2f} s")
        self._wait_until_ready(self.members)
        budget = simulation.get_member(0).lineage.latest.policy.session_policy.exposure_budget
        changes = RosterChanges(policy={"exposure_budget": budget + 1})

        def give_approval(member: int) -> None:
            if engine := simulation.get_member(member).current_engine:
                with suppress(ConflictError, UnavailableError):
                    if member == 0:
                        engine.proposals.propose_changes(changes)
                    for tally in list(engine.proposals.tallies.values()):
                        engine.proposals.give_verdict(tally, Verdict.APPROVAL)

        for node in simulation.nodes:
            node.execute(node.host, partial(give_approval, node.index))
            simulation.run_for(0.1)

    def _propose_activation(self) -> None:
        """The nodes approve it by themselves, so a later step can interrupt its approvals or its decision."""
        simulation, node = self.simulation, self.simulation.nodes[0]
        self.steps.append(f"activation at {simulation.now_seconds:.2f} s")
        self._wait_until_ready(self.members)
        engine = simulation.get_member(0).current_engine
        if engine and engine.proposals.roster.protocol.version < NEWEST_PROTOCOL_VERSION:
            changes = RosterChanges(policy={"protocol_version": NEWEST_PROTOCOL_VERSION})
            node.execute(node.host, partial(engine.proposals.propose_changes, changes))

    def _restore_members(
        self, kind: str, backups: Mapping[int, Backup | None], stopped_members: Sequence[int]
    ) -> None:
        """Stop and start `stopped_members`. In `backups`, None stands for a backup of the stopped node."""
        generator, simulation = self.generator, self.simulation
        self.steps.append(f"{kind} of {sorted(backups)} at {simulation.now_seconds:.2f} s")
        for member in stopped_members:
            simulation.crash(member)
        for member, backup in backups.items():
            disk, answers = backup or self._create_backup(member)
            simulation.nodes[member].disk = copy_through_backup(disk) if disk else {}
            self.workload.record_restore(member, answers)
        delays = {
            member: draw_log_uniform(generator, 0.01, 2.0 if member in backups else 30.0)
            for member in stopped_members
        }
        for member, delay_seconds in delays.items():
            simulation.call_later(delay_seconds, partial(simulation.restart, member))
        simulation.run_for(max(delays.values()))

    def _wait_until_ready(self, members: Sequence[int]) -> None:
        def is_ready(member: int) -> bool:
            engine = self.simulation.get_member(member).current_engine
            return engine is not None and engine.owner.is_ready

        self.simulation.run_until(lambda: all(map(is_ready, members)), PROGRESS_TIMEOUT_SECONDS)

    def _wait_until_finished(self) -> None:
        workload = self.workload

        def is_finished() -> bool:
            return not (workload.pending_periods or workload.unfinished_statuses)

        session_count = None
        while session_count != len(workload.sessions) or not is_finished():
            self.simulation.run_until(is_finished, PROGRESS_TIMEOUT_SECONDS, POLL_SECONDS)
            session_count = len(workload.sessions)
            self.simulation.run_for(QUIET_SECONDS)

    def _run_last_session(self, period: int) -> list[Violation]:
        self._wait_until_ready(self.members)
        self.workload.announce_period(str(period), 0, QUIET_SECONDS)
        self._wait_until_finished()
        session_id, session = next(
            item for item in reversed(self.workload.sessions.items()) if item[1].period == str(period)
        )
        responses = {request.response for owner in session.record.owners for request in owner.requests[1:2]}
        if responses == {"accepted"}:
            return []
        return [
            Violation("progress", session_id, f"the submissions to a new session are {sorted(responses)}")
        ]

    def _describe_stall(self) -> Violation:
        workload = self.workload
        for (session_id, member), status in workload.unfinished_statuses.items():
            state = f"{status.status}: {status.reason}" if status else "unknown"
            return Violation("progress", session_id, f"on member {member} it stays {state}")
        periods = sorted(workload.pending_periods)
        return Violation("progress", "", f"a member is not ready, or periods {periods} are not announced")
