"""The fetcher, the early-message buffer and the decoder of peer data."""

import math

import msgspec
import pytest

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.delivery.fetcher import Fetcher


def start_fetcher(choose_sources, **options):
    timers, requests = [], []
    fetcher = Fetcher(lambda _, timer: timers.append(timer), 2, choose_sources, requests.append, **options)
    fetcher.start()
    return fetcher, timers, requests


def test_each_source_is_asked_once_and_the_last_attempt_has_no_timeout():
    first_sources = [1]
    fetcher, timers, requests = start_fetcher(lambda attempt: [1, 2, 3] if attempt else first_sources)
    first_sources.append(2)
    fetcher.send_requests()
    timers.pop()()
    assert (requests, timers) == ([[1], [2], [3]], [])


def test_timeout_of_an_attempt_that_ended_early_is_ignored():
    fetcher, timers, requests = start_fetcher(lambda attempt: [attempt], attempt_count=3)
    fetcher.start_next_attempt()
    timers[0]()
    assert requests == [[0], [1]]


def test_requests_are_repeated_until_the_fetcher_stops():
    fetcher, timers, requests = start_fetcher(lambda _: [7], attempt_count=math.inf, repeats_requests=True)
    timers.pop()()
    fetcher.stop()
    timers.pop()()
    assert (requests, timers) == ([[7], [7]], [])


@pytest.mark.parametrize(
    "data",
    [b"", b"\xc1", b"\xa1\xff", b"\x91" * 200_000 + b"\0"],
    ids=["empty", "reserved", "not UTF-8", "nested"],
)
def test_malformed_peer_data_is_a_protocol_violation(data):
    with pytest.raises(ProtocolViolationError, match="malformed frame"):
        decode_peer_data(data, msgspec.msgpack.Decoder(), "frame")
