"""Writes `fixtures/` by running release a40baf7. It imports that release's modules, not the current ones.

    mkdir /tmp/release && git archive a40baf7 src | tar -x -C /tmp/release
    PYTHONPATH=/tmp/release/src python -P tests/upgrade/generate_fixtures.py tests/upgrade/fixtures

`withhold_messages` drops votes and attestations, so that some outcomes need shares as evidence.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from peermean.node.database import Database
from peermean.protocol.audit import participant
from peermean.protocol.opening.lane_committee import CommitteeMember
from peermean.protocol.outcome import render_result, verify_outcome
from peermean.roster import save_roster
from peermean.testing.cluster import create_cluster
from peermean.testing.cluster_plan import create_plan

from peermean.testing.cheaters import get_engine_class
from peermean.testing.freight import MAX_VOLUME, generate_market
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12
FIRST_PORT = 9410
"""Below the range from which other clusters take their ports. The roster fixes the addresses."""
LINKS = [{"terms": {"CHI-ATL": 1, "ATL-CHI": -1}, "min": 10, "max": 10}]
SESSION_FIELDS = {
    "mean": {},
    "rank": {"statistics": ["mean", "trimmed_mean", "quartiles"], "bucket_count": 9},
    "prices": {"max_volume": MAX_VOLUME, "objective": {"type": "quadratic", "constraints": LINKS}},
    "refused": {},
    "evidence": {},
    "open": {},
    "closed": {},
}
SIMULATED_CASES = [("two-dealings", 0), ("bad-shares", 1), ("out-of-range", 2), ("withhold", 0)]


def withhold_messages(vertex):
    """In topics `evidence` and `freight`, `vertex` gets 4 audit votes and lane masks get no attestation."""
    send_vote, release_attested = participant.send_vote, CommitteeMember._release_attested

    def is_affected(context):
        return context.layout.spec.topic in ("evidence", "freight")

    def send_vote_unless_withheld(context, *arguments):
        if not is_affected(context) or context.own_index not in context.roster.neighbors[vertex][:4]:
            send_vote(context, *arguments)

    def release_unless_withheld(member, *arguments):
        if not is_affected(member._context):
            release_attested(member, *arguments)

    participant.send_vote, CommitteeMember._release_attested = (
        send_vote_unless_withheld,
        release_unless_withheld,
    )


def run_sessions(cluster, exports):
    clients, sessions = [node.create_client() for node in cluster.nodes], {}
    for seed, (topic, fields) in enumerate(SESSION_FIELDS.items()):
        market = generate_market(MEMBER_COUNT, 3, seed, dense=True)
        session_id = clients[0].create_session(market.get_spec_document(topic, "2027-01", **fields))
        submitter_count = {"refused": 2, "mean": MEMBER_COUNT - 1}.get(topic, MEMBER_COUNT)
        files = [market.get_csv(index) for index in range(submitter_count)]
        sessions[topic] = {"id": session_id, "files": [file.decode() for file in files]}
        for client, file in zip(clients, files, strict=False):
            client.wait_for_announcement(session_id)
            client.submit_file(session_id, file)
        if topic in ("open", "closed"):
            continue
        clients[0].close_session(session_id)
        for client in clients:
            sessions[topic]["reason"] = client.wait_until_final(session_id).reason
        (exports / f"{topic}.outcome").write_bytes(clients[0].get_outcome(session_id))
        for file_format in ("json", "csv") if topic != "refused" else ():
            (exports / f"{topic}.{file_format}").write_bytes(
                clients[0].export_result(session_id, file_format)
            )
    time.sleep(3)
    for node in cluster.nodes[7:]:
        node.send_signal(signal.SIGKILL)
    clients[0].close_session(sessions["closed"]["id"])
    time.sleep(3)
    assert not clients[0].get_session(sessions["closed"]["id"]).is_final
    (exports / "sessions.json").write_text(json.dumps(sessions, indent=1))


def write_cluster(directory):
    """Five nodes are killed before the last close, so that it stays unfinished. The others stop cleanly."""
    (directory / "exports").mkdir()
    with tempfile.TemporaryDirectory() as site_directory:
        Path(site_directory, "sitecustomize.py").write_text(
            "import generate_fixtures\ngenerate_fixtures.withhold_messages(0)\n"
        )
        os.environ["PYTHONPATH"] += f":{site_directory}:{Path(__file__).parent.absolute()}"
        cluster = create_cluster(
            directory / "cluster", create_plan(MEMBER_COUNT, seed=1, first_port=FIRST_PORT)
        )
        try:
            cluster.start()
            run_sessions(cluster, directory / "exports")
        finally:
            cluster.stop()
    for path in [*directory.rglob("*.log"), *directory.rglob("*.pid")]:
        path.unlink()
    digests = {node.name: hash_records(node.state_directory) for node in cluster.nodes}
    (directory / "exports" / "records.json").write_text(json.dumps(digests, indent=1))


def clear_free_pages(path, is_used):
    """They hold the ciphertexts of deleted shares, which would make up most of the archive."""
    content = bytearray(path.read_bytes())
    for page, offset in enumerate(range(0, len(content), 4096)):
        if page >= len(is_used) or not is_used[page]:
            content[offset : offset + 4096] = bytes(4096)
    path.write_bytes(content)


def hash_records(state_directory):
    with tempfile.TemporaryDirectory() as copy:
        database = Database(shutil.copytree(state_directory, Path(copy, "state")))
        clear_free_pages(Path(state_directory, "store.db"), database._allocator._is_used)
        return {key: hashlib.sha256(database.read(key)).hexdigest() for key in database.list_keys()}


def write_simulated_outcome(directory, strategy, seed):
    """One member cheats, and a random one crashes during the session."""
    simulation = Simulation(24, seed, cheaters={5: get_engine_class(strategy)})
    session = FreightSession(
        simulation, lane_count=3, dense=True, **SESSION_FIELDS["rank" if seed % 2 else "mean"]
    )
    session.close()
    simulation.run_for(random.Random(seed).uniform(0, 0.1))
    simulation.crash(random.Random(seed).randrange(6, 24))
    simulation.wait_until_final(session.id, [0])
    outcome = simulation.nodes[0].engine.owner.get_outcome(session.id)
    verify_outcome(simulation.roster, outcome)
    (directory / f"{strategy}-{seed}.outcome").write_bytes(outcome)
    (directory / f"{strategy}-{seed}.json").write_bytes(render_result(simulation.roster, outcome))
    save_roster(simulation.roster, directory / "roster.json")


def main(output_directory):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_cluster(directory)
        (directory / "simulated").mkdir()
        withhold_messages(5)
        for strategy, seed in SIMULATED_CASES:
            write_simulated_outcome(directory / "simulated", strategy, seed)
        with tarfile.open(output_directory / "version1.tar.xz", "w:xz") as archive:
            for path in directory.iterdir():
                archive.add(path, path.name)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
