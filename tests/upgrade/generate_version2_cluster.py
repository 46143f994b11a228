"""Writes `fixtures/version2-cluster.tar.xz` by running release 74fd1be, whose modules it imports.

mkdir /tmp/release && git archive 74fd1be src | tar -x -C /tmp/release
PYTHONPATH=/tmp/release/src python -P tests/upgrade/generate_version2_cluster.py tests/upgrade/fixtures
"""

import hashlib
import json
import sys
import tarfile
import tempfile
import time
from contextlib import closing
from pathlib import Path

from peermean.testing.cluster import create_cluster
from peermean.testing.cluster_plan import create_plan

from peermean.storage.database import Database
from peermean.testing.freight import generate_market

MEMBER_COUNT = 12
FIRST_PORT = 9450
"""Below the range from which other clusters take their ports. The roster fixes the addresses."""
SESSIONS = {
    "first": ("van", "2027-01", "protected"),
    "second": ("van", "2027-02", "protected"),
    "exact": ("reefer", "2027-01", "exact"),
    "refused": ("flatbed", "2027-01", "exact"),
    "open": ("van", "2027-03", "protected"),
}


def run_sessions(cluster, exports):
    clients, session_ids = [node.create_client() for node in cluster.nodes], {}
    market = generate_market(MEMBER_COUNT, 3, 1, dense=True)
    for name, (topic, period, mode) in SESSIONS.items():
        market = market.advance_period()
        document = market.get_spec_document(topic, period, mode=mode)
        session_id = session_ids[name] = clients[0].create_session(document)
        for index, client in enumerate(clients):
            client.wait_for_announcement(session_id)
            if name != "refused":
                client.submit_file(session_id, market.get_csv(index))
        if name != "open":
            clients[0].close_session(session_id)
            for client in clients:
                client.wait_until_final(session_id)
            (exports / f"{name}.outcome").write_bytes(clients[0].get_outcome(session_id))
        if name not in ("open", "refused"):
            (exports / f"{name}.json").write_bytes(clients[0].export_result(session_id))
    (exports / "sessions.json").write_text(json.dumps(session_ids, indent=1))
    time.sleep(30)  # The shares are erased after the instances have lingered.


def hash_records(state_directory):
    """Also clear the free pages, whose ciphertexts would make up most of the fixture."""
    with closing(Database(Path(state_directory))) as database:
        content = bytearray(database.path.read_bytes())
        for page, offset in enumerate(range(0, len(content), 4096)):
            if database._allocator._is_used[page : page + 1] != b"\1":
                content[offset : offset + 4096] = bytes(4096)
        database.path.write_bytes(content)
        return {key: hashlib.sha256(database.read(key)).hexdigest() for key in database.list_keys()}


def main(output_directory):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "exports").mkdir()
        plan = create_plan(MEMBER_COUNT, seed=1, first_port=FIRST_PORT)
        cluster = create_cluster(directory / "cluster", plan)
        try:
            cluster.start()
            run_sessions(cluster, directory / "exports")
        finally:
            cluster.stop()
        for path in [*directory.rglob("*.log"), *directory.rglob("*.pid")]:
            path.unlink()
        digests = {node.name: hash_records(node.state_directory) for node in cluster.nodes}
        (directory / "exports" / "records.json").write_text(json.dumps(digests, indent=1))
        with tarfile.open(output_directory / "version2-cluster.tar.xz", "w:xz") as archive:
            for path in directory.iterdir():
                archive.add(path, path.name)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
