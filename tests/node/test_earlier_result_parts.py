"""A new member fetches an earlier outcome of any size."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from peermean.node.batches import MAX_ENGINE_FRAME_SIZE
from peermean.node.earlier_results import EarlierResultExchange
from peermean.node.peer_requests import RESULT_PART_BYTES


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
