"""The allowance of failed handshakes per address."""

from peermean.network.limits import TransportLimits
from peermean.network.rate_limiter import HandshakeLimiter

LIMITS = TransportLimits(max_inbound_handshakes=4, failed_handshakes_per_second=2)


def test_address_is_blocked_after_its_burst_and_for_one_interval():
    limiter = HandshakeLimiter(LIMITS)
    for _ in range(4):
        assert not limiter.is_blocked("first", 0)
        limiter.record_failure("first", 0)
    assert limiter.is_blocked("first", 0.4)
    assert not limiter.is_blocked("second", 0.4)
    assert not limiter.is_blocked("first", 0.5)


def test_stale_connections_after_a_pause_block_no_longer():
    limiter = HandshakeLimiter(LIMITS)
    for _ in range(4096):
        limiter.record_failure("first", 0)
    limiter.remove_idle_hosts(0.4)
    assert limiter.is_blocked("first", 0.4)
    assert not limiter.is_blocked("first", 0.5)
