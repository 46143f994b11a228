"""An old copy of a light member's state is noticed after amendments have replaced its gateways."""

import asyncio
import shutil
from collections import defaultdict
from contextlib import closing
from types import SimpleNamespace

import pytest

from peermean.api.light import TokenReply
from peermean.light.state_copies import check_state_copies, record_request
from peermean.light.store import COMPLETE_KEY, LightStore, initialize_light_state

NODES = [SimpleNamespace(name=f"node-{index}", address="host:1") for index in range(24)]


@pytest.mark.parametrize(
    ("is_restored", "left_count", "is_complete"), [(False, 0, True), (True, 0, False), (True, 8, False)]
)
@pytest.mark.parametrize("request_gateways", [NODES[:8], NODES[8:16]], ids=["first", "intermediate"])
def test_restored_store_is_incomplete(tmp_path, request_gateways, is_restored, left_count, is_complete):
    tokens = defaultdict(lambda: None)

    async def poll_gateways(members, query, reply_type):
        tokens.update({item.name: query.token for item in members if query.token})
        return [TokenReply(tokens[item.name]) for item in members]

    def run_operations(directory, operations, gateways, members=NODES):
        rosters = SimpleNamespace(list_gateways=lambda: gateways, latest=SimpleNamespace(members=members))
        with closing(LightStore(directory)) as store:
            for operation in operations:
                asyncio.run(operation(store, SimpleNamespace(poll_gateways=poll_gateways), rosters))
            store.commit()
            return store.read(COMPLETE_KEY) is not None

    initialize_light_state(directory := tmp_path / "state")
    assert run_operations(directory, [check_state_copies, record_request], NODES[:8])
    backup = shutil.copytree(directory, tmp_path / "backup")
    assert run_operations(directory, [check_state_copies, record_request], request_gateways)
    directory = backup if is_restored else directory
    assert run_operations(directory, [check_state_copies], NODES[16:], NODES[left_count:]) == is_complete
