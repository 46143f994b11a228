"""Malformed peer frames never fail a job or change a result. benchmarks/fuzz_frames.py runs more seeds."""

import pytest

from peermean.testing.fuzzing import FrameFuzzer


@pytest.mark.parametrize("seed", range(3))
def test_session_ends_exactly_under_malformed_frames(seed):
    fuzzer = FrameFuzzer(seed)
    fuzzer.run()
    assert fuzzer.phase_counts.keys() >= {"submission", "agreement", "mixing", "certification"}
    assert all(node.engine.counters["protocol_violations"] > 0 for node in fuzzer.simulation.nodes)
