# Gateways and issuers on office links

## Problem

In release 0.6.0, 36 light members that each submitted 40 files to 9 nodes got none acknowledged in three attempts, all at 20 Mbit/s. The nodes sent 2.2 GB. One light member at 5 Mbit/s never got its 40 files acknowledged.
The end of a call after 20 s explains the failures, and a request queue has replaced it. This page is about what remained with calls of 400 s.

The counts are from node processes behind a proxy with an uplink per member, one run each. The host was shared, at a load average of 25 to 230 on 32 cores, so trust the bytes more than the times.

| MB, unless noted | 0.6.0 | With long calls | Also windows | Also turns |
|---|---|---|---|---|
| Acknowledged members; seconds | 0; 158 | 36; 91 | 36; 80 | 36; 66 |
| Sent by the nodes, without the earlier lane masks | 2,168 | 1,224 | 863 | 617 |
| Of that, forwarded for light members | 979 offered | 646 | 27 | 43 |
| Sent by the light members | 1,571 | 887 | 1,091 | 732 |
| Of that, repeated segments | 402 | 111 | 4 | 2 |
| Replaced issuers, count | 21 | 18 | 27 | 0 |

The light members' shares need 515 MB, and the masks as much. The causes were:

1. **Timeouts that assumed 20 Mbit/s.** Each tunnel had 1 MiB in flight. After a timeout it sent that again through the next gateway, and stayed there. So 8 of 9 holders, which are gateways themselves, soon got their shares through another node's uplink.
   At 5 Mbit/s, 11 of 23 MB were repeats.
2. **An issuer dealt for all its owners at once.** Each of them then saw an issuer that was several times slower than its own sharing, replaced it, and uploaded everything again.
3. **A gateway ended each connection after 30 s,** and a holder discarded the fragments of a share 30 s after its own last message.
4. **Paused holders got offsets,** which then went to six verifiers. A light member's offer overtook its probes, and under load more than 16 probes were unanswered.

## Tunnels

| Option | Verdict |
|---|---|
| A frame from the gateway that says "wait" | Not needed: the acknowledgement of the far end already says that, and old nodes send it |
| A queue per light member at the gateway | It bounds nothing unless the sender stops too |
| One window for all gateways that adapts to the delay | Rejected by argument. A segment can wait seconds behind one gateway's own shares, and would then shrink the window of the idle ones |
| **A fixed window of 256 KiB per gateway** | It allows 80 Mbit/s at 200 ms. Each share takes the gateway with the fewest bytes in flight, so a busy one gets fewer |

Shares leave the oldest first, and not in turn. At 2 Mbit/s, a turn of 48 segments would take 25 s, close to the 30 s after which a holder forgets a tunnel.

A timeout is three times the median of the last 15 delivery times, besides the round trips. It sends only empty segments with a fresh nonce through three other gateways. If the sender's own uplink or the holder is the cause, those are late too.
The data follows only if one is answered while the segment is still overdue. Overdue segments leave the window, or silent holders could fill it. No frame has changed.

## Turns

| Option | Verdict |
|---|---|
| Offer at once, and delay only the shares | The owner would upload at once, and the issuer would keep 13 MB per owner |
| Spread the owners over their 8 issuers | Each further issuer adds exposure |
| A new cause in `Rejection`, or a position in the queue | A cheater can count down slowly, so a position bounds nothing. The existing cause with a fixed reason also works under protocol 6, where an old owner ignores it |
| **Two long turns, which last until the owner has shared too** | They also limit the uploads that gateways and holders see |

An owner cannot verify that its issuer is busy. So it waits for at most `1 + 2 × light members / nodes` turns, each three times its own upload at 20 Mbit/s. It then takes the next issuer, which before the offer costs only exposure.
After the offer, it waits for no more turns than the issuer runs at a time.
The first version waited for `2 + 2 × members / nodes` turns. That let a cheater delay a full member's 40 sessions by a minute, twice, although the roster gives an issuer at most two full members.

