"""The benchmark's options. An entry of `--runs` overrides those of a run, as in `40:workload=calm:lead=1`."""

import argparse
import copy
import json
import os
import re
from pathlib import Path

from benchmarks.burst.uplinks import has_link_conditions
from benchmarks.burst.workload import WORKLOADS

STRATEGIES = "silent,out-of-range,max-input,drift,equivocate,withhold,slow,false-load"


def parse_options(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter, parents=[_create_run_parser()]
    )
    add = parser.add_argument_group("cluster").add_argument
    add("--nodes", type=int, default=1000)
    add("--light-members", type=int, default=0, help="each submits to each session, one request at a time")
    add("--light-batches", action="store_true", help="a light member submits all its sessions in one request")
    add("--light-cheater-share", type=float, default=0.02)
    add("--light-workers", type=int, default=2 * os.cpu_count(), help="concurrent light members per host")
    add("--degree", type=int, default=8)
    add("--runs", default="40,40,40,40,1", help="sessions per run; in the first run, every topic is new")
    add("--organizers", type=int, default=3)
    add("--honest-runs", type=int, default=0, help="runs before the cheaters start to cheat")
    add("--cheater-share", type=float, default=0.02)
    add("--strategies", default=STRATEGIES)
    add("--outbound-only-share", type=float, default=0, help="of the nodes; these accept no connections")
    add("--congestion-control", default="cubic", help="TCP's default algorithm on the emulated links")
    add("--external-links", action="store_true", help="emulate nothing: the network has the runs' links")
    add("--hosts", type=parse_hosts, default=("127.0.0.1",), help="such as 10.0.0.1,10.0.0.2 or 'h[0-255]'")
    add("--host-index", type=int, default=0)
    add("--first-port", type=int, help="required with several hosts; the port below it is the rendezvous")
    add("--seed", type=int, default=1)
    add("--idle-seconds", type=float, default=30.0, help="after the last run, to measure the idle CPU time")
    add("--directory", type=Path, help="parent of the nodes' temporary directory")
    add("--failure-directory", type=Path, default=Path("build"), help="for the inputs of failed checks")
    return parser.parse_args()


def parse_hosts(text: str) -> tuple[str, ...]:
    hosts = []
    for item in text.split(","):
        if match := re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", item):
            hosts += [f"{match[1]}{number}{match[4]}" for number in range(int(match[2]), int(match[3]) + 1)]
        else:
            hosts.append(item)
    return tuple(hosts)


def needs_emulation(options: argparse.Namespace) -> bool:
    if options.external_links or not any(map(has_link_conditions, list_runs(options))):
        return False
    if len(options.hosts) > 1:
        raise SystemExit(
            "links are emulated on one host only: shape the hosts' network, and add --external-links"
        )
    return True


def list_runs(options: argparse.Namespace) -> list[argparse.Namespace]:
    runs = [parse_run(text, options) for text in options.runs.split(",")]
    for index, run in enumerate(runs):
        run.earlier_joins = sum(earlier.joins for earlier in runs[:index])
        if run.rate and options.light_members:
            raise SystemExit("a run with a rate has no light members")
    return runs


def parse_run(text: str, defaults: argparse.Namespace) -> argparse.Namespace:
    """Return `defaults` with the settings of `text`, an entry of `--runs`."""
    session_count, *settings = text.split(":")
    options = _create_run_parser().parse_args([f"--{setting}" for setting in settings], copy.copy(defaults))
    options.name, options.session_count = text, int(session_count)
    return options


def _parse_range(text: str) -> tuple[float, float]:
    """Accept `60` and `20-160`."""
    low, _, high = text.partition("-")
    if not 0 <= float(low) <= float(high or low):
        raise ValueError(text)
    return float(low), float(high or low)


def _create_run_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    add = parser.add_argument_group("all runs, or one entry of --runs").add_argument
    add("--workload", choices=WORKLOADS, default="realistic")
    add("--lanes", type=int, default=2000)
    add("--dense", action="store_true", help="every member has every lane")
    add("--session-fields", type=json.loads, default={}, help="JSON added to each session")
    add(
        "--concurrent-submissions",
        type=int,
        help="of the full members, per host; default: 400, or all with an uplink limit",
    )
    add("--lead", type=float, default=7.0, help="seconds of the deadline rush before each close")
    add("--rush-rate", type=float, default=0.05, help="its requests per second, per node of the cluster")
    add("--settle", type=float, default=7.0, help="seconds after the results, for histories and archiving")
    add("--rate", type=float, default=0, help="sessions closed per second; default: all at once")
    add(
        "--open-seconds",
        type=float,
        default=15,
        help="with a rate: from a session's submissions to its close",
    )
    add("--spread", type=float, default=0, help="seconds over which the closes are spread")
    add("--uplink-mbit", type=float, default=0, help="of each member; default: no limit")
    add("--round-trip-ms", type=_parse_range, default=(0, 0), help="such as 60, or 20-160")
    add("--slow-share", type=float, default=0, help="of the members; these have --slow-uplink-mbit")
    add("--slow-uplink-mbit", type=_parse_range, default=(2, 5), help="default: 2-5")
    add("--router-queue-ms", type=float, default=250, help="a packet that would wait longer is dropped")
    add("--paused-share", type=float, default=0.05)
    add("--pause-from", choices=("announcement", "rush"), default="announcement")
    add(
        "--cheaters",
        choices=("same", "unknown", "varied"),
        default="same",
        help="before the run, other members become the cheaters, or each changes its strategy",
    )
    add(
        "--fail",
        choices=("host", "region", "coordinator", "proposer", "slow-coordinator"),
        help="the nodes that are also stopped; a slow-coordinator instead delays its slot",
    )
    add("--fail-share", type=float, default=0.25, help="share of the nodes in the region: the last hosts")
    add("--fail-after", type=float, default=0.0, help="seconds after the first close; may be negative")
    add("--fail-seconds", type=float, default=60.0, help="duration, unless the live nodes finish earlier")
    add("--joins", type=int, default=0, help="light members that join while the sessions are open")
    add("--departures", type=int, default=0, help="light members that are suspended or expelled meanwhile")
    add("--changes-per-proposal", type=int, default=10, help="the last proposal is approved at the close")
    add("--timeout", type=float, default=300.0, help="seconds to wait for results")
    return parser
