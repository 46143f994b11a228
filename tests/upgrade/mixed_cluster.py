"""A cluster of node processes of several releases, and sessions whose acknowledged inputs are checked."""

import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress

from benchmarks.fault_load.cut_off import CUT_OFF_SIGNAL, RECONNECT_SIGNAL
from peermean.client import Client
from peermean.cluster.processes import Cluster
from peermean.errors import PeermeanError
from peermean.files.options import ReadOptions
from peermean.testing.freight import MAX_VOLUME, generate_market
from tests.node.support import TIMEOUT_SECONDS, wait_until

LANE_COUNT = 8
ORGANIZER_COUNT = 2
PRICE_FIELDS = {"max_volume": MAX_VOLUME, "objective": {"type": "quadratic", "below_cost_penalty": 3}}
LOAD_FIELDS = ({}, PRICE_FIELDS, {"mode": "protected"}, {"mode": "protected", **PRICE_FIELDS})
ANNOUNCEMENT_TIMEOUT_SECONDS = 20
SUBMISSION_WINDOW_SECONDS = 2
"""After half of the members have submitted, a session of the load waits this long for the others."""


class Session:
    """A session with its own topic and data. The light members' indexes follow the nodes'."""

    def __init__(self, cluster, seed, organizer=0, **fields):
        self.cluster, self.organizer = cluster, organizer
        self.market = generate_market(len(cluster.names), LANE_COUNT, seed, dense=True)
        self.acknowledged, self.attempted = set(), set()
        document = self.market.get_spec_document(f"topic-{seed}", "2027-01", **fields)
        self.is_exact = document["mode"] == "exact"
        self.id = wait_until(lambda: cluster.clients[organizer].create_session(document))

    def submit_input(self, member, timeout_seconds=TIMEOUT_SECONDS):
        client = self.cluster.clients[member]
        self.attempted.add(member)
        client.wait_for_announcement(self.id, timeout_seconds)
        client.submit_file(self.id, self.market.get_csv(member), ReadOptions(approve_terms=self.id))
        self.acknowledged.add(member)

    def submit_inputs(self, members):
        with ThreadPoolExecutor(len(members)) as executor:
            list(executor.map(self.submit_input, members))

    def submit_light_input(self, member, release, expected_code=0):
        path = self.cluster.directory / f"{self.id}-{member}.csv"
        path.write_bytes(self.market.get_csv(member))
        self.attempted.add(member)
        arguments = "session", "submit", self.id, path, "--approve-terms", self.id
        process = self.cluster.run_command(release, member, *arguments, expected_code=expected_code)
        if process.returncode == 0:
            self.acknowledged.add(member)
        return process

    def close(self):
        wait_until(lambda: self.cluster.clients[self.organizer].close_session(self.id))

    def check_result(self, members):
        """Check that `members` have one result, which counts every acknowledged input."""
        clients = [self.cluster.clients[member] for member in members]
        result, *other_results = (client.wait_for_result(self.id, TIMEOUT_SECONDS) for client in clients)
        assert other_results == [result] * len(other_results)
        counted = set(map(self.cluster.names.index, result.counted))
        assert self.acknowledged <= counted <= self.attempted, (self.id, self.acknowledged, counted)
        expected = self.market.compute_expected(counted)
        if self.is_exact:
            assert [lane.mean for lane in result.lanes] == list(map(expected.get_mean, range(LANE_COUNT)))
        return result


