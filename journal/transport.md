# Transport

## Problem

A node sends about 400 frames per session within a budget of 45 ms of CPU, and a coordinator may hold a link to each of
1,000 members within 40 MB. Links must be mutual TLS 1.3 pinned to the roster, whatever the clocks say. Bytes on the wire
must be counted exactly, because they are a headline figure.

All numbers are from `python -m benchmarks.transport.measure` on a shared 32-core AMD EPYC host with Python 3.11.7,
OpenSSL 3.0.19 and uvloop 0.24. Both ends run in one process on loopback, so times cover sender, receiver and kernel.

## Which TLS layer

Median and range of five alternating runs. The two alternatives are in `benchmarks/alternatives/tls_streams.py`. They share
the product's framing but have none of its queues, limits and accounting, which favors them.

| | Memory BIO on uvloop (chosen) | The same on asyncio | uvloop's TLS | `SSLSocket` with `add_reader` |
|---|---|---|---|---|
| 200 B, us per frame | 16.7 (16.2 to 19.6) | 18.5 (17.9 to 19.7) | 14.1 (13.0 to 18.9) | 14.6 (14.0 to 16.9) |
| 4 KB | 19.9 (19.6 to 27.7) | 22.1 (21.9 to 34.3) | 16.9 (16.2 to 21.5) | 17.3 (16.6 to 18.6) |
| 64 KB | 97 (91 to 130) | 170 (159 to 201) | 78 (73 to 85) | 132 (101 to 140) |
| 200 B, 16 per write | 2.3 (2.1 to 3.0) | 3.8 (3.6 to 3.9) | 1.6 (1.5 to 2.6) | 1.7 (1.6 to 1.8) |
| 4 KB, 16 per write | 7.2 (6.8 to 7.8) | 11.3 (10.4 to 14.7) | 5.9 (5.6 to 9.4) | 9.0 (7.0 to 9.7) |
| Handshake, ms, both ends | 2.2 (2.0 to 2.6) | 1.8 (1.8 to 2.8) | 2.1 (1.7 to 2.8) | 1.8 (1.7 to 2.0) |
| KiB per link end, after a 200 B frame | 29 | 56 | 34 | 26 |
| KiB per link end, after a 128 KB frame | 105 | 154 | 252 | 27 |

Two earlier runs, while the host was busier, were 1.3 to 2 times slower for every variant, with overlapping ranges.

The chosen layer is not the fastest. It costs 3 us more per small frame than uvloop's TLS, about 1.2 ms per session. In
exchange it sees the ciphertext, so byte counts are exact; it checks the acceptor's certificate before the dialer sends its
own; and a link that carried large frames holds 105 KiB instead of 252. `SSLSocket` has the least memory, but makes system
calls for each 16 KB record and cannot count wire bytes.

Wrong guess: that uvloop's TLS costs 0.3 MiB per connection from the start. Its buffer is resident only once large frames
have touched it, so for links that carry only votes the layers differ by 5 KiB.

What matters more than the layer is coalescing. Frames of one loop iteration share a write and a TLS record, which alone
takes a 200 B frame from 16.7 to 2.3 us and a 4 KB frame from 19.9 to 7.2 us. Without any, 400 frames of 4 KB cost 8 ms.
In a profile of that case, the socket write is the largest item at 7 us and OpenSSL takes 4 us.

Coalescing has since moved into `node/batches.py`, and data passes through the memory buffers one record at a time, which
takes a link end from 114 to 62 KiB ([speed-runtime.md](speed-runtime.md)). A lone 200 B frame seemed to suffer in three runs
(18 to 21 us before, 22 to 25 after). Five more runs could not tell them apart: 16 to 25 before, 16 to 26 after, and 18 to 23
with the present slices in place of memory views.

All links now share their memory buffers, which leaves 30 KiB ([speed-fan-out.md](speed-fan-out.md)).

## The handshake

