"""Runs the year on one cluster. Members only save files, and the organizer only announces and closes."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.protected_year.replay import Replay, get_figure_name
from benchmarks.protected_year.topics import COLLUDER_COUNT, Settings, Topics
from peermean.alliance.approvals import assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.alliance.member_directory import MemberDirectory, create_member
from peermean.api.config import CONFIG_FILE_NAME, StandingSubmission, load_config, save_config
from peermean.client import Client
from peermean.cluster.checks import find_session_failures
from peermean.cluster.plan import LOOPBACK_HOST, allocate_ports, create_plan
from peermean.cluster.processes import LAUNCHER_ENVIRONMENT, create_cluster
from peermean.errors import NotFoundError, UnavailableError
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.protected.opening import merge_columns
from peermean.statistics.results import SessionResult
from peermean.statistics.submission import Submission

MONTH_COUNT = 12
# Month indexes start at 0. In these two, only the observed member's attendance changes.
SKIPPED_MONTH, JOINING_MONTH = 3, 8
ABSENT_SHARES = {5: 0.05, 10: 0.15}
TIMEOUT_SECONDS = 300
_FILE_AGE_SECONDS = 60


@dataclass(frozen=True)
class SessionRecord:
    """`costs` and `volumes` have a row per member, with NaN except on the lanes of counted honest ones."""

    result: SessionResult
    opened: OpenedSession
    costs: np.ndarray
    volumes: np.ndarray
    liar_count: int
    figures_without_liars: np.ndarray


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError, NotFoundError):
            if predicate():
                return
        time.sleep(0.2)
    raise TimeoutError(f"the condition was not true within {TIMEOUT_SECONDS} s")


class Year:
    def __init__(self, settings: Settings, liar_count: int, directory: Path) -> None:
        self.settings, self._directory = settings, directory
        self._plan = create_plan(settings.nodes, cheaters={"max-input": liar_count}, seed=settings.seed)
        self._submitters = [member for member in range(settings.nodes) if member not in self._plan.strategies]
        self.liar_count, self.topics = liar_count, Topics(settings, self._submitters, liar_count > 0)
        self.skipping_member, self.new_member = self.topics.skipping_member, self.topics.new_member
        self._roster, self._added_identities = self._plan.roster, {}
        self._generator = np.random.default_rng(settings.seed)
        self._clients: dict[int, Client] = {}
        self.records: dict[str, list[SessionRecord]] = {topic: [] for topic in self.topics.names}
        self._replays = {topic: Replay() for topic in self.topics.names}
        self.excluded_count = self.input_count = 0

    def run_months(self) -> "Year":
        with contextlib.ExitStack() as resources:
            self._cluster = create_cluster(self._directory, self._plan)
            resources.callback(self._cluster.stop)
            for member, node in enumerate(self._cluster.nodes):
                self._clients[member] = resources.enter_context(node.create_client())
                if member in self._submitters:
                    _add_standing_submissions(Path(node.config_file), self.topics.names)
            self._cluster.start()
            for month in range(MONTH_COUNT):
                if month == JOINING_MONTH:
                    self._add_member(resources)
                self._run_month(month)
                self.topics.advance_to_month(month + 1)
        return self

    def _get_member_directory(self, member: int) -> Path:
        return self._directory / "nodes" / self._plan.get_name(member)

    def _run_month(self, month: int) -> None:
        period, organizer = f"2027-{month + 1:02}", self._clients[0]
        absent = [self.skipping_member] if month == SKIPPED_MONTH else []
        if month in ABSENT_SHARES:
            absent_count = round(ABSENT_SHARES[month] * self.settings.nodes)
            absent = self._generator.choice(
                self._submitters[COLLUDER_COUNT:-2], absent_count, replace=False
            ).tolist()
        for member in absent:
            self._cluster.nodes[member].send_signal(signal.SIGTERM)
            wait_until(lambda node=self._cluster.nodes[member]: node.get_running_pid() is None)
        submitters = [member for member in self._submitters if member not in absent]
        session_ids, submissions = {}, {}
        for topic in self.topics.names:
            submissions[topic] = {
                member: self.topics.create_submission(topic, member) for member in submitters
            }
            for member, submission in submissions[topic].items():
                file = self._get_member_directory(member) / f"{topic}-{period}.csv"
                file.write_text(self.topics.format_csv(topic, submission))
                os.utime(file, (time.time() - _FILE_AGE_SECONDS,) * 2)
            session_ids[topic] = organizer.create_session(self.topics.get_document(topic, period))
        for member in submitters:
            for session_id in session_ids.values():
                wait_until(
                    lambda member=member, item=session_id: self._clients[member].get_session(item).has_input
                )
        start_seconds = time.monotonic()
        for session_id in session_ids.values():
            organizer.close_session(session_id)
        results = {
            topic: organizer.wait_for_result(item, TIMEOUT_SECONDS) for topic, item in session_ids.items()
        }
        duration_seconds = time.monotonic() - start_seconds
        if absent:
            self._cluster.start([self._plan.get_name(member) for member in absent])
        for topic, result in results.items():
            self._check_agreement(result)
            self._record_session(topic, result, submissions[topic])
        if "collusion" in results:
            self._estimate_lone_costs(self.records["collusion"][-1])
        print(f"{self.liar_count} liars, {period}: {duration_seconds:.1f} s", file=sys.stderr)

    def _estimate_lone_costs(self, record: SessionRecord) -> None:
        """The colluders read their own contributions from their nodes, and subtract them from the sums."""
        layout, totals = record.opened.layout, record.opened.part.totals
        classes = layout.open_classes(totals.total, totals.opened_groups)
        sums = merge_columns(classes, lambda item: item.sums.plain_means * item.counts)
        is_isolated = merge_columns(classes, lambda item: item.counts == COLLUDER_COUNT + 1)
        for member in set(self.topics.colluders) & set(record.opened.counted):
            lanes = self._clients[member].get_contribution(record.result.id).lanes
            sums -= np.array([lane.cost for lane in lanes]) * record.opened.spec.scale
        self.topics.estimates.append(np.where(is_isolated, sums, np.nan))

    def _check_agreement(self, result: SessionResult) -> None:
        expected = self._clients[0].export_result(result.id)
        for member in self._submitters:
            self._clients[member].wait_until_final(result.id, TIMEOUT_SECONDS)
            if self._clients[member].export_result(result.id) != expected:
                raise AssertionError(f"member {member} reports another result for session {result.id}")

    def _record_session(self, topic: str, result: SessionResult, submissions: dict[int, Submission]) -> None:
        outcome, records = self._clients[0].get_outcome(result.id), self.records[topic]
        arguments = submissions.__getitem__, self._roster, self._added_identities
        if failures := list(find_session_failures(self._plan, outcome, result, *arguments)):
            raise AssertionError(f"{topic} {result.period}: {failures[:3]}")
        if result.history_session != (records[-1].result.id if records else None):
            raise AssertionError(f"{topic} {result.period} does not use the previous period as its history")
        opened = OpenedSession(self._roster, outcome)
        costs, volumes = np.full((2, self.settings.nodes + 1, opened.spec.lane_count), np.nan)
        for member in submissions.keys() & opened.counted:
            submission = submissions[member]
            costs[member] = np.where(submission.present, submission.costs, np.nan)
            volumes[member] = np.where(submission.present, submission.volumes, np.nan)
        if (
            self.new_member in submissions
            and not self._clients[self.new_member].get_contribution(result.id).lanes
        ):
            raise AssertionError(f"the new member contributed no lane to {topic} {result.period}")
        self.input_count += len(submissions)
        self.excluded_count += len(submissions.keys() - opened.counted)
        liar_count = len(self._plan.strategies.keys() & opened.counted)
        identities = {
            member: self._added_identities.get(member) or self._plan.get_identity(member)
            for member in submissions
        }
        figures = self._replays[topic].replay_session(self._roster, opened, submissions, identities)
        published = np.array([getattr(lane, get_figure_name(opened)) for lane in result.lanes], np.float64)
        if not self._plan.strategies and not np.allclose(figures, published, equal_nan=True):
            raise AssertionError(
                f"the replay of {topic} {result.period} differs from the result without liars"
            )
        records.append(SessionRecord(result, opened, costs, volumes, liar_count, figures))

    def _add_member(self, resources: contextlib.ExitStack) -> None:
        member, port = self.new_member, allocate_ports(2)
        directory, address = self._get_member_directory(member), f"{LOOPBACK_HOST}:{port}"
        request = create_member(
            directory, self._plan.get_name(member), address, address, f"{LOOPBACK_HOST}:{port + 1}"
        )
        config_file = directory / CONFIG_FILE_NAME
        _add_standing_submissions(config_file, self.topics.names)
        draft = create_next_draft(self._roster, RosterChanges(added=[request]))
        approvers = [MemberDirectory(Path(node.config_file)) for node in self._cluster.nodes]
        self._roster = assemble_roster(
            draft, [item.approve_draft(draft) for item in approvers], self._roster
        )[0]
        new_directory = MemberDirectory(config_file)
        for item in (approvers[0], new_directory):  # The cluster's nodes share one roster directory.
            item.install_roster(self._roster)
        self._added_identities[member] = new_directory.identity
        process = subprocess.Popen(
            [sys.executable, "-m", "peermean", "node", "run", "--config", config_file],
            stderr=resources.enter_context((directory / "node.log").open("w")),
            env=LAUNCHER_ENVIRONMENT | os.environ,
        )
        resources.enter_context(process)
        resources.callback(process.kill)
        self._clients[member] = resources.enter_context(Client.from_config(config_file))
        self._submitters.append(member)
        for client in self._clients.values():
            wait_until(lambda item=client: (info := item.get_node()).ready and info.rosters[-1].version == 2)


def _add_standing_submissions(config_file: Path, topics: list[str]) -> None:
    sources = tuple(StandingSubmission(topic=topic, file=Path(f"{topic}-{{period}}.csv")) for topic in topics)
    save_config(msgspec.structs.replace(load_config(config_file), standing_submissions=sources), config_file)
