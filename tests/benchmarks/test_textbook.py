import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.textbook.protocol import FAULT_BOUND, update_state
from benchmarks.textbook.simulation import SCENARIOS, compute_observer_error, generate_inputs, run_simulation
from peermean.cluster.plan import allocate_ports

INPUTS = generate_inputs(node_count=100, lane_count=10, seed=1)


def compute_reference_update(own, received):
    below, above = sorted(received[received < own]), sorted(received[received > own])
    return np.mean([own, *received[received == own], *below[FAULT_BOUND:], *above[:-FAULT_BOUND]])


def test_filter_kernel_matches_the_definition():
    sent, *received = np.random.default_rng(1).integers(0, 9, (9, 500)).astype(np.float64)
    expected = list(map(compute_reference_update, sent, np.transpose(received)))
    assert update_state(sent, tuple(received), is_filtered=True) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("scenario", "minimum_error", "maximum_error"),
    [
        ("masks", 0, 1e-9),
        ("masks, crashes", 0.1, np.inf),
        ("filter", 0.01, 0.2),
        ("masks, filter", 1, np.inf),
        ("masks, filter, cheaters", 20, np.inf),
    ],
)
def test_masks_are_exact_only_without_filter_and_faults(scenario, minimum_error, maximum_error):
    error = run_simulation(INPUTS, SCENARIOS[scenario], seed=1).compute_worst_error()
    assert minimum_error <= error <= maximum_error


@pytest.mark.parametrize("name", ["masks", "masks, filter"])
def test_observer_recovers_every_input(name):
    trace = run_simulation(INPUTS, SCENARIOS[name], seed=1)
    assert np.abs(trace.messages[0] - INPUTS).mean() > 10_000
    assert compute_observer_error(trace, SCENARIOS[name].is_filtered) < 1e-6


def test_two_host_slices_compute_the_mean_without_the_filter():
    command = [sys.executable, "-m", "benchmarks.textbook", "--no-filter", "--seed=1", "--nodes=10"]
    command += ["--lanes=100", "--sessions=3", "--batch-size=2"]
    command += ["--hosts=127.0.0.1,127.0.0.2", f"--first-port={allocate_ports(10)}"]
    processes = [
        subprocess.Popen(
            [*command, f"--host-index={index}"], cwd=Path(__file__).parents[2], stdout=subprocess.PIPE
        )
        for index in range(2)
    ]
    for process in processes:
        report = json.loads(process.communicate()[0])
        assert report["local_nodes"] == 5
        assert report["worst_error_percent"] < 1e-6
        assert 1 < report["bytes_per_node_session"] / (300 * 8 * 100 * 8) < 1.05
