"""Stops a cluster of each release in a burst, starts the next release on its files, and checks the results.

    python -m tests.upgrade.check_live_upgrade --seed 1 /tmp/0.1.0/bin/peermean /tmp/0.2.0/bin/peermean

The arguments are the commands of installed releases, oldest first. This checkout follows the last one.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import httpx

from peermean.cluster.processes import Cluster
from peermean.testing.freight import MAX_VOLUME, generate_market
from tests.node.support import archive_sessions

MEMBER_COUNT = 12
TIMEOUT_SECONDS = 180
LINKS = [{"terms": {"CHI-ATL": 1, "ATL-CHI": -1}, "min": 10, "max": 10}]
TOPIC_FIELDS = {
    "mean": {},
    "weighted": {"statistics": ["mean", "weighted_mean"], "max_volume": MAX_VOLUME},
    "ranks": {"statistics": ["trimmed_mean", "median", "quartiles"]},
    "linked": {"max_volume": MAX_VOLUME, "objective": {"type": "quadratic", "constraints": LINKS}},
    "penalty": {"max_volume": MAX_VOLUME, "objective": {"type": "quadratic", "below_cost_penalty": 3}},
    "curve": {"objective": {"type": "curve", "max_slope": 5}},
}
WITHDRAWING_MEMBER = 1
KILL_PHASES = ("contribution", "agreement", "mixing", "done")


class UpgradeCheck:
    def __init__(self, directory, seed):
        self.directory = directory
        self.random = random.Random(seed)
        self.markets = {}
        self.exports = {}
        """Per session, what the first node that had finished it returned."""
        self.submissions = {}
        self.counted = {}
        """Per session, the members whose submission is not withdrawn."""
        self.clients = []

    def start_cluster(self, command, *arguments):
        subprocess.run(
            [command, "cluster", *(arguments or ["restart"]), "--directory", self.directory],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.clients = [
            httpx.Client(base_url=node.api_url, headers={"Authorization": f"Bearer {node.token}"}, timeout=60)
            for node in Cluster(self.directory).nodes
        ]

    def send_request(self, member, method, path, **options):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            response = self.clients[member].request(method, f"/v1/{path}", **options)
            if response.status_code not in (404, 503) or time.monotonic() > deadline:
                assert response.is_success, (member, method, path, response.text)
                return response
            time.sleep(0.05)

    def get_status(self, member, session_id):
        return self.send_request(member, "GET", f"sessions/{session_id}").json()

    def open_session(self, kind, mode, topic=None, submitter_count=MEMBER_COUNT, **fields):
        """`mode` is None for release 0.1.0, which has only exact sessions."""
        market = generate_market(MEMBER_COUNT, 8, self.random.getrandbits(32), dense=True)
        topic, period = topic or f"{kind} {mode or 'exact'}", str(len(self.markets))
        document = market.get_spec_document(topic, period, mode=mode, **TOPIC_FIELDS[kind], **fields)
        document = {name: value for name, value in document.items() if value is not None}
        session_id = self.send_request(0, "POST", "sessions", json=document).json()["id"]
        self.markets[session_id] = market if kind == "mean" and mode != "protected" else None
        for member in range(submitter_count):
            file, path = market.get_csv(member), f"sessions/{session_id}/input"
            file = convert_to_curves(file) if kind == "curve" else file
            self.send_request(member, "PUT", f"{path}?allow_repeat=true", content=file)
            self.submissions[member, session_id] = self.send_request(member, "GET", path).json()
        self.counted[session_id] = set(range(submitter_count))
        return session_id

    def withdraw_input(self, member, session_id, is_first_release):
        path = f"sessions/{session_id}/input"
        if is_first_release:
            self.send_request(member, "PUT", path, content=b"lane,cost\n")
        else:
            self.send_request(member, "DELETE", path)
        self.counted[session_id].remove(member)
        del self.submissions[member, session_id]

    def amend_roster(self, command):
        """Adopt a version with another policy, so that the open sessions belong to a superseded one."""

        def run_roster_command(node, *arguments):
            arguments = [command, "roster", *arguments, "--config", node.config_file]
            subprocess.run(arguments, check=True, cwd=directory, stdout=subprocess.DEVNULL)

        nodes, directory = Cluster(self.directory).nodes, Path(tempfile.mkdtemp(dir=self.directory))
        version = self.send_request(0, "GET", "node").json()["rosters"][-1]["version"] + 1
        run_roster_command(nodes[0], "amend", "--minimum-inputs", str(5 + (version + 1) % 2))
        for node in nodes:
            run_roster_command(node, "approve", "draft.json", "--yes")
        run_roster_command(nodes[0], "assemble", "draft.json", *directory.glob("*.approval.json"))
        for node in nodes:
            run_roster_command(node, "install", *directory.glob("roster-*.json"))
        for member in range(MEMBER_COUNT):
            while self.send_request(member, "GET", "node").json()["rosters"][-1]["version"] != version:
                time.sleep(0.1)

    def open_period(self, modes):
        return [self.open_session(kind, mode) for kind in TOPIC_FIELDS for mode in modes]

    def close_sessions(self, session_ids):
        for session_id in session_ids:
            self.send_request(0, "POST", f"sessions/{session_id}/close")

    def check_export(self, member, session_id):
        """Return the status. If it is final, compare the result with the first one that any node had."""
        status = self.get_status(member, session_id)
        export = {"reason": status.get("reason")}
        for file_format in ("json", "csv") if status["status"] == "done" else ():
            path = f"sessions/{session_id}/result?format={file_format}"
            export[file_format] = self.send_request(member, "GET", path).text
        if status["status"] in ("done", "refused"):
            expected = self.exports.setdefault(session_id, export)
            assert export == expected, (member, status["topic"], export, expected)
        if "json" in export and session_id in self.counted:
            counted = {int(name[-4:]) for name in json.loads(export["json"])["counted"]}
            assert counted == self.counted[session_id], (status["topic"], counted)
        if "json" in export and (market := self.markets.get(session_id)):
            result = json.loads(export["json"])
            totals = market.compute_expected(int(name[-4:]) for name in result["counted"])
            assert all(
                abs(lane["mean"] - totals.get_mean(index)) < 1e-6
                for index, lane in enumerate(result["lanes"])
            )
        return status

    def wait_for_sessions(self, session_ids):
        """Release 0.2.0 leaves a session delayed if 0.1.0 may have opened it and no node has its result."""
        deadline, statuses = time.monotonic() + TIMEOUT_SECONDS, Counter()
        for session_id in session_ids:
            for member in range(MEMBER_COUNT):
                while (status := self.check_export(member, session_id))["status"] not in ("done", "refused"):
                    if (
                        "must announce another period" in (status.get("reason") or "")
                        and session_id not in self.exports
                    ):
                        break
                    assert time.monotonic() < deadline, (member, status)
                    time.sleep(0.1)
            statuses["interrupted" if "upgrade" in (status.get("reason") or "") else status["status"]] += 1
        return dict(statuses)

    def check_submissions(self, session_ids):
        for (member, session_id), expected in self.submissions.items():
            if session_id in session_ids:
                assert self.send_request(member, "GET", f"sessions/{session_id}/input").json() == expected

    def start_burst(self, session_ids, member, phase):
        """Close the sessions, and wait until a random one has `phase` on `member`."""
        session_id = self.random.choice(session_ids)
        self.close_sessions(session_ids)
        while True:
            status = self.get_status(member, session_id)
            if status.get("phase") == phase or status["status"] in ("done", "refused"):
                return

    def stop_during_burst(self, command, session_ids, phase):
        """Stop the nodes as `cluster down` does, whose start would take longer than the burst."""
        cluster = Cluster(self.directory)
        self.start_burst(session_ids, 0, phase)
        phases = Counter(self.get_status(0, item).get("phase") for item in session_ids)
        cluster.stop()
        print("stopped in", dict(phases), flush=True)
        subprocess.run([command, "cluster", "down", "--directory", self.directory], check=True)

    def kill_during_burst(self, session_ids, phase):
        """Kill all but one node once that one has reached `phase`, and it after reading its results."""
        member, nodes = self.random.randrange(MEMBER_COUNT), Cluster(self.directory).nodes
        self.start_burst(session_ids, member, phase)
        time.sleep(0 if phase == "done" else self.random.uniform(0, 0.05))
        for node in nodes[:member] + nodes[member + 1 :]:
            node.send_signal(signal.SIGKILL)
        statuses = [self.check_export(member, item) for item in session_ids]
        nodes[member].send_signal(signal.SIGKILL)
        print(
            "killed in", dict(Counter(item.get("phase") or item["status"] for item in statuses)), flush=True
        )
        Cluster(self.directory).stop()


def convert_to_curves(file):
    rows = (line.split(",") for line in file.decode().splitlines()[1:])
    points = (
        f"{lane},{float(cost) + step:.2f},{abs(step)}" for lane, cost, _ in rows for step in (-50, 0, 50)
    )
    return "\n".join(["lane,price,cost", *points]).encode()


def run_releases(check, options):
    """Return the sessions that are still open, and the schedules."""
    open_ids, schedules = [], {"schedules": []}
    for index, command in enumerate(options.commands):
        check.start_cluster(command, *(() if index else ("up", "--nodes", str(MEMBER_COUNT))))
        is_first_release = check.send_request(0, "GET", "node").json()["version"] == "0.1.0"
        modes = [None] if is_first_release else ["exact", "protected"]
        session_ids = [*check.open_period(modes), check.open_session("mean", modes[0], "refused", 2)]
        check.close_sessions(session_ids)
        if not is_first_release:
            session_ids.append(check.open_session("mean", "protected", "cancelled"))
            check.send_request(0, "POST", f"sessions/{session_ids[-1]}/cancel")
            check.send_request(0, "PUT", f"sessions/{session_ids[1]}/schedule?every=quarter&open_hours=2000")
        print(command, check.wait_for_sessions(session_ids), flush=True)
        open_ids += [check.open_session(kind, modes[-1], f"open {kind}") for kind in TOPIC_FIELDS]
        check.withdraw_input(WITHDRAWING_MEMBER, open_ids[-len(TOPIC_FIELDS)], is_first_release)
        if options.amend:
            check.amend_roster(command)
            open_ids.append(check.open_session("mean", modes[0], "open after the amendment"))
        burst_ids = check.open_period(modes)
        check.open_session("mean", modes[-1], "deadline", closes_at=time.time() + 15)
        if not is_first_release:  # By now the schedule has announced a session, which has moved `next_run`.
            schedules = check.send_request(0, "GET", "schedules").json()
        phase = KILL_PHASES[options.seed % len(KILL_PHASES)]
        if options.down:
            check.stop_during_burst(command, burst_ids, phase)
        else:
            check.kill_during_burst(burst_ids, phase)
    return open_ids, schedules


def run_checkout(check, open_ids, schedules):
    command = Path(sys.executable).with_name("peermean")
    check.start_cluster(command)
    started_at_seconds = time.monotonic()
    check.close_sessions(open_ids)
    assert check.wait_for_sessions(open_ids).keys() == {"done"}
    print(
        f"{len(open_ids)} open sessions finished in {time.monotonic() - started_at_seconds:.1f} s", flush=True
    )
    check.check_submissions([*open_ids, *(key for key, item in check.exports.items() if "json" in item)])
    upgraded_schedules = check.send_request(0, "GET", "schedules").json()["schedules"]
    for schedule, expected in zip(upgraded_schedules, schedules["schedules"], strict=True):
        assert {name: schedule[name] for name in expected} == expected
    print("upgraded", check.wait_for_sessions(check.markets), flush=True)
    session_ids = check.open_period(["exact", "protected"])
    check.close_sessions(session_ids)
    assert check.wait_for_sessions(open_ids + session_ids).keys() == {"done"}
    cluster = Cluster(check.directory)
    cluster.stop()
    for node in cluster.nodes:
        archive_sessions(cluster, node)
    check.start_cluster(command)
    print("archived", check.wait_for_sessions(check.markets), flush=True)
    backups = {check.directory / f"{node.name}.backup": node for node in cluster.nodes[:2]}
    for path, node in backups.items():
        subprocess.run([command, "node", "backup", path, "--config", node.config_file], check=True)
    cluster.stop()
    for path, node in backups.items():
        shutil.rmtree(node.state_directory)
        Path(node.state_directory).mkdir(0o700)
        path.rename(Path(node.state_directory, "store.db"))
    shutil.rmtree(cluster.nodes[-1].state_directory)
    check.start_cluster(command)
    session_ids = check.open_period(["protected"])
    check.close_sessions(session_ids)
    assert check.wait_for_sessions(session_ids).keys() == {"done"}
    print("restored", check.wait_for_sessions(check.markets), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("commands", nargs="+")
    parser.add_argument("--seed", type=int, default=0, help="selects the data and the phase of the kill")
    parser.add_argument("--down", action="store_true", help="stop the nodes instead of killing them")
    parser.add_argument("--amend", action="store_true", help="amend the roster while sessions are open")
    options = parser.parse_args()
    check = UpgradeCheck(Path(tempfile.mkdtemp(prefix="peermean-upgrade-")), options.seed)
    print(f"{check.directory} remains if a check fails", flush=True)
    try:
        run_checkout(check, *run_releases(check, options))
    finally:
        Cluster(check.directory).stop()
    shutil.rmtree(check.directory)


if __name__ == "__main__":
    main()
