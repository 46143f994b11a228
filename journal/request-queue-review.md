# A review of the request queue

This review is model-made, by a model that did not write [the queue](request-queue.md).

## Found and fixed

A request now lives for days instead of 20 s. Most bugs were in rules that had relied on the short window.

| Bug | Found by | Fix |
|---|---|---|
| A light member's backup has a queued request, which commits later. The restored copy undid it and released its period. A second session of the period then acknowledged an input that did not count. After the close, the status said `dropped` for a request that had counted | Reading, then node processes | A request from an earlier process is not undone if another disk may have sent it. It keeps its locks, and ends as `replaced`. Each resumption leaves a token at the gateways, so that the backup shows as old |
| A queued correction released the repeat lock and the exposure of the data that still counted | Reading, then the simulator | The replaced summaries are stored until the request is settled |
| A lost session undid a queued correction, and the node submitted the corrected data to the replacement. A certified one was submitted, but reported as `dropped` | Reading | Both are kept, as `unconfirmed` |
| A certified submission that the result omits got 409 "unchanged", and stayed readable as the input | A checked load on 12 nodes | It is discarded |
| A polling client reported a later request's failure as its own, although its request could count | Reading | The 202 names its request by `Peermean-Requested-At` |
| With 5 of 16 nodes off, any one entry after the close raised the close's wait from 20 s to 120 s. Release 0.6.0 took 15 s | The simulator, on both releases | A member whose own registration stalls does not extend its wait. It takes 20 s |

For the replaced summaries, reading the savepoints at each check would have needed no new key. But a light member loads only the roster versions that a command uses, and locks cover all.
Keeping them among the session's summaries would have let release 0.6.0 archive them as counted data.

## What held

| Test | Result |
|---|---|
| 600 simulated histories of up to 12 requests, restarts, partitions, absent nodes, lost frames and old disks, before the fixes. 240 after them, also with a restore after the result | The counted revision, decoded from the exact result, agreed with the answers and the status |
| 23 simulations of 9 to 24 members at 0.5 to 3 Mbit/s, with pauses and a cheater | No exception, no violation, and no request or attempt left behind |
| Eight runs of `benchmarks.burst` on 20 or 24 nodes, with 15% paused and slow links | No failed job, and no traceback |
| A client of 0.6.0; a downgrade with a queued request, and the upgrade after it; killed light commands and a killed node | As documented |
| One slow, silent, withholding or flooding member beside 2 absent ones of 12; one that keeps correcting after the close | No close took longer than in 0.6.0 |

## A false violation of the checker

`benchmarks.fault_load` with 24 nodes, `--sessions 10 --lanes 500` and seed 1 reported one linked price as 1,664.86 instead of 1,772.83. The node was right, and the queue had no part in it: release 0.6.0 derives the same result from that outcome.

A withheld lane in the same constraint had its last price, 24,673.17, from a session with a penalty of 3. [Such a price gives way](bugs/substitute-from-another-penalty.md) to the center of the lane's band, which was a later session's trimmed mean of 24,781.14. The difference of 107.97 fell on the only other lane that was not at a bound.
The checker assumed one penalty for each topic, which the load's shared exact topic does not have. That shows only if a linked lane is withheld after a price with a penalty.

The checker now replays the centers too, and the record has no violation. It takes them from the published figures of exact sessions. For protected sessions, a low turnout, or sessions without an unweighted statistic, it reads the center that the earlier outcome leaves, with the product's code.
As with prices, it accepts the center of any concurrent session. It reports the price under the penalty, an outdated center, and one that is 0.1% off (`tests/faults/test_previous_prices.py`). The manual had called the center "the last mean", which is 25,514.49 here.

## Left

- The two failed jobs of bursts on 256 nodes were not reproduced on 24.
- A restored light member learns that it is old from its gateways' tokens. A backup from the seconds between a resumption's token and the commit can still report a counted correction as `dropped`, if a command and not the app has sent it.
- Repeating the committed file just before the close shows `dropped`, beside an equal `committed_request`.
- One released test was deleted without a replacement: a failed withdrawal no longer restores the approval of its terms.
