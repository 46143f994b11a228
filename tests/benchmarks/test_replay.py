"""The replay runs the production register on real processes, and fails if a snapshot lacks an entry."""

import subprocess
import sys


def test_replay_counts_every_acknowledged_entry_with_paused_holders():
    options = ["--repeats", "1", "--base", "member_count=128,entry_count=4,session_count=2"]
    process = subprocess.run(
        [sys.executable, "-m", "benchmarks.replay", *options], capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    assert "Traceback" not in process.stderr
    assert "close latency_ms" in process.stdout
