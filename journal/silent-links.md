# Silent links, and two nodes with one key

## Problem

Half-open connections were left to TCP keepalive. A relay acknowledges keepalives itself, so a node behind one that stopped forwarding had not redialed after 135 s.
And after a copy of a node had run for 8 s, the original was excluded until it restarted. By the code, the copy's start had raised the witnessed counter, and neighbors ignored lower ones without a reply.

## Links

| Option | Outcome |
|---|---|
| Ping every link every few seconds | Not built. A node has about 70 standing links, and one without an address has 1,000 |
| Close a link after a silence | Not built. A paused or starved peer looks the same, and would return to 70 handshakes and a resend of every retained frame |
| Ping only after an unanswered write, dial a second connection, and close the first once the second works | Chosen. A pause loses no frame: the old link answers first, and the dial is abandoned before its last flight |

Silence is counted by the maintenance timer, so a node's own pause adds nothing. One replacement pings all other links, since a relay or NAT rarely loses only one.
A dial now gives up after 4 s without a TCP connection or 8 s without a byte. With the earlier 30 s, a dial into the outage would have outlasted it.
The first version gave `create_connection` 3 s of real time. When 150 nodes started on 4 cores, that fired after finished handshakes, uvloop closed those sockets without a callback, and the cluster did not start.

Ten processes, each behind a relay (`tests/network/tcp_relay.py`) that silences every connection at once. Seconds until a new announcement has reached all nodes, four runs each:

| Fault | Seconds | Counted afterwards |
|---|---|---|
| Both directions | 5.4 to 5.8 | All |
| Toward the dialer | 5.4 to 6.3 | All |
| Toward the acceptor | 8.7 to 10.0 | All |
| Both, with one node paused for 35 s; from its return, two runs | 0.1, 0.2 | All |

In the third case the dialer keeps hearing its peer, so its own silence starts late. A shorter timeout would help, and make starved nodes pay for more abandoned handshakes.

A test found one flaw. If the dialer has no address and only its direction is dead, the acceptor cannot dial, and the relay swallows its reset. The acceptor now sends a close frame first.

Later, replies stopped needing an answer, and dials to other peers than neighbors became rare ([speed-fan-out.md](speed-fan-out.md)).

## Keys

The first idea was to let the displaced process adopt the higher counter. That needs a new safety argument, and two live copies would displace each other forever, each time through the window between a check and its first witnessed record.
Instead, every link starts with the incarnation of each process, and a node keeps the incarnation that it has while that answers.

| Case | Outcome |
|---|---|
| The copy starts beside the running original | It is refused and never passes its disk check. Both nodes and the neighbors name the member. The original loses nothing |
| A restart behind a silent link | The new process is admitted after the 4 s in which the old one fails to answer. No conflict is reported |
| The copy starts while the original is paused | It takes over. When it stops, a neighbor shows the original the copy's signed record, and the node restarts within its process. The existing check then treats its disk as old |

A node believes a report about its own key only from `F + 1` neighbors. Whoever steals a key and connects while its owner is off keeps the owner out until the key is rotated; the owner's status says so.
