"""Blocks an organizer on release 0.3.0, upgrades the cluster, and checks that its sessions spread and end.

python -m tests.upgrade.check_blocked_organizer OLD_PEERMEAN_COMMAND
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from peermean.cluster.processes import Cluster
from peermean.membership.roster_directory import load_roster_directory
from peermean.protocol.sessions.outcome import verify_outcome
from tests.protocol.transfer_support import create_document
from tests.upgrade.check_live_upgrade import UpgradeCheck

NODE_COUNT = 9
BLOCKING_DOCUMENTS = [
    create_document("rounded", max=3000 * 1.1, default_price=3000 * 1.1),
    create_document("large", lane_count=30_000, name="路" * 195),
    create_document("later"),
]


def announce_session(check, document):
    content = json.dumps(document, ensure_ascii=False).encode()
    return check.send_request(0, "POST", "sessions", content=content).json()["id"]


def finish_session(check, session_id, document):
    """Return the result, which must count every member and be the same on all."""
    for member in range(NODE_COUNT):
        content = f"lane,cost\n{document['lanes'][0]['lane']},{1000 + 100 * member}\n".encode()
        check.send_request(member, "PUT", f"sessions/{session_id}/input?allow_repeat=true", content=content)
    check.send_request(0, "POST", f"sessions/{session_id}/close")
    return read_result(check, session_id)


def read_result(check, session_id):
    results = set()
    for member in range(NODE_COUNT):
        check.send_request(member, "GET", f"sessions/{session_id}?wait=50")
        results.add(check.send_request(member, "GET", f"sessions/{session_id}/result").content)
    (result,) = results
    assert len(json.loads(result)["counted"]) == NODE_COUNT
    return result


def main(old_command, directory):
    check, old_document = UpgradeCheck(directory, seed=0), create_document("finished", default_price=6000)
    check.start_cluster(old_command, "up", "--nodes", str(NODE_COUNT), *sys.argv[2:])
    old_id = announce_session(check, old_document)
    old_result = finish_session(check, old_id, old_document)
    session_ids = [announce_session(check, document) for document in BLOCKING_DOCUMENTS]
    time.sleep(10)
    assert check.clients[1].get(f"/v1/sessions/{session_ids[-1]}").status_code == 404, "nothing is blocked"
    Cluster(directory).stop()
    check.start_cluster(Path(sys.executable).with_name("peermean"))
    assert read_result(check, old_id) == old_result
    assert announce_session(check, old_document) == old_id
    for session_id, document in zip(session_ids, BLOCKING_DOCUMENTS, strict=True):
        finish_session(check, session_id, document)
    (roster,) = load_roster_directory(directory / "rosters")
    for session_id in (old_id, *session_ids):
        verify_outcome(roster, check.send_request(1, "GET", f"sessions/{session_id}/outcome").content)
    print(f"{len(session_ids)} blocked sessions have ended")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        try:
            main(sys.argv[1], Path(name))
        finally:
            Cluster(Path(name)).stop()
