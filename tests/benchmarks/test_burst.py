"""The burst benchmark builds the documented workload, and runs on real node processes."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.burst.checks import compute_outcome_digest
from benchmarks.burst.options import parse_hosts, parse_run
from benchmarks.burst.phases import PHASES
from benchmarks.burst.workload import Workload
from peermean.cluster.plan import allocate_ports, create_plan
from peermean.protocol.core.frames import encode
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.benchmarks.support import requires_link_emulation


def test_realistic_burst_has_new_lanes_rises_new_topics_and_prices():
    workload = Workload(create_plan(24, seed=1, first_port=12_000, organizer_count=3))
    options = parse_run("40:lanes=200", argparse.Namespace())
    first, second = workload.create_sessions(options), workload.create_sessions(options)
    continued = [
        (old.market, new.market)
        for old, new in zip(first, second, strict=True)
        if json.loads(old.document)["topic"] == json.loads(new.document)["topic"]
    ]
    assert [len(set(new.lane_names) - set(old.lane_names)) for old, new in continued] == [2] * 38
    rising_counts = [(new.base_costs > 1.4 * old.base_costs).sum() for old, new in continued]
    assert sorted(rising_counts) == [0] * 28 + [6] * 10
    assert sum("objective" in json.loads(session.document) for session in second) == 4
    assert {session.organizer for session in second} == {0, 1, 2}
    assert workload.create_warmup_sessions(options) == []
    assert len(workload.create_warmup_sessions(parse_run("40:workload=prices", options))) == 36


def test_runs_report_a_timeline_and_the_traffic_by_type(tmp_path):
    runs = "3,3:cheaters=unknown:fail=region:fail-share=0.1:fail-after=-0.5"
    options = f"--nodes 20 --lanes 100 --lead 1 --paused-share 0 --cheater-share 0.05 --runs {runs}".split()
    output = subprocess.run(
        [
            sys.executable,
            "-m",
            "benchmarks.burst",
            *options,
            "--strategies=max-input",
            *["--rush-rate=0.5", "--settle=0", "--idle-seconds=1"],
            "--directory",
            tmp_path,
        ],
        cwd=Path(__file__).parents[2],
        stdout=subprocess.PIPE,
        check=True,
    ).stdout
    _, first, second, idle = map(json.loads, output.splitlines())
    assert first["failures"] == second["failures"] == []
    assert second["submitters_counted_share"] == 1
    assert first["batch_acknowledgement_seconds"]["p50"] > 0
    assert first["first_submission_to_result_seconds"] > first["latency_seconds"]["p99"]
    assert first["busiest_node"]["megabytes_written"]["max"] > 0
    assert idle.keys() == {"idle_cpu_milliseconds_per_minute"}
    assert all("summed" in phases for phases in first["timeline"].values())
    assert len(first["timeline"]) > 0
    kilobytes = sum(item["kilobytes"] for item in first["traffic"].values())
    assert kilobytes == pytest.approx(1000 * first["megabytes_sent"], rel=0.25)
    assert not any(name.rpartition("/")[2].isdecimal() for name in first["traffic"])
    assert first["busiest_node"]["links"]["max"] >= 8


def test_light_members_of_two_hosts_submit_cheat_join_and_leave(tmp_path):
    options = [
        *["--nodes=12", "--light-members=16", "--light-cheater-share=0.06", "--light-workers=2"],
        *["--lanes=50", "--lead=2", "--paused-share=0", "--cheater-share=0", "--rush-rate=0.1"],
        *["--settle=0", "--idle-seconds=0", "--runs=1:joins=4:departures=4:changes-per-proposal=4,1"],
        *["--hosts=127.0.0.1,127.0.0.2", f"--first-port={allocate_ports(25) + 1}", f"--directory={tmp_path}"],
    ]
    hosts = [
        subprocess.Popen(
            [sys.executable, "-m", "benchmarks.burst", *options, f"--host-index={host_index}"],
            cwd=Path(__file__).parents[2],
            stdout=subprocess.PIPE,
        )
        for host_index in range(2)
    ]
    outputs = [host.communicate()[0] for host in hosts]
    assert [host.returncode for host in hosts] == [0, 0]
    _, first, second = map(json.loads, outputs[0].splitlines())
    assert first["light"]["amendment_seconds"]["max"] > 0
    # The second run has 15 honest light members again, and a download of the result.
    assert second["light"]["request_count"] >= 16
    assert first["submitters_counted_share"] == second["submitters_counted_share"] == 1
    assert second["roles"]["organizer"]["cpu_seconds"]["max"] > 0


@requires_link_emulation
def test_fast_and_slow_runs_share_a_cluster_with_an_uplink_per_member(tmp_path):
    options = [
        *["--nodes=12", "--light-members=2", "--light-workers=2", "--outbound-only-share=0.25"],
        *["--lanes=100", "--lead=1", "--paused-share=0", "--cheater-share=0", "--rush-rate=0", "--settle=0"],
        *["--idle-seconds=0", f"--directory={tmp_path}"],
        "--runs=1,1:uplink-mbit=8:round-trip-ms=80-120:slow-share=0.1:slow-uplink-mbit=2",
    ]
    command = [sys.executable, "-m", "benchmarks.burst", *options]
    output = subprocess.run(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, check=True).stdout
    _, fast, slow = map(json.loads, output.splitlines())
    assert tuple(slow["phases"]) == PHASES
    assert fast["phases"]["acknowledgements"]["shares"]["sending"] == 0
    assert slow["phases"]["acknowledgements"]["shares"]["sending"] > 0
    assert slow["phases"]["results"]["seconds"][0] > 3 * 0.08
    assert slow["light"]["acknowledgement_seconds"]["p50"] > 4 * 0.08
    assert {"regular", "outbound-only"} < slow["link_classes"].keys()
    assert slow["megabytes"]["Share/input"]["median"][0] > 0
    assert slow["routers"]["megabytes"] >= 0.9 * 12 * slow["megabytes_sent"] - 0.5


def test_each_host_has_one_node_and_some_have_no_honest_one(tmp_path):
    options = [
        *["--nodes=10", "--hosts=127.0.0.[1-10]", f"--first-port={allocate_ports(3) + 1}", "--runs=2"],
        *["--cheater-share=0.1", "--strategies=silent", "--lanes=50", "--lead=1", "--paused-share=0"],
        *[
            "--settle=0",
            "--idle-seconds=0.1",
            "--external-links",
            "--uplink-mbit=1000",
            f"--directory={tmp_path}",
        ],
    ]
    hosts = [
        subprocess.Popen(
            [sys.executable, "-m", "benchmarks.burst", *options, f"--host-index={host_index}"],
            cwd=Path(__file__).parents[2],
            stdout=subprocess.PIPE,
        )
        for host_index in range(10)
    ]
    outputs = [host.communicate()[0] for host in hosts]
    assert [host.returncode for host in hosts] == [0] * 10
    _, report, _ = map(json.loads, outputs[0].splitlines())
    assert report["phases"]["results"]["node_count"] == 9
    assert report["phases"]["acknowledgements"]["shares"]["sending"] > 0
    assert report["passes_per_session"] == 1


def test_host_ranges_are_expanded():
    assert parse_hosts("a,h[9-11].example") == ("a", "h9.example", "h10.example", "h11.example")


def test_outcome_digest_covers_the_totals_but_not_the_certificate():
    simulation = Simulation(member_count=12, seed=1)
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result([0])
    outcome = decode_outcome(simulation.nodes[0].engine.owner.get_outcome(session.id))
    opening = replace(outcome.progress.opening, total=bytes(len(outcome.progress.opening.total)))
    original, recertified, altered = (
        compute_outcome_digest(encode(replace(outcome, **changes)))
        for changes in (
            {},
            {"certificate": replace(outcome.certificate, digests=())},
            {"progress": replace(outcome.progress, opening=opening)},
        )
    )
    assert original == recertified != altered