class MixedCluster:
    """`release` creates the cluster. Each node then gets a roster directory of its own, as on real hosts."""

    def __init__(self, directory, release, node_count, light_member_count, *options):
        self.directory = directory
        release.run_command(
            *("cluster", "up", "--directory", directory, "--nodes", node_count),
            *("--light-members", light_member_count, "--organizers", ORGANIZER_COUNT, *options),
        )
        self.processes = Cluster(directory)
        self.nodes, self.members = self.processes.nodes, list(range(node_count))
        records = [*self.nodes, *self.processes.light_members]
        self.names, self.config_files = (
            [item.name for item in records],
            [item.config_file for item in records],
        )
        self.clients = [Client(node.api_url, node.token) for node in self.nodes]
        self.releases = [release] * node_count
        self.processes.stop()
        for node in self.nodes:
            config_file, rosters = (
                node.log_file.with_name("peermean.toml"),
                node.log_file.with_name("rosters"),
            )
            config_file.write_text(config_file.read_text().replace("../../rosters", "rosters"))
            shutil.copytree(directory / "rosters", rosters)
        release.run_command("cluster", "restart", "--directory", directory)

    def close(self):
        for client in self.clients:
            client.close()
        self.processes.stop()

    def run_command(self, release, member, *arguments, expected_code=0):
        return release.run_command(
            *arguments, "--config", self.config_files[member], expected_code=expected_code
        )

    def read_json(self, release, member, *arguments):
        return json.loads(self.run_command(release, member, *arguments, "--json", expected_code=None).stdout)

    def restart_nodes(self, release, members):
        """`cluster restart` of release 0.6.0 starts only dead nodes."""
        options = [item for member in members for item in ("--node", self.names[member])]
        release.run_command("cluster", "restart", "--directory", self.directory, *options)
        for member in members:
            self.releases[member] = release

    def kill_node(self, member):
        self.nodes[member].send_signal(signal.SIGKILL)
        wait_until(lambda: self.nodes[member].get_running_pid() is None)

    @contextmanager
    def cut_off_nodes(self, members):
        """The caller has called `enable_cut_offs` before the cluster's start."""
        for member in members:
            self.nodes[member].send_signal(CUT_OFF_SIGNAL)
        yield
        for member in members:
            self.nodes[member].send_signal(RECONNECT_SIGNAL)

    def wait_for_health(self, members, status="ready"):
        wait_until(lambda: all(self.clients[member].get_health().status == status for member in members))

    def check_no_blame_or_failure(self):
        """Check that no node has accused a member, and that none has logged an exception."""
        for node, client in zip(self.nodes, self.clients, strict=True):
            observations = [item for session in client.list_sessions() for item in session.observations]
            assert observations == [], node.name
            assert "Traceback" not in node.log_file.read_text(), node.log_file


class Load:
    """Runs sessions one after another for each organizer. A member that fails to submit is left out."""

    def __init__(self, cluster, seed):
        self.sessions = []
        """Those that have finished."""
        self.finish_times = []
        self._cluster, self._stop_event = cluster, threading.Event()
        self._executor = ThreadPoolExecutor(ORGANIZER_COUNT)
        self._futures = [
            self._executor.submit(self._run_sessions, organizer, random.Random(f"{seed} {organizer}"))
            for organizer in range(ORGANIZER_COUNT)
        ]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._stop_event.set()
        self._executor.shutdown()
        self._raise_failures()

    def wait_for_new_session(self):
        """Wait until a session that has not been announced yet has finished."""
        count = len(self.sessions) + ORGANIZER_COUNT + 1
        wait_until(lambda: self._raise_failures() or len(self.sessions) >= count)

    def _raise_failures(self):
        for future in self._futures:
            if future.done():
                future.result()

    def _run_sessions(self, organizer, generator):
        while not self._stop_event.is_set():
            session = Session(
                self._cluster, generator.getrandbits(32), organizer, **generator.choice(LOAD_FIELDS)
            )
            self._run_session(session)
            self.finish_times.append(time.monotonic())
            self.sessions.append(session)

    def _run_session(self, session):
        executor = ThreadPoolExecutor(len(self._cluster.members))
        futures = [executor.submit(_try_submission, session, member) for member in self._cluster.members]
        wait_until(lambda: len(session.acknowledged) >= len(futures) // 2)
        wait(futures, timeout=SUBMISSION_WINDOW_SECONDS)
        session.close()
        session.check_result([session.organizer])
        executor.shutdown(wait=False)


def _try_submission(session, member):
    with suppress(PeermeanError):
        session.submit_input(member, ANNOUNCEMENT_TIMEOUT_SECONDS)