## What each change gains

`python -m benchmarks.light_burst --paused 1`: 24 simulated nodes and 72 light members submit to 20 sessions at 20 Mbit/s and 60 ms. All rows have the request queue, and the changes of the next table.

| Version | Last acknowledgement, s | The busiest uplink's bytes, s | MB per node | Attempts for 95 members | Replaced issuers |
|---|---|---|---|---|---|
| Neither | 27.1 | 21.3 | 40.5 | 136 | 16 |
| Turns alone | 25.4 | 23.4 | 41.4 | 131 | 9 |
| Windows alone | 19.7 | 17.8 | 34.0 | 106 | 8 |
| Both | 20.1 | 17.9 | 34.5 | 96 | 0 |

Here the turns gain no time, because those issuers were replaced before their offers. They gain it with longer sharings, as in the first table.

| One light member, 40 sessions, 4 of 16 nodes paused | Seconds | MB |
|---|---|---|
| With windows and turns | 9.3 | 13.6 |
| The mask request waits for the probes | 8.8 | 11.2 |
| Also: the longest silent holders get no offset, and a silent one is awaited only as long as its offsets would take | 5.5 | 10.8 |

With 24 nodes, 24 light members and one paused node, the last row cut the offsets for verifiers from 44 to 17 MB. One member at 2 Mbit/s needs 23.1 s for bytes that take 22.4 s.

On node processes, 24 nodes and 72 light members with 40 new topics were acknowledged after 175 s, and all were counted (`benchmarks.burst --light-batches`, emulated links).
The busiest node sent 257 MB before the close, which takes 103 s; about a fifth were earlier lane masks. The nodes awaited a core for 81% of the time.
With the wait below and the priority of control frames, a second run took 137 s. Its busiest node sent 237 MB besides lane masks, which takes 95 s.

## Late receipts

A holder without a receipt costs six offsets. A dealer used to wait once or twice the time of its first 36 receipts, and then for an upload at 20 Mbit/s, even for one index.
It now waits, from the latest receipt on, as long as the missing offsets would take at the rate that it has observed. For one index that is an eighth of its upload.

| Last acknowledgement, s | Before | After |
|---|---|---|
| 64 simulated nodes; 3 paused, and 2 that answer probes but give no receipts | 7.7 | 7.3 |
| 24 simulated nodes and 24 light members; 1 paused | 13.0 | 13.1 |
| 32 node processes on emulated links, 20 sessions, twice, at a load average of 200 | 20.3; 19.6 | 18.0; 18.1 |

The offsets for verifiers stayed the same. In the last row, the median acknowledgement of a lone request rose from 1.0 to 1.4 s; the wait was then checked only every 100 ms, and is now checked every 25 ms. That was not measured again.

An issuer that is dealing a lane mask also says that it is busy, because its owners' own sharings do not show that load. This was not measured by itself.

## Wrong guesses

- The gateways' quotas, which drop segments, looked like the cause. At 20 Mbit/s they hardly apply, and they are unchanged.
- Probing before a resend first ignored the answer if a stream's very first segment was lost, because the receiver still names its earlier stream. Every test passed, since first segments are small. A test with one slow gateway found it.
- Most of a light member's evidence is no offsets for late holders. Its range proof goes to six verifiers, which is 20 to 50% of its upload.

## What stands in the way

- A share for a holder that is no gateway crosses two uplinks. Dialing the holders would halve what a light member costs the nodes, for 64 handshakes and a change of the protocol.
- Light members get their first issuer at random. Above, the busiest node sent 112 MB of masks, and the mean one 66.
- A light member prepares 40 sessions with about 160 queries, three at a time. On the busy host above, its upload began a minute after those of the nodes.
- The wait for a busy issuer assumes 20 Mbit/s with a margin of three. Much slower issuers lose their waiting owners to the next ones.
- A close does not wait for light members that are still queued.
