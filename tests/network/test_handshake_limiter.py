"""The allowance of failed handshakes per address."""

from peermean.network.limits import TransportLimits
from peermean.network.rate_limiter import HandshakeLimiter

LIMITS = TransportLimits(max_inbound_handshakes=4, failed_handshakes_per_second=2)


def test_address_is_blocked_after_its_burst_and_then_gets_one_token_per_interval():
    limiter = HandshakeLimiter(LIMITS)
    assert [limiter.acquire_token("first", 0) for _ in range(4096)].count(True) == 4
    limiter.remove_idle_hosts(0.4)
    assert not limiter.acquire_token("first", 0.4)
    assert limiter.acquire_token("second", 0.4)
    assert [limiter.acquire_token("first", 0.5) for _ in range(200)].count(True) == 1


def test_successful_handshakes_are_free():
    limiter = HandshakeLimiter(LIMITS)
    for _ in range(100):
        assert limiter.acquire_token("first", 0)
        limiter.return_token("first")