The first version cost 7 to 13 ms per handshake. The assumed cause was certificate parsing in OpenSSL 3.0. Timing each
flight in memory showed that even the ClientHello took 0.7 ms: the host's OpenSSL configuration prefers P-384.

| Key exchange | In memory, both ends | Bytes |
|---|---|---|
| The host's default, P-384 | 4.2 ms | 1,769 |
| P-256 (chosen) | 1.1 to 1.4 ms | 1,737 |
| X25519 | 0.9 ms | 1,430 |

X25519 was tried first and withdrawn, because `set_ecdh_curve` rejects it on Python 3.11.2, which Debian 12 ships. Selecting
P-256 alone took a full handshake from 11 to 2.2 ms. The price is that the node ignores a system-wide preference for
stronger or post-quantum groups. The secrets inside the frames are encrypted under X25519 in any case.

Connecting one node with 1,000 others at once takes 2.7 to 3.0 s of CPU for both ends, whichever side dials, and no
handshake fails.

Python can only request a client certificate that it also validates against a trust store. The options were:

- Load every member's certificate at the start: 0.2 s per node at 1,000 members in a prototype, again after each roster change.
- A certificate authority with a published key, then pinning: an outsider would complete the handshake before being closed.
- Chosen: the dialer names its key in the server name extension, and the acceptor loads that one certificate. It costs
  0.14 ms on first contact, and an unknown key is refused before any public-key operation. An observer learns which member
  dialed, which the addresses mostly reveal anyway.

Certificates are a fixed template around the signing key. With free-form certificates a member could copy another member's
subject and shadow it in the trust store.

### Resumption and ciphers

`python -m benchmarks.alternatives.tls_resumption`: both ends in memory, three alternating runs. A resumed session still
yields the peer's certificate, so both ends check the roster pin on every connection.

| | Python 3.11, OpenSSL 3.0.19, ms | Python 3.14, OpenSSL 3.6.5, ms | Bytes on 3.14 |
|---|---|---|---|
| P-256, full (chosen) | 1.80 to 1.81 | 1.26 to 1.29 | 1,751 |
| P-256, resumed | 1.76 to 1.77 | 0.79 to 0.82 | 1,848 |
| X25519, full | 1.55 to 1.56 | 1.15 to 1.18 | 1,454 |
| X25519, resumed | 1.50 to 1.53 | 0.72 to 0.73 | 1,781 |

Resumption saves at most 0.5 ms and no round trip, and only on a second connection between the same two processes. Links
within two hops are permanent, so those are rare. It is not used.

AES-128-GCM encrypts 8.7 GB/s and the default AES-256-GCM 7.1 GB/s (`openssl speed`, OpenSSL 3.6.5, 16 KB records). The
difference is 0.1 ms per session, and the `ssl` module cannot select TLS 1.3 cipher suites.

### Probes

Refusing unknown keys at the ClientHello had one flaw: `doctor` could not tell a node with the wrong key from a node with a
stale roster, since neither showed a certificate. A probe therefore gets to see the certificate, and is refused afterwards.

## Loss reporting

The protocol retransmits only after `on_link_loss`, so every loss must be reported, and a false report costs traffic.

- **Simultaneous dials.** A tie-break closes one connection, which either loses frames or needs another round trip before
  the first frame. Both connections are kept instead; each end sends on one and reads both.
- **Idle eviction.** A plain close looks like a loss, which triggers retransmission, which dials again. A close frame now
  carries the count of received frames, and a loss is reported only if the counts differ.
- **Queue overflow.** Reporting at once would make the sender overflow the queue again. The queue keeps its prefix, drops
  what follows, and reports once it has drained.
- **Failed dials** report nothing, since the frames are still queued. They expire, with one report, after 30 s.

Half-open connections were left to TCP keepalive and `TCP_USER_TIMEOUT` (45 s, above the longest pause that must be tolerated,
30 s), which cost the process nothing. The transport's tests run on loopback and do not exercise those kernel timers.
That was not enough behind a relay ([silent-links.md](silent-links.md)).
