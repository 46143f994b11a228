# Review of the changes for office links

A model-made review of the lane masks' dealers, abridged offers, the summation's measured timeouts, the upload scheduler and the issuers' turns. It looked for sessions that never finish, or take much longer than in 0.6.0. All times are simulated, from one run each.

## Cheaters could stall a summation forever

The timeouts followed the median peer's time from a digest to a payload, and every payload frame counted, even an empty one that nobody had requested.
Most members have only a few sources, whereas every cheater of the alliance can send them frames. The cheaters thus were the median, their delay grew with the clock, and three times that never passed.

Now only the first arrival of a requested payload counts, from its request at the earliest. A member's few sources can still all cheat, so the delay also has a limit: three times a holder's longest step at 20 Mbit/s.

| Seconds until all have the totals | 0.6.0 | Before | After |
|---|---|---|---|
| 48 members, of which 9 or 10 send empty frames and withhold payloads; two seeds of three | 0.4 | No result after 30 | 0.4 |
| 64 members and 16 sessions, with cheaters whose payloads get 2.5 times later each time; six runs | 2.1 to 2.6 | Not measured | 1.1 to 1.5 |
| The same without cheaters, at 20; 5 Mbit/s; three seeds | Not measured | 0.9; 3.2 to 3.6 | The same times and bytes |

An overtaken payload frame also reset its sender's slot number, which could make that sender look late.

## A further dealer's wait multiplied the later waits

The first mask's time was counted from the admission. If no first dealer finished, it included a further dealer's wait for its turn. Each later holder multiplied it by its own position, which counted absent predecessors too.
The time now starts at that dealer's turn, and only running predecessors count. A restarted holder had also forgotten that a mask had arrived.

| Seconds until all have the masks; 48 members, rounds as short as in a close | 0.6.0 | Before | After |
|---|---|---|---|
| Two dealers withhold their shares | 2.5 | 1.8 | 1.8 |
| And the next five holders restart | 3.0 | 6.9 | 2.2 |
| Two withhold, and the third is paused | 3.3 | 10.9 | 4.9 |
| Two withhold, and the next three are paused | 4.9 | 44.2 | 10.5 |
| Three are paused, and the next two withhold | 4.9 | 34.2 | 6.5 |
| Six are paused | 7.3 | 67.1 | 8.9 |
| Two withhold, and the next four are paused | 7.3 | 74.8 | 15.0 |

The rest is the time to find a predecessor down, which still counts as part of the first dealing. Idle rounds of 1 s lengthen it: the last row then takes 45 s, against 17 s in 0.6.0.

## An issuer that pretends to be busy

After its offer, it no longer gains the length of a whole queue, but only of the turns that run at a time. For 40 sessions and three light members per node, it gains 9 turns instead of 14 (computed).
An honest burst of 9 nodes and 27 light members has the same times and bytes as before.

**It still gains far more than in 0.6.0.** Asking the next issuer too, and taking the first offer, was rejected by argument. A cheater is never busy, so it would get the masks of its neighbors whenever their first issuer is, which weakens privacy. It could also offer at once and pretend afterwards.

## Smaller findings

- A kernel that refuses `TCP_INFO` would have failed every handshake. Its links are now unscheduled.
- An owner with a fraud proof against it was told that the holders were unavailable, if their rejections preceded its next round.

## Nothing found

- Abridged offers: a signer uses only masks that it has verified, and checks each against the offer's shard and session.
- The first dealers' orders equal those of 0.6.0, for 9 to 256 members.
- A random quarter of 48 members paused, with 8 long sessions at 20 Mbit/s and six seeds: the masks took 4 to 9 s, and 10 to 28 s in 0.6.0.
- A rolling upgrade of 12 node processes under load, with one that stayed on 0.6.0: 73 sessions, and at most 3.9 s without a result.
- Half of the members paused for 40 s during the dealings, with two withholding dealers: the masks were complete when they resumed.
- `benchmarks.cheater_sweep` on 48 members with 400 lanes: eight rows, of which four had a quarter outbound-only.
- `benchmarks.fault_sweep`: 182 new seeds. In 62, background frames were overtaken, and the thresholds were lowered so that short sessions counted as long. 12 of those had 48 members.

The upload scheduler was only read, and not run against slow or reconnecting peers beyond its own tests.
