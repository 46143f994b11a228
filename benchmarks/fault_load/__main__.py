"""Run waves of sessions on real nodes during faults, and check the record. Exit with 1 on a violation.

local   do all of the following on this host, and stop the nodes
start   create and start this host's nodes; every host needs the same settings
run     drive this host's nodes, apply their faults and record; repeat it after a power loss
check   check the records of all hosts, once they are under one directory
"""

import argparse
import asyncio
import json
import os
import resource
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks.fault_load.availability import Availability, Partition
from benchmarks.fault_load.check import find_violations
from benchmarks.fault_load.cut_off import enable_cut_offs
from benchmarks.fault_load.faults import CUT_OFF, MASS_FAULT_SHARES
from benchmarks.fault_load.host import run_host
from benchmarks.fault_load.record import Start, align_times, read_records
from benchmarks.fault_load.replay import Replay
from benchmarks.fault_load.report import build_report
from benchmarks.fault_load.settings import Settings
from peermean.cluster.plan import PORTS_PER_NODE, allocate_ports
from peermean.cluster.processes import Cluster, create_cluster
from peermean.documents import load_document, save_document
from peermean.testing.cheaters import COORDINATOR_STRATEGIES

SETTINGS_FILE_NAME = "fault-load.json"
MAX_PRINTED_VIOLATIONS_PER_CHECK = 10
MAX_PRINTED_CHARACTERS = 1500
SETTING_DESCRIPTIONS = {
    "seed": "determines keys, tokens, data and faults",
    "first_port": "local: ignored, because it allocates free ports",
    "organizers": "those of the burst",
    "leader_strategies": f"each leads one of the first slots, of {', '.join(COORDINATOR_STRATEGIES)}",
    "cheating_waves": "this many initial waves have sessions of a cheating organizer",
    "mass_fault_delay_seconds": "a mass fault starts within this long after each close",
    "mass_fault_seconds": "its duration",
    "grace_seconds": "the grace period of one probe per wave",
    "amendments": "this many policy changes each start a new chain, at even intervals during the waves",
    "moves": "per wave, this many nodes restart from their own `node backup` while its sessions are open",
    "sessions": "per burst",
    "session_kinds": "announce only these, such as 'burst,exact,linked prices'; default: all",
    "wave_seconds": "from one wave's announcements to the next one's",
    "open_seconds": "from a wave's announcements to its close",
    "fault_seconds": "faults start until this long after each close",
    "mass_faults": f"one for each wave, of {', '.join(MASS_FAULT_SHARES)}",
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("command", choices=("local", "start", "run", "check"))
    add(
        "--directory",
        type=Path,
        help="start, run: the cluster directory; local: the parent of a temporary one",
    )
    add("--record-directory", type=Path, help="run, check: it must survive a power loss")
    add("--host-index", type=int, default=0, help="start, run: this host's index in --hosts")
    add("--lost-disk", action="store_true", help="start: this host replaces a destroyed one")
    add("--start-at", type=float, help="run: the Unix time of the first announcement; default: now")
    add("--timeout", type=float, default=180.0, help="seconds for startup, and for recovery after the faults")
    add("--processes", type=int, default=4, help="check: the number of worker processes")
    add("--lost-hosts", type=int, nargs="+", default=(), help="check: the indexes of destroyed hosts")
    add(
        "--partitions",
        type=parse_partition,
        nargs="+",
        default=(),
        metavar="START:END:HOSTS",
        help="check: seconds after the first --start-at, and the comma-separated indexes of isolated hosts",
    )
    settings = parser.add_argument_group("settings, for local and start")
    for name, default in msgspec.structs.asdict(Settings()).items():
        convert = split_list if isinstance(default, tuple) else type(default)
        flag = f"--{name.replace('_', '-')}"
        settings.add_argument(flag, type=convert, default=default, help=SETTING_DESCRIPTIONS.get(name))
    return parser.parse_args()


def split_list(text: str) -> tuple[str, ...]:
    return tuple(filter(None, text.split(",")))


def parse_partition(text: str) -> Partition:
    start, end, hosts = text.split(":")
    return Partition(float(start), float(end), tuple(map(int, split_list(hosts))))


def start_nodes(options: argparse.Namespace) -> None:
    settings = msgspec.convert(options, Settings, from_attributes=True)
    cluster = create_cluster(
        options.directory, settings.get_host_plan(options.host_index), options.host_index
    )
    save_document(settings, options.directory / SETTINGS_FILE_NAME)
    if options.lost_disk:
        for node in cluster.nodes:
            shutil.rmtree(node.state_directory)
    os.sync()
    if CUT_OFF in settings.mass_faults:
        enable_cut_offs(settings.first_port)
    cluster.start(timeout_seconds=options.timeout)


def record_run(options: argparse.Namespace) -> None:
    settings = load_document(options.directory / SETTINGS_FILE_NAME, Settings, "settings file")
    if CUT_OFF in settings.mass_faults:
        enable_cut_offs(settings.first_port)
    start = Start(settings, options.host_index, options.start_at or time.time())
    asyncio.run(run_host(Cluster(options.directory), start, options.record_directory, options.timeout))


def check_records(options: argparse.Namespace) -> bool:
    """Print the report and the violations, and return whether every promise held."""
    records = read_records(options.record_directory)
    if not records:
        sys.exit(f"directory {options.record_directory} holds no record")
    align_times(records)
    replay = Replay(records, options.lost_hosts, options.processes)
    availability = Availability(replay, options.partitions)
    for name, value in build_report(replay, availability).items():
        print(f"{name}: {json.dumps(value)}", flush=True)
    counts: Counter[str] = Counter()
    for check, session_id, description in find_violations(replay, availability):
        counts[check] += 1
        if counts[check] <= MAX_PRINTED_VIOLATIONS_PER_CHECK:
            session = replay.sessions.get(session_id)
            subject = f"session {session.number} ({session.kind}, {session_id[:12]}): " if session else ""
            print(f"{check}: {subject}{description[:MAX_PRINTED_CHARACTERS]}")
    print(f"violations: {json.dumps(counts)}")
    return not counts


def run_locally(options: argparse.Namespace) -> bool:
    """Keep the cluster's directory only after a failure."""
    options.directory = Path(tempfile.mkdtemp(prefix="fault-load-", dir=options.directory))
    options.record_directory = options.record_directory or options.directory / "records"
    options.first_port = allocate_ports(PORTS_PER_NODE * options.nodes)
    try:
        start_nodes(options)
        record_run(options)
    finally:
        Cluster(options.directory).stop()
    has_passed = check_records(options)
    if has_passed:
        shutil.rmtree(options.directory)
    else:
        print(f"the nodes' logs and disks are in {options.directory}")
    return has_passed


def main() -> None:
    options = parse_options()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    if options.command == "start":
        start_nodes(options)
    elif options.command == "run":
        record_run(options)
    elif options.command == "check":
        sys.exit(0 if check_records(options) else 1)
    else:
        sys.exit(0 if run_locally(options) else 1)


if __name__ == "__main__":
    main()
