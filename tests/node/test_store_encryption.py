"""Without the key file, a store of protocol 7 shows no cost of its member."""

import asyncio
from pathlib import Path

import numpy as np
import pytest

from peermean.api.config import load_config
from peermean.client import Client
from peermean.errors import UnavailableError
from peermean.light.store import STORE_FILE_NAME
from peermean.membership.identity import Identity
from peermean.owner.automation.export_decisions import ExportSummary, SubmittedExport
from peermean.owner.automation.export_files import ExportOutline
from peermean.owner.automation.export_store import ExportStore
from peermean.storage.archive_file import ArchivedValue
from peermean.storage.database import Database
from peermean.storage.store import Store
from peermean.storage.store_format import StorageError
from tests.node.support import TIMEOUT_SECONDS, archive_sessions, wait_until
from tests.open_bugs.clusters import finish_session, run_members

COSTS = {"A": 1873.25, "B": 2419.61, "C": 3104.87}
FILE = "".join(["lane,cost\n", *(f"{lane},{cost}\n" for lane, cost in COSTS.items())]).encode()
SUBMISSION_KEY, OUTCOME_KEY = "roster/00/submission/01", "roster/00/outcome/01"


def run_with_store(directory, identity, function):
    async def run():
        store = Store(Database(directory), on_corruption=pytest.fail)
        try:
            if identity is not None:
                store.load_secrets(identity.store_secrets)
            return await function(store)
        finally:
            await store.close()

    return asyncio.run(run())


async def read_stored_values(store):
    """Read what anyone can who has the files."""
    return {key: store._read_stored_value(key) for key in store.list_keys("")}


def has_cost(value):
    """Search for each encoding of the last cost: in cents, as a number, a logarithm or a reading's level."""
    cost = COSTS["C"]
    numbers = [np.array(round(100 * cost), name) for name in ("<i4", ">i4")]
    numbers += [
        np.array(item, name)
        for item in (cost, np.log(cost), np.arcsinh(cost * 1e9))
        for name in ("<f4", "<f8", ">f8")
    ]
    return str(cost).encode() in value or any(number.tobytes() in value for number in numbers)


def check_other_key_is_refused(cluster, node):
    key_file = load_config(Path(node.config_file)).key_file
    identity = Identity.load(key_file)
    Identity.generate(node.name).save(key_file)
    with pytest.raises(UnavailableError, match="a key that key_file lacks"):
        cluster.start([node.name])
    identity.save(key_file)


@pytest.mark.parametrize("protocol_version", [6, 7])
def test_store_reveals_costs_only_while_release_0_6_0_must_read_it(tmp_path, protocol_version):
    lanes = [{"lane": name, "min": 400, "max": 6000} for name in COSTS]
    with run_members(tmp_path, protocol_version=protocol_version) as (cluster, clients):
        node, member = cluster.nodes[1], clients[1]
        finished_id, open_id = (
            clients[0].create_session({"topic": topic, "period": "2026-01", "lanes": lanes})
            for topic in ("finished", "open")
        )
        for client in clients:
            client.wait_for_announcement(open_id, TIMEOUT_SECONDS)
            client.submit_file(finished_id, FILE)
        member.submit_file(open_id, FILE)
        finish_session(clients, finished_id)
        cluster.stop()
        for is_archived in (False, True):
            if is_archived:
                archive_sessions(cluster, node)
            values = run_with_store(Path(node.state_directory), None, read_stored_values)
            revealing_keys = [key for key, value in values.items() if has_cost(value)]
            assert len(revealing_keys) >= 3 if protocol_version == 6 else revealing_keys == []
        if protocol_version == 7:
            check_other_key_is_refused(cluster, node)
        cluster.start()
        for session_id in (finished_id, open_id):
            lanes = wait_until(lambda session_id=session_id: member.get_input(session_id))
            assert {lane.lane: lane.cost for lane in lanes} == COSTS


@pytest.mark.parametrize("is_archived", [False, True])
def test_values_follow_the_key_file_and_survive_a_wrong_one(tmp_path, is_archived):
    values, identity = {SUBMISSION_KEY: b"own costs", OUTCOME_KEY: b"public sums"}, Identity.generate("acme")

    async def write_values(store):
        store.write(SUBMISSION_KEY + "-earlier", b"plain")
        store.enable_encryption()
        for key, value in values.items():
            store.write(key, value)
        if is_archived:
            await store.archive_values({key: ArchivedValue(value) for key, value in values.items()})

    async def read_values(store):
        return {key: store.read(key) for key in store.list_keys("roster/")}, store.list_lost_keys("")

    run_with_store(tmp_path, identity, write_values)
    stored_values = run_with_store(tmp_path, None, read_stored_values)
    assert b"own costs" not in stored_values[SUBMISSION_KEY]
    plain_values = {OUTCOME_KEY: b"public sums", SUBMISSION_KEY + "-earlier": b"plain"}
    with pytest.raises(StorageError, match="a key that key_file lacks"):
        run_with_store(tmp_path, Identity.generate("acme"), read_values)
    for successor in (identity.generate_successor(), Identity.generate("acme").add_retired_keys(identity)):
        assert run_with_store(tmp_path, successor, read_values) == (plain_values | values, [])


def test_outline_of_a_standing_file_is_encrypted(tmp_path):
    """It has the first field of some lines, which is the cost if that is the file's first column."""

    async def save_export(store):
        store.enable_encryption()
        export = SubmittedExport(ExportSummary(b"", b"", row_count=2), first_submitted_at=0)
        ExportStore(store).save_export("van", "01", export, ExportOutline((b"3104.87,",), (b"3104.87,",), 2))
        return await read_stored_values(store)

    assert not any(map(has_cost, run_with_store(tmp_path, Identity.generate("acme"), save_export).values()))


@pytest.mark.parametrize("protocol_version", [6, 7])
def test_light_store_reveals_costs_only_while_release_0_6_0_must_read_it(tmp_path, protocol_version):
    lanes = [{"lane": name, "min": 400, "max": 6000} for name in COSTS]
    with run_members(tmp_path, protocol_version=protocol_version, light_member_count=1) as (cluster, clients):
        session_id = clients[0].create_session({"topic": "van", "period": "2026-01", "lanes": lanes})
        config_file = Path(cluster.light_members[0].config_file)
        with Client.from_config(config_file) as member:
            member.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            member.submit_file(session_id, FILE)
        stored = (load_config(config_file).state_directory / STORE_FILE_NAME).read_bytes()
        assert has_cost(stored) == (protocol_version == 6)
        with Client.from_config(config_file) as member:
            assert {lane.lane: lane.cost for lane in member.get_input(session_id)} == COSTS
