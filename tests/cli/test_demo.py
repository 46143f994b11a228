import re
import subprocess
import sys


def test_demo_checks_every_period_and_stops_its_cluster(tmp_path):
    command = [sys.executable, "-m", "peermean", "demo", "--lanes", "50"]
    completed = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert completed.returncode == 0, completed.stdout + completed.stderr
    for expected in (
        "published means and prices follow from the members' files",
        "plain price with the liar",
        "cheater: out-of-range  excluded",
        "All node processes have stopped",
    ):
        assert expected in completed.stdout
    shifts = re.findall(r"plain \w+ by ([\d.]+)%. The published \w+ is ([\d.]+)%", completed.stdout)
    assert len(shifts) == 12
    assert all(float(published) < float(plain) / 2 for plain, published in shifts)
