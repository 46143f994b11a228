import subprocess
import sys


def test_demo_checks_both_sessions_and_stops_its_cluster(tmp_path):
    command = [sys.executable, "-m", "peermean", "demo", "--lanes", "50"]
    completed = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert completed.returncode == 0, completed.stdout + completed.stderr
    for expected in (
        "published means equal the direct computation",
        "published prices equal the direct computation",
        "cheater: out-of-range  excluded",
        "All node processes have stopped",
    ):
        assert expected in completed.stdout
