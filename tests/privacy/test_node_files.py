"""Searches the logs, metrics and files of real node processes for the members' costs."""

import struct
import tempfile
from contextlib import closing
from pathlib import Path

import httpx
import numpy as np
import pytest

from peermean.crypto.field import encode_vector
from peermean.errors import InvalidInputError
from peermean.membership.protocols import PROTOCOLS
from peermean.statistics.layout import build_layout
from peermean.statistics.submission import Submission
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database
from tests.node.support import MEMBER_COUNT, TIMEOUT_SECONDS, run_cluster, wait_until

LANE_COUNT = 4
MAX_COST = 10**11
# Costs of 43 bits, so that no encoding of one occurs in random bytes by chance.
COSTS_IN_CENTS = np.random.default_rng(1).integers(50 * MAX_COST, 100 * MAX_COST, (MEMBER_COUNT, LANE_COUNT))
REJECTED_COST = "987654321012.34"


def format_cost(cents):
    return f"{cents // 100}.{cents % 100:02}"


def list_encodings(spec, costs):
    """Return `costs` as text, as binary numbers, and as adjacent elements of the encoded vector."""
    encodings = []
    for cents in costs.tolist():
        encodings += [str(cents).encode(), str(cents // 100).encode()]
        encodings += [struct.pack(f"{order}q", cents) for order in "<>"]
        encodings += [struct.pack(f"{order}d", value) for order in "<>" for value in (cents, cents / 100)]
    layout = build_layout(spec, MEMBER_COUNT, 5)
    witness = layout.build_witness(Submission(np.ones(LANE_COUNT, np.bool_), costs, None), b"")
    elements = layout.circuit.compute_output(witness)[layout.position_groups >= 0]
    return encodings + [encode_vector(pair) for pair in elements.reshape(-1, 2)]


def read_records(node):
    """Return (path, value) for each record in the store of `node`, decrypted with the key beside it."""
    path = Path(node.state_directory) / DATABASE_FILE_NAME
    with tempfile.TemporaryDirectory() as directory:
        back_up_database(path.parent, Path(directory, DATABASE_FILE_NAME))
        with closing(Database(Path(directory))) as copy:
            return {(path, copy.read(key)) for key in copy.list_keys()}


@pytest.mark.parametrize("protocol", PROTOCOLS.values(), ids=PROTOCOLS)
def test_costs_occur_only_in_the_state_directory_of_their_owner(tmp_path, protocol):
    lanes = [
        {"lane": f"lane-{index}", "min": MAX_COST // 1000, "max": MAX_COST} for index in range(LANE_COUNT)
    ]
    with run_cluster(tmp_path, protocol_version=protocol.version) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        session_id = clients[0].create_session({"topic": "topic", "period": "period", "lanes": lanes})
        for client, costs in zip(clients, COSTS_IN_CENTS.tolist(), strict=True):
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            with pytest.raises(InvalidInputError, match=REJECTED_COST):
                client.submit_file(session_id, f"lane,cost\nlane-0,{REJECTED_COST}\n".encode())
            rows = "".join(f"lane-{index},{format_cost(cents)}\n" for index, cents in enumerate(costs))
            client.submit_file(session_id, f"lane,cost\n{rows}".encode())
        clients[0].close_session(session_id)
        contents = set()

        def read_stores():
            contents.update(*map(read_records, cluster.nodes))
            return clients[0].get_session(session_id).status in ("done", "refused")

        # Shares are erased when a session ends, so the stores are also read while it runs.
        wait_until(read_stores)
        for client in clients:
            assert len(client.wait_for_result(session_id, TIMEOUT_SECONDS).counted) == MEMBER_COUNT
        read_stores()
        spec = clients[0].get_spec(session_id)
        metrics = b"".join(
            httpx.get(f"{node.api_url}/metrics", headers={"Authorization": f"Bearer {node.token}"}).content
            for node in cluster.nodes
        )
    contents.update((path, path.read_bytes()) for path in tmp_path.rglob("*") if path.is_file())
    contents.add((Path("metrics"), metrics))
    assert b"peermean_" in metrics
    assert all(node.log_file.stat().st_size for node in cluster.nodes)

    def find_paths(encodings):
        return {path for path, data in contents if any(encoding in data for encoding in encodings)}

    assert find_paths([REJECTED_COST.encode()]) == set()
    for node, costs in zip(cluster.nodes, COSTS_IN_CENTS, strict=True):
        paths = find_paths(list_encodings(spec, costs))
        # The owner's unencrypted submission is the positive control.
        expected_directories = set() if protocol.has_encrypted_store else {Path(node.state_directory)}
        assert {path.parent for path in paths} == expected_directories
        assert not any(path.stat().st_mode & 0o077 for path in paths)
