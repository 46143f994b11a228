"""Runs the year on one cluster. Members only save files, and the organizer only announces and closes."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.protected_year.replay import Replay, get_figure_name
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
from peermean.statistics.results import SessionResult
from peermean.testing.freight import MAX_VOLUME, Market, generate_market

MONTH_COUNT = 12
# Month indexes start at 0. In these two, only the observed member's attendance changes.
SKIPPED_MONTH, JOINING_MONTH = 3, 8
ABSENT_SHARES = {5: 0.05, 10: 0.15}
# In each of these months, another fifth of the lanes moves by the factor. Those with None are new.
LANE_EVENTS = {2: 0.75, 4: None, 6: 1.3, 9: 1.6}
TOPIC_FIELDS = {
    "unchanged": {},
    "drifting": {},
    "prices": {"statistics": [], "objective": {"type": "quadratic"}, "max_volume": MAX_VOLUME},
}
TIMEOUT_SECONDS = 300
_FILE_AGE_SECONDS = 60


@dataclass(frozen=True)
class Settings:
    nodes: int
    lanes: int
    seed: int
    max_liar_count: int
    median_carrier_count: int


@dataclass(frozen=True)
class SessionRecord:
    """`costs` and `volumes` have a row per member, with NaN except on the lanes of counted honest ones."""

    result: SessionResult
    opened: OpenedSession
    costs: np.ndarray
    volumes: np.ndarray
    liar_count: int
    duration_seconds: float
    figures_without_liars: np.ndarray


def select_event_lanes(lane_count: int, month: int) -> np.ndarray:
    return np.resize([-1, *LANE_EVENTS], lane_count) == month


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError, NotFoundError):
            if predicate():
                return
        time.sleep(0.2)
    raise TimeoutError(f"the condition was not true within {TIMEOUT_SECONDS} s")


class Year:
    """Runs with any number of liars have the same honest members, files and absences."""

    def __init__(self, settings: Settings, liar_count: int, directory: Path) -> None:
        self.settings, self._directory = settings, directory
        self._plan = create_plan(settings.nodes, cheaters={"max-input": liar_count}, seed=settings.seed)
        reserved = msgspec.structs.replace(
            self._plan, cheaters={"max-input": settings.max_liar_count}
        ).strategies
        self._submitters = [member for member in range(settings.nodes) if member not in reserved]
        self.skipping_member, self.new_member = self._submitters[-1], settings.nodes
        self._roster, self._added_identities = self._plan.roster, {}
        self._markets = {
            topic: generate_market(
                settings.nodes + 1,
                settings.lanes,
                2 * settings.seed + (topic != "unchanged"),
                median_count=settings.median_carrier_count,
            )
            for topic in TOPIC_FIELDS
        }
        self._generator = np.random.default_rng(settings.seed)
        self._served_lanes = {
            member: self._generator.random(settings.lanes) < 0.5
            for member in (self.skipping_member, self.new_member)
        }
        self._clients: dict[int, Client] = {}
        self.records: dict[str, list[SessionRecord]] = {topic: [] for topic in TOPIC_FIELDS}
        self._replays = {topic: Replay() for topic in TOPIC_FIELDS}
        self.excluded_count = self.input_count = 0

    def run_months(self) -> "Year":
        with contextlib.ExitStack() as resources:
            self._cluster = create_cluster(self._directory, self._plan)
            resources.callback(self._cluster.stop)
            for member, node in enumerate(self._cluster.nodes):
                self._clients[member] = resources.enter_context(node.create_client())
                if member in self._submitters:
                    _add_standing_submissions(Path(node.config_file))
            self._cluster.start()
            for month in range(MONTH_COUNT):
                if month == JOINING_MONTH:
                    self._add_member(resources)
                self._run_month(month)
                self._advance_markets(month + 1)
        return self

    def _advance_markets(self, month: int) -> None:
        factors = np.where(select_event_lanes(self.settings.lanes, month), LANE_EVENTS.get(month) or 1, 1)
        for topic in ("drifting", "prices"):
            market = self._markets[topic].advance_period()
            self._markets[topic] = replace(market, base_costs=market.base_costs * factors)

    def _get_market(self, topic: str, member: int) -> Market:
        """The two observed members serve a random half of the lanes, so guessing a lane succeeds in 50%."""
        market = self._markets[topic]
        popularity = (
            np.where(self._served_lanes[member], np.inf, 0)
            if member in self._served_lanes
            else market.lane_popularity
        )
        for month, factor in LANE_EVENTS.items():
            if factor is None and topic != "unchanged" and market.period < month:
                popularity = np.where(select_event_lanes(self.settings.lanes, month), 0, popularity)
        return replace(market, lane_popularity=popularity)

    def _get_member_directory(self, member: int) -> Path:
        return self._directory / "nodes" / self._plan.get_name(member)

    def _run_month(self, month: int) -> None:
        period, organizer = f"2027-{month + 1:02}", self._clients[0]
        absent = [self.skipping_member] if month == SKIPPED_MONTH else []
        if month in ABSENT_SHARES:
            absent_count = round(ABSENT_SHARES[month] * self.settings.nodes)
            absent = self._generator.choice(self._submitters[1:-2], absent_count, replace=False).tolist()
        for member in absent:
            self._cluster.nodes[member].send_signal(signal.SIGTERM)
            wait_until(lambda node=self._cluster.nodes[member]: node.get_running_pid() is None)
        submitters = [member for member in self._submitters if member not in absent]
        session_ids = {}
        for topic, fields in TOPIC_FIELDS.items():
            for member in submitters:
                file = self._get_member_directory(member) / f"{topic}-{period}.csv"
                file.write_bytes(self._get_market(topic, member).get_csv(member))
                os.utime(file, (time.time() - _FILE_AGE_SECONDS,) * 2)
            document = self._markets[topic].get_spec_document(topic, period, **fields)
            del document["mode"]
            session_ids[topic] = organizer.create_session(document)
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
            self._record_session(topic, result, submitters, duration_seconds)
        pass_counts = [result.protections.pass_count for result in results.values()]
        liar_count = len(self._plan.strategies)
        print(
            f"{liar_count} liars, {period}: {duration_seconds:.1f} s, passes {pass_counts}", file=sys.stderr
        )

    def _check_agreement(self, result: SessionResult) -> None:
        expected = self._clients[0].export_result(result.id)
        for member in self._submitters:
            self._clients[member].wait_until_final(result.id, TIMEOUT_SECONDS)
            if self._clients[member].export_result(result.id) != expected:
                raise AssertionError(f"member {member} reports another result for session {result.id}")

    def _record_session(
        self, topic: str, result: SessionResult, submitters: list[int], duration_seconds: float
    ) -> None:
        submissions = {
            member: self._get_market(topic, member).get_submission(member) for member in submitters
        }
        outcome, records = self._clients[0].get_outcome(result.id), self.records[topic]
        arguments = submissions.__getitem__, self._roster, self._added_identities
        if failures := list(find_session_failures(self._plan, outcome, result, *arguments)):
            raise AssertionError(f"{topic} {result.period}: {failures[:3]}")
        if result.history_session != (records[-1].result.id if records else None):
            raise AssertionError(f"{topic} {result.period} does not use the previous period as its history")
        opened = OpenedSession(self._roster, outcome)
        costs, volumes = np.full((2, self.settings.nodes + 1, self.settings.lanes), np.nan)
        for member in submissions.keys() & opened.counted:
            submission = submissions[member]
            costs[member] = np.where(submission.present, submission.costs, np.nan)
            volumes[member] = np.where(submission.present, submission.volumes, np.nan)
        if (
            self.new_member in submitters
            and not self._clients[self.new_member].get_contribution(result.id).lanes
        ):
            raise AssertionError(f"the new member contributed no lane to {topic} {result.period}")
        self.input_count += len(submitters)
        self.excluded_count += len(submissions.keys() - opened.counted)
        liar_count = len(self._plan.strategies.keys() & opened.counted)
        identities = {
            member: self._added_identities.get(member) or self._plan.get_identity(member)
            for member in submitters
        }
        figures = self._replays[topic].replay_session(self._roster, opened, submissions, identities)
        published = np.array([getattr(lane, get_figure_name(opened)) for lane in result.lanes], np.float64)
        if not self._plan.strategies and not np.allclose(figures, published, equal_nan=True):
            raise AssertionError(
                f"the replay of {topic} {result.period} differs from the result without liars"
            )
        records.append(SessionRecord(result, opened, costs, volumes, liar_count, duration_seconds, figures))

    def _add_member(self, resources: contextlib.ExitStack) -> None:
        member, port = self.new_member, allocate_ports(2)
        directory, address = self._get_member_directory(member), f"{LOOPBACK_HOST}:{port}"
        request = create_member(
            directory, self._plan.get_name(member), address, address, f"{LOOPBACK_HOST}:{port + 1}"
        )
        config_file = directory / CONFIG_FILE_NAME
        _add_standing_submissions(config_file)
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


def _add_standing_submissions(config_file: Path) -> None:
    sources = tuple(
        StandingSubmission(topic=topic, file=Path(f"{topic}-{{period}}.csv")) for topic in TOPIC_FIELDS
    )
    save_config(msgspec.structs.replace(load_config(config_file), standing_submissions=sources), config_file)
