# Strangers' handshakes had no rate limit

**Found by** a model that reviewed the transport.

**Symptom.** One host could make a node run handshakes without bound, or keep all 1,024 places for pending ones filled.

**Cause.** The listener limited only the number of pending handshakes, over all addresses.

**Fix.** Each IP address may fail 100 handshakes a second, after a burst of 1,024. Its further connections are closed before any TLS work. Successful handshakes are free, because many members can share an address.

**Failed attempt.** Charging a handshake when it failed let 200 parallel connections pass on one token, 2,000 a second. A connection now takes its token when it is accepted.

**Cost.** A member that shares its address with a flooding host competes with it; the node's own dials are unaffected. Before a handshake, only the address tells a member from a stranger, so a flood from many addresses still needs a firewall.

**Tests.** `test_failed_handshakes_block_only_their_own_address` in `tests/network/test_authentication.py`, and `tests/network/test_handshake_limiter.py`.
