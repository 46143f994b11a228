# Showing and checking protected sessions

**Superseded in part:** its year ran the mechanism before [one-pass.md](one-pass.md).

## The problem

Bands, caps and noise mean that a published figure no longer follows from the submitted files. An owner could not see what its node had added, the history
checker compared figures with files and so covered exact sessions only, and the mechanism's targets had been measured only on directly added vectors.

## What an owner sees

| Option | Result |
|---|---|
| List limits in the receipt only | Incomplete. A lane without history gets its band in the session, and a market jump replaces all bands. In a first period, a cost of 5,000 among costs near 1,900 had a receipt without a cost limit, and was clamped |
| Store the contribution when dealing | Not built. It adds a write to every pass, and a second private record to back up and erase |
| Reproduce it from the outcome, the key and the submission | Chosen. Nothing is stored, and the checker uses the same inputs |

The receipt counts the lanes whose band is unknown. After a lost or old disk the stored submission may not be the counted one, so the node answers 409.

Times for a mean in which the member serves every lane, on 10 node processes and a 32-core host with a load of 50 to 100. They are medians of 3, except for `verify`:

| Lanes | Dry run | Contribution: HTTP | Python | CLI | Result: HTTP | `verify` | With `--previous` |
|---|---|---|---|---|---|---|---|
| 20 | 8 ms | 3 ms | 4 ms | 0.7 s | 3 ms | 2.9 s | 3.0 s |
| 2,000 | 13 ms | 21 ms | 23 ms | 0.5 s | 11 ms | 2.3 s | 2.2 s |
| 50,000 | 131 ms | 363 ms | 420 ms | 1.2 s | 121 ms | 2.9 s | 2.0 s |

`--previous` is lost in the variation of start-up time. The node computes a contribution on a thread.

## The checker

Reproducing contributions with the production encoder proves the sum, but not the encoder: one that lowers every cost by 5% gives matching sums. So each
contribution is also compared with its submission, within the bounds of the noise, and a test plants that bug. With noise those bounds are wide, up to 70% of a
distance from the center, so a small bias shows only in a first session. Slopes are checked through the prices, and not against the submitted curve.

- With one catalog for all protected sessions, 9 of 60 fault runs reported a missing announcement. That was the workload: a repeated period had become the identical
  document, which is the same session.
- Seed 187 reported a wrong mean. The strategy `value-without-presence` cleared the witness's first row, which in a protected session is a cost digit, so it
  contributed a valid input that the checker did not know. It now clears the public bit, and the checker knows that contribution.
- 400 fault runs then had no violation, 657 results and 57 refusals, none with enough acknowledged inputs. A run still takes about 1 s.

## The year

These two runs preceded [the tuning](protection-tuning.md). Noise derives from keys and instance IDs, so runs differ.

| | Target | Run 1 | Run 2 | |
|---|---|---|---|---|
| One liar moves the mean, month 1 | 2.5%; p95 5% | 2.51%; 6.0% | 2.49%; 5.9% | At the limit; p95 missed |
| Month 12 | 2.5%; p95 5% | 1.93%; 4.9% | 1.84%; 4.7% | Met |
| Two liars, months 1 and 12 | 5% | Not run | 6.16%, 3.93% | Missed in month 1 |
| One liar moves the weighted price, months 1 and 12 | 4% | 4.56%, 3.15% | 4.67%, 3.08% | Missed in month 1 |
| Distance without a liar, by month | 0.8% | 0.89 to 1.07% | 0.87 to 1.05% | Missed |
| The month after the jump | 1% | 1.01% | 0.92% | At the limit, and as in any month |
| Attacker's RMS error: absent, new | 0.7 | 0.80, 0.68 | 0.73, 0.71 | At the limit for a new member |
| Lanes identified: absent, new | 70% | 61%, 63% | 64%, 66% | Met |

Two things differ from the measurement on added vectors, which meets these targets. With 64 members the lanes in the window have a median of 14 carriers, against 17
with 1,000. And a shift here includes the noise, because two clusters cannot share it. Neither effect was measured alone. No lane has 100 carriers, so the
correlation is for 38 or more.

Without a liar the jump took 3 passes. With one or two it took 1, and the error stayed near its usual 2 to 4%. The likely cause: a liar that claims the maximum has already
raised the centers, and is always inside the band.

Thin lanes are much worse than the window. In the demo's 32 members, with a median lane of 8 carriers, one liar leaves the mean 5.8% and the weighted price 17% from the
honest figures, against 27% and 161% without protection. The demo prints thin lanes separately for that reason.
