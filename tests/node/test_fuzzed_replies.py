"""Corrupted replies and join requests are rejected with the documented errors, and change no answer."""

import asyncio
import json
import random
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from peermean.client import Client
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import InvalidInputError
from peermean.light.gateways import Gateways
from peermean.membership.identity import Identity
from peermean.membership.invitations import Invitation, JoinReply
from peermean.membership.roster import FAULT_BOUND, RosterDocument, verify_document, verify_succession
from peermean.membership.roster_directory import load_latest_roster
from peermean.network.guests import send_guest_request
from peermean.protocol.sessions.outcome import compute_result, verify_outcome
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from tests.light.test_light_commands import NODE_COUNT, approve_changes, close_session, open_session
from tests.node.support import TIMEOUT_SECONDS

SEED = 1
CORRUPTION_COUNT = 300


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    plan = create_plan(NODE_COUNT, seed=1, light_member_count=1)
    cluster = create_cluster(tmp_path_factory.mktemp("replies"), plan)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


def corrupt_message(data, generator):
    """A flipped bit also reaches strings and nested encodings."""
    if generator.random() < 0.5:
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.encode(corrupt_value(msgspec.msgpack.decode(data), generator, NODE_COUNT))
    corrupted = bytearray(data)
    corrupted[generator.randrange(len(data))] ^= 1 << generator.randrange(8)
    return bytes(corrupted)


def load_cluster_roster(cluster):
    return load_latest_roster(cluster.directory / "rosters")


def test_light_member_gets_right_answers_despite_corrupted_replies_of_two_gateways(cluster, monkeypatch):
    generator, send_query = random.Random(SEED), Gateways._send_query
    cheater_names, query_counts = [], Counter()

    async def send_query_to_cheaters(gateways, gateway, query):
        if len(cheater_names) < FAULT_BOUND and gateway.name not in cheater_names:
            cheater_names.append(gateway.name)
        reply = await send_query(gateways, gateway, query)
        if gateway.name not in cheater_names:
            await asyncio.sleep(0.02)  # The corrupted replies arrive first.
        elif reply:
            query_counts[type(query)] += 1
            return corrupt_message(reply, generator)
        return reply

    monkeypatch.setattr(Gateways, "_send_query", send_query_to_cheaters)
    approve_changes(cluster, "--policy", "minimum_inputs=6")
    session_id = open_session(cluster, "gateways")
    with Client.from_config(Path(cluster.light_members[0].config_file)) as client:
        client.submit_file(session_id, b"lane,cost\na,210\n")
        close_session(cluster, session_id)
        assert client.wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0].mean == 110
        for _ in range(20):
            assert client.get_session(session_id).status == "done"
    assert len(query_counts) > 3


def test_corrupted_roster_is_rejected_or_has_the_same_id(cluster):
    generator, previous = random.Random(SEED), load_cluster_roster(cluster)
    approve_changes(cluster, "--policy", "minimum_inputs=7")
    expected, decoder = load_cluster_roster(cluster), msgspec.msgpack.Decoder(RosterDocument)
    for _ in range(CORRUPTION_COUNT):
        data = corrupt_message(msgspec.msgpack.encode(expected.document), generator)
        with suppress(ProtocolViolationError, InvalidInputError):
            roster = verify_document(decode_peer_data(data, decoder, "roster"))
            verify_succession(previous, roster)
            assert roster.roster_id == expected.roster_id


def test_corrupted_outcome_is_rejected_or_has_the_same_content(cluster):
    generator, roster = random.Random(SEED), load_cluster_roster(cluster)
    close_session(cluster, session_id := open_session(cluster, "outcomes"))
    with cluster.nodes[0].create_client() as client:
        outcome = client.get_outcome(session_id)
    expected = compute_result(roster, verify_outcome(roster, outcome).encoded)
    for _ in range(CORRUPTION_COUNT):
        with suppress(ProtocolViolationError):
            verified = verify_outcome(roster, corrupt_message(outcome, generator))
            assert compute_result(roster, verified.encoded) == expected


def test_corrupted_join_requests_are_refused_without_an_error(cluster):
    generator, inviter = random.Random(SEED), cluster.nodes[1]

    async def send_request(text):
        invitation = Invitation.from_text(text)
        identity = Identity.from_seed(invitation.name, generator.randbytes(32))
        record = generator.choice([identity.describe_member(None), identity.describe_light_member()])
        corrupted = data = msgspec.msgpack.encode(record)
        with suppress(msgspec.DecodeError, UnicodeDecodeError):  # A corruption can decode to the same record.
            while msgspec.msgpack.decode(corrupted, type=type(record)) == record:
                corrupted = corrupt_message(data, generator)
        address, key = invitation.inviter_address, invitation.inviter_key
        reply = await send_guest_request(invitation.create_guest_identity(), address, key, corrupted)
        return msgspec.msgpack.decode(reply, type=JoinReply).status

    with inviter.create_client() as client:
        texts = (client.create_invitation(f"guest-{index}").invitation for index in range(CORRUPTION_COUNT))
        statuses = Counter(asyncio.run(send_request(text)) for text in texts)
    assert statuses.keys() == {"refused"}
    lines = map(json.loads, inviter.log_file.read_text().splitlines())
    assert [line for line in lines if line["level"] == "error"] == []
