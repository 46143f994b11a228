"""Node processes with uplinks of 20 Mbit/s run 40 sessions of 2,000 lanes, from the announcement on."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from peermean.addresses import parse_address
from peermean.api.config import load_config, save_config
from peermean.cluster.plan import allocate_ports
from peermean.crypto.tls_certificates import compute_subject_name
from peermean.membership.identity import Identity
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.testing.freight import generate_market
from tests.network.throttling_proxy import ThrottlingProxy
from tests.node.support import run_cluster, wait_until

NODE_COUNT, SESSION_COUNT, LANE_COUNT = 9, 40, 2000
UPLINK_BITS_PER_SECOND = 20e6
GRACE_SECONDS = 120
"""So that a starved process excludes nobody."""
TIMEOUT_SECONDS = 600


@contextlib.contextmanager
def run_throttled_cluster(directory):
    proxies = []

    def add_proxy(cluster):
        routes = []
        for port, node in enumerate(cluster.nodes, allocate_ports(NODE_COUNT)):
            config = load_config(Path(node.config_file))
            name = compute_subject_name(Identity.load(config.key_file).signing_key)
            routes.append((parse_address(config.listen_address)[1], port, name))
            save_config(replace(config, listen_address=f"127.0.0.1:{port}"), Path(node.config_file))
        proxies.append(ThrottlingProxy(routes, UPLINK_BITS_PER_SECOND))
        stack.callback(proxies[0].close)

    with contextlib.ExitStack() as stack, run_cluster(directory, add_proxy, NODE_COUNT) as cluster:
        yield [stack.enter_context(node.create_client()) for node in cluster.nodes], proxies[0]


def submit_files(clients, session_ids, markets):
    """All members submit at the same time, each to one session after the other."""

    def submit_member_files(member):
        for session_id, market in zip(session_ids, markets, strict=True):
            clients[member].wait_for_announcement(session_id, TIMEOUT_SECONDS)
            clients[member].submit_file(session_id, market.get_csv(member))

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        list(executor.map(submit_member_files, range(NODE_COUNT)))


def count_entry_bytes(client):
    """Return the bytes of the encrypted frames that share the lane masks of admitted sessions."""
    return client.get_metrics().get('peermean_engine_events_total{event="bytes_Encrypted"}', 0)


def test_burst_is_announced_once_and_counts_every_member(tmp_path):
    markets = [generate_market(NODE_COUNT, LANE_COUNT, seed, dense=True) for seed in range(SESSION_COUNT)]
    documents = [
        market.get_spec_document(f"topic-{index}", "2027-01", grace_seconds=GRACE_SECONDS)
        for index, market in enumerate(markets)
    ]
    for document in documents:
        for index, lane in enumerate(document["lanes"]):
            lane["attributes"] = {"equipment": f"53-foot dry van with a liftgate, class {index}"}
    size = sum(len(encode_spec(decode_spec(json.dumps(document)))) for document in documents)
    with run_throttled_cluster(tmp_path) as (clients, proxy):
        session_ids = [wait_until(partial(clients[0].create_session, document)) for document in documents]

        def has_all_sessions(client):
            assert proxy.sent_byte_counts[0] - count_entry_bytes(clients[0]) < 2 * (NODE_COUNT - 1) * size
            return len(client.list_sessions()) == SESSION_COUNT

        for client in clients:
            wait_until(partial(has_all_sessions, client))
        assert proxy.sent_byte_counts[0] > size
        submit_files(clients, session_ids, markets)
        for session_id in session_ids:
            wait_until(partial(clients[0].close_session, session_id))
        for session_id, market in zip(session_ids, markets, strict=True):
            result, *others = (client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients)
            assert others == [result] * len(others)
            assert len(result.counted) == NODE_COUNT
            expected = market.compute_expected(range(NODE_COUNT))
            assert [lane.mean for lane in result.lanes] == list(map(expected.get_mean, range(LANE_COUNT)))


def test_burst_of_price_sessions_counts_every_member_without_a_grace_period(tmp_path):
    fields = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
    with run_throttled_cluster(tmp_path) as (clients, _):
        session_ids = []
        for index in range(SESSION_COUNT):
            market = generate_market(NODE_COUNT, LANE_COUNT, index, dense=True)
            document = market.get_spec_document(f"topic-{index}", "2027-01", **fields)
            session_ids.append(wait_until(partial(clients[0].create_session, document)))
            submit_files(clients, session_ids[-1:], [market])
        for session_id in session_ids:
            wait_until(partial(clients[0].close_session, session_id))
        for session_id in session_ids:
            assert clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).excluded == {}
