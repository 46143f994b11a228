"""A new member fetches an earlier outcome of any size, whatever other outcomes are unavailable."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.node.owner import earlier_results
from peermean.node.owner.earlier_results import EarlierResultExchange
from peermean.node.runtime.batches import MAX_ENGINE_FRAME_SIZE
from peermean.node.runtime.peer_requests import RESULT_PART_BYTES, ResultListRequest
from peermean.protocol.core.frames import encode


@pytest.mark.parametrize("size", [1000, RESULT_PART_BYTES, MAX_ENGINE_FRAME_SIZE + 1])
def test_outcome_arrives_whole_in_parts_that_fit_a_frame(size):
    outcome, engines, sessions = random.Random(0).randbytes(size), Mock(), Mock()
    engines.peer_requests.handlers, sessions.get_outcome.return_value = {}, outcome

    async def send_request(name, request, timeout_seconds):
        reply = engines.peer_requests.handlers[type(request)](name, request)
        return reply if len(reply) < MAX_ENGINE_FRAME_SIZE else None

    engines.peer_requests.send_request = send_request
    exchange = EarlierResultExchange(engines, sessions, "member", list)
    assert asyncio.run(exchange._download_outcome("neighbor", "00")) == outcome


def fetch_version(monkeypatch, outcomes, delay_seconds=0):
    """Fetch from one neighbor that lists the IDs in `outcomes`. Return the results and request count."""
    engines, sessions, requests = Mock(), Mock(), []
    engines.peer_requests.handlers, sessions.earlier_results.has_session.return_value = {}, False

    async def send_request(name, request, timeout_seconds):
        if isinstance(request, ResultListRequest):
            return encode(dict.fromkeys(outcomes, 1.0))
        requests.append(request)
        await asyncio.sleep(delay_seconds)
        return outcomes[request.session_id]

    def verify_outcome(roster, outcome):
        if not outcome:
            raise ProtocolViolationError("the outcome is empty")
        return Mock(session_id=outcome, refusal=None, outcome=None)

    monkeypatch.setattr(earlier_results, "verify_outcome", verify_outcome)
    monkeypatch.setattr(EarlierResultExchange, "_store_result", Mock())
    engines.peer_requests.send_request = send_request
    exchange = EarlierResultExchange(engines, sessions, "member", list)
    return asyncio.run(exchange._fetch_version(Mock(), ["neighbor"])), len(requests)


def test_outcome_that_no_neighbor_serves_blocks_no_other(monkeypatch):
    assert fetch_version(monkeypatch, {"01": None, "02": b"\2"}) == ([False, True], 2)


def test_false_list_with_slow_replies_costs_at_most_two_timeouts(monkeypatch):
    monkeypatch.setattr(earlier_results, "REQUEST_TIMEOUT_SECONDS", 0.5)
    outcomes = dict.fromkeys(map(str, range(100)))
    assert fetch_version(monkeypatch, outcomes, delay_seconds=0.3)[1] <= 2
