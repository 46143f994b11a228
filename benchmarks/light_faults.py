"""Check the requests of light and full members on node processes during faults. Exit with 1 on a violation.

python -m benchmarks.light_faults --seed 1

Each round has one exact session. Owners submit, correct and withdraw at random, and light members lose their
state. Nodes are killed and paused, and each round adds one of `ROUND_FAULTS`. Right after its close, a fifth
of the nodes, half or all are killed. The check shares no code with the product: some choice of one possible
request per member must give the result's members and means.
"""

import argparse
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from peermean.api.config import CONFIG_FILE_NAME, load_config
from peermean.client import Client
from peermean.cluster.nodes import ClusterLightMember, ClusterNode, save_nodes
from peermean.cluster.plan import LOOPBACK_HOST, allocate_ports, create_plan
from peermean.cluster.processes import Cluster, create_cluster
from peermean.errors import PeermeanError
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, wait_until

ROSTER_CHANGES = tuple(
    f"{action} {member}" for action in ("add", "rekey", "suspend") for member in ("node", "light member")
)
ROUND_FAULTS = (*ROSTER_CHANGES, "empty disk", "kill all", "pause half")
KILLED_SHARES = (0.2, 0.5, 1.0)
MAX_KILL_DELAY_SECONDS = 0.3
"""From the acknowledgement of a close."""
LANE_NAMES = "ab"
MAX_COST = 100_000

Costs = tuple[int, ...] | None
"""None is no input."""


class LightFaultRun:
    def __init__(self, cluster: Cluster, seed: int, open_seconds: float) -> None:
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._nodes, self._light_members = list(cluster.nodes), list(cluster.light_members)
        self._random = random.Random(seed)
        self._open_seconds = open_seconds

    def run_round(self, fault: str) -> list[str]:
        """Return the violations."""
        lanes = [{"lane": name, "min": 0, "max": MAX_COST} for name in LANE_NAMES]
        spec = {"topic": fault, "period": "1", "lanes": lanes, "mode": "exact", "statistics": ["mean"]}
        organizer, members = self._nodes[0].create_client(), [*self._nodes, *self._light_members]
        session_id = wait_until(lambda: organizer.create_session(spec))
        deadline_seconds = time.monotonic() + self._open_seconds
        with ThreadPoolExecutor(len(members)) as executor:
            futures = {
                item.name: executor.submit(
                    self._send_requests, item, session_id, deadline_seconds + 3, self._random.getrandbits(32)
                )
                for item in members
            }
            self._apply_faults(fault, deadline_seconds)
            wait_until(lambda: organizer.close_session(session_id) or True)
            self._kill_closing_nodes(session_id)
        candidates = {name: future.result() for name, future in futures.items()}
        results = []
        for member in (item for item in [*self._nodes, *self._light_members] if item.name in candidates):
            with Client.from_config(member.config_file) as client:
                results.append(client.wait_for_result(session_id, TIMEOUT_SECONDS))
        self.counts["results"] += len(results)
        if any(result != results[0] for result in results):
            return [f"{fault}: the results differ"]
        self.counts["counted light inputs"] += sum(name.startswith("light") for name in results[0].counted)
        return [f"{fault}: {text}" for text in check_result(results[0], candidates)]

    def _send_requests(self, member, session_id: str, deadline_seconds: float, seed: int) -> list[Costs]:
        """Return the last acknowledged request, and each later one."""
        generator, is_light = random.Random(seed), member.name.startswith("light")
        candidates: list[Costs] = [None]
        time.sleep(generator.uniform(0, 3))
        while time.monotonic() < deadline_seconds:
            if is_light and generator.random() < 0.1:
                shutil.rmtree(Path(member.config_file).with_name("state"), ignore_errors=True)
                self.counts["lost light states"] += 1
            costs = tuple(generator.randrange(MAX_COST) for _ in LANE_NAMES)
            request = None if generator.random() < 0.15 else costs
            candidates.append(request)
            try:
                with Client.from_config(member.config_file) as client:
                    if request is None:
                        client.withdraw_input(session_id)
                    else:
                        rows = "".join(
                            f"{name},{cost}\n" for name, cost in zip(LANE_NAMES, costs, strict=True)
                        )
                        client.submit_file(session_id, f"lane,cost\n{rows}".encode())
                candidates, answer = [request], "acknowledged"
            except PeermeanError as error:
                answer = type(error).__name__
            self.counts[f"{'light' if is_light else 'full'} {answer}"] += 1
            time.sleep(max(min(generator.uniform(2, 12), deadline_seconds - time.monotonic()), 0))
        return candidates

    def _apply_faults(self, fault: str, deadline_seconds: float) -> None:
        """The organizer only has the faults of all nodes."""
        for step in itertools.takewhile(lambda _: time.monotonic() < deadline_seconds, itertools.count()):
            kind = fault if step == 2 else self._random.choice(("kill", "pause"))
            self.counts[kind] += 1
            count = len(self._nodes) // 2 if kind == "pause half" else 1 if kind == "empty disk" else 2
            nodes = self._nodes if kind == "kill all" else self._random.sample(self._nodes[1:], count)
            if kind in ROSTER_CHANGES:
                self._change_roster(*kind.split(maxsplit=1))
                continue
            for node in nodes:
                node.send_signal(signal.SIGSTOP if kind.startswith("pause") else signal.SIGKILL)
            time.sleep(self._random.uniform(1, 4))
            for node in nodes:
                node.send_signal(signal.SIGCONT)
                if kind == "empty disk":
                    shutil.rmtree(node.state_directory)
            self._cluster.start([node.name for node in nodes])

    def _kill_closing_nodes(self, session_id: str) -> None:
        share = self._random.choice(KILLED_SHARES)
        nodes = self._random.sample(self._nodes, round(share * len(self._nodes)))
        time.sleep(self._random.uniform(0, MAX_KILL_DELAY_SECONDS))
        with self._nodes[0].create_client() as organizer:
            self.counts[f"kills of {share:.0%} while {organizer.get_session(session_id).status}"] += 1
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        time.sleep(self._random.uniform(1, 4))
        self._cluster.start([node.name for node in nodes])

    def _change_roster(self, action: str, member_kind: str) -> None:
        members = self._nodes if member_kind == "node" else self._light_members
        if action == "add":
            members.append(self._add_member(is_light=member_kind != "node"))
        elif action == "rekey":
            config_file = self._random.choice(members[1:]).config_file
            self._wait_for_proposal(run_command("member", "rotate-key", "--propose", "-c", config_file))
        else:
            self._approve_changes("--suspend", members.pop(self._random.randrange(1, len(members))).name)

    def _add_member(self, is_light: bool) -> ClusterNode | ClusterLightMember:
        """The new member takes part from the next round on."""
        name = "light-added" if is_light else "member-added"
        directory, port = self._cluster.directory / name, allocate_ports(2)
        config_file, roster_file = str(directory / CONFIG_FILE_NAME), directory / "roster.json"
        addresses = "--address", f"{LOOPBACK_HOST}:{port}", "--api-address", f"{LOOPBACK_HOST}:{port + 1}"
        run_command("init", name, "--directory", directory, *(["--light"] if is_light else addresses))
        self._approve_changes("--add", directory / f"{name}.request.json")
        run_command("roster", "export", "--output", roster_file, "--config", self._nodes[0].config_file)
        run_command("roster", "install", roster_file, "--config", config_file)
        if is_light:
            return ClusterLightMember(name, config_file)
        config = load_config(Path(config_file))
        node = ClusterNode(
            name=name,
            api_url=f"http://{config.api_address}",
            token=config.token,
            state_directory=str(config.state_directory),
            neighbors=[],
            cheater=None,
            config_file=config_file,
        )
        save_nodes(self._cluster.directory, [*self._cluster.nodes, node])
        self._cluster.nodes.append(node)
        self._cluster.start([name])
        return node

    def _approve_changes(self, *options: object) -> None:
        proposal_id = run_command("roster", "propose", *options, "--config", self._nodes[0].config_file)
        for node in self._nodes:
            with suppress(AssertionError):  # A quorum may have applied it already.
                run_command("roster", "approve", proposal_id.strip(), "--yes", "--config", node.config_file)
        self._wait_for_proposal(proposal_id)

    def _wait_for_proposal(self, proposal_id: str) -> None:
        with self._nodes[0].create_client() as organizer:
            status = organizer.wait_for_proposal(proposal_id.strip(), TIMEOUT_SECONDS).status
        self.counts[f"proposals {status}"] += 1


