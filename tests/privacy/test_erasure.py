"""Searches the raw files of real node processes for shares, offsets and prekeys after the outcome."""

import signal
import tarfile
import time
from pathlib import Path

from peermean.protocol.entry.prekey_store import SECRET_PREFIX
from peermean.storage.backup import back_up_store
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.store_format import (
    CIPHER_KEY_SIZE,
    CorruptionError,
    ValueLocation,
    read_headers,
    read_log,
)
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until

ERASURE_TIMEOUT_SECONDS = 180
PREFIXES = {
    "shares": "entry/shares/record/",
    "share keys": "entry/shares/key/",
    "offsets": "entry/offsets/record/",
    "offset keys": "entry/offsets/key/",
    "prekeys": f"{SECRET_PREFIX}1/",  # It serves the session that slot 0 or 1 admits.
}


def read_traces(path):
    """Return by kind each small value, and the cipher key of each large one, in the store file at `path`."""
    with path.open("rb") as file:
        index = read_log(file.fileno(), read_headers(file.fileno())[0]).index
    traces = {
        key: entry.cipher_key if isinstance(entry, ValueLocation) else entry for key, entry in index.items()
    }
    return {
        kind: {trace for key, trace in traces.items() if prefix in key and len(trace) >= CIPHER_KEY_SIZE}
        for kind, prefix in PREFIXES.items()
    }


def find_kinds(directory, traces):
    """Return the kinds that occur in any file under `directory`, in used or unused pages."""
    data = b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())
    return {kind for kind, values in traces.items() if any(value in data for value in values)}


def test_secrets_leave_the_disk_after_the_outcome_and_backups_have_no_prekeys(tmp_path):
    lanes = [{"lane": f"lane-{index}", "min": 1, "max": 1000} for index in range(4)]
    rows = "lane,cost\n" + "".join(f"lane-{index},{index + 10}\n" for index in range(4))
    with run_cluster(tmp_path / "cluster") as cluster:
        *nodes, absent_node = cluster.nodes
        clients, directories = (
            [node.create_client() for node in nodes],
            [Path(node.state_directory) for node in nodes],
        )
        session_id = clients[0].create_session({"topic": "topic", "period": "period", "lanes": lanes})
        absent_node.create_client().wait_for_announcement(session_id, TIMEOUT_SECONDS)
        absent_node.send_signal(signal.SIGSTOP)  # So the verifiers store its offsets.
        try:
            for client in clients:
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                client.submit_file(session_id, rows.encode())
        finally:
            absent_node.send_signal(signal.SIGCONT)

        def read_all_traces():
            try:
                return [read_traces(directory / DATABASE_FILE_NAME) for directory in directories]
            except CorruptionError:  # A checkpoint has replaced the log meanwhile.
                return None

        traces = wait_until(read_all_traces)
        assert set().union(*map(find_kinds, directories, traces)) == set(PREFIXES)
        back_up_store(directories[0], tmp_path / "backup")
        with tarfile.open(tmp_path / "backup") as backup:
            (tmp_path / DATABASE_FILE_NAME).write_bytes(backup.extractfile(DATABASE_FILE_NAME).read())
        copied = read_traces(tmp_path / DATABASE_FILE_NAME)
        assert copied["shares"]
        assert not any(secret in (tmp_path / "backup").read_bytes() for secret in traces[0]["prekeys"])
        clients[0].close_session(session_id)
        clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
        deadline = time.monotonic() + ERASURE_TIMEOUT_SECONDS
        while kinds := set().union(*map(find_kinds, directories, traces)):
            assert time.monotonic() < deadline, f"the disks still have {kinds}"
            time.sleep(2)