def check_result(result, candidates: dict[str, list[Costs]]) -> list[str]:
    violations = [
        f"{name} is excluded with {result.excluded.get(name)!r} after the requests {requests}"
        for name, requests in candidates.items()
        if name not in result.counted and None not in requests
    ]
    choices = [set(filter(None, candidates[name])) for name in result.counted]
    sums = [round(lane.mean * lane.count) for lane in result.lanes]
    if not any(list(map(sum, zip(*inputs, strict=True))) == sums for inputs in itertools.product(*choices)):
        violations.append(f"no possible inputs of {result.counted} have the sums {sums}: {choices}")
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--light-members", type=int, default=8)
    parser.add_argument("--open-seconds", type=float, default=30)
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's temporary directory")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="light-faults-", dir=options.directory))
    plan = create_plan(options.nodes, seed=options.seed, light_member_count=options.light_members)
    cluster = create_cluster(directory, replace(plan, shares_rosters=False))
    run = LightFaultRun(cluster, options.seed, options.open_seconds)
    try:
        cluster.start()
        violations = [text for fault in ROUND_FAULTS for text in run.run_round(fault)]
    finally:
        cluster.stop()
        print(dict(sorted(run.counts.items())))
    for node in cluster.nodes:
        violations += [line for line in node.log_file.read_text().splitlines() if '"level": "error"' in line]
    print(*violations, f"violations: {len(violations)}", sep="\n")
    if not violations:
        shutil.rmtree(directory)
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
