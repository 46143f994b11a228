# Floors: bounded storage without a lifetime count of versions

**Problem.** Holders, verifiers and issuers allowed 80 versions per member and session, for good. Every attempt used one. A client that resent a file after each 503 was locked out after 27 minutes of an outage, and an hourly export after 80 hours.

A holder cannot delete a version on its owner's word. A cheating owner may have a certificate that nobody has seen, and a snapshot that names a version without shares blocks the whole session.

| Option | Equal retries | Changed retries, restarts | Hourly export | Storage under a flood |
|---|---|---|---|---|
| Acknowledge an equal request from the disk | Only once committed, and wrong on an old disk (rule 8) | Locked out | Locked out | 80 versions |
| Keep one attempt for equal retries | Yes | Locked out | Locked out | 80 |
| Refill the budget over time | Yes | Delayed | Yes, but a month keeps 720 versions | Grows with the session's age |
| Sign every `Registered`, as a proof of the commit | Locked out in an outage | Locked out | Yes | 80, but a signature in every entry |
| **Prove a floor on demand, as a round before the attempt** | Yes | Yes | Yes | 80 |

Only the last was built; the other rows are reasoned.

**The floor.** Each holder signs the version in its table. The lowest version among 45 indexes is a floor, because they meet the 36 reports of every snapshot in an honest index, and tables only rise. `floor_model` checks that on 5 indexes, and finds a counterexample with one signer fewer, or with promises in place of entries.

**The round** starts once 16 versions lie above the last floor. It takes two round trips, and ends when 45 indexes of the home shard and 36 of the mask shard have the proof. In an outage the floor does not rise, so every further attempt needs a round, and none completes.
The same mechanism thus makes retries free: 120 changed retries with 40 restarts left at most 16 versions on a holder, and so did 165 committed corrections, plus the newest. The trigger is the version number, so it also frees a budget that 0.5.0 has filled with committed versions.

| Attack | Defense |
|---|---|
| Holders sign low rows, and answer first | The owner waits for a floor at its own version, until its request's timeout |
| The owner withholds proofs from one holder, which must repair every certified version | Whoever raises a floor forwards the proof to 3 random holders |
| The owner replays old certified versions | The floor is stored, and nothing below it is stored again |
| The owner raises its floor with free withdrawals, to get more masks | Only the floor of an input resets the issuer's count |

**Continued attempts.** A repeat continues the first phase of the previous request, also [after its 503](bugs/late-retries-deal-again.md). It continues the second [only with new acknowledgements](bugs/repeat-deals-again.md): `repeat_model` shows that old ones hide another copy's later request.
With 9 members, 50,000 lanes and 20 Mbit/s uplinks, 0 of 9 members had an input after 8 calls each with floors alone, and 9 of 9 after 2 or 3 calls with the suspension (one run each).

**Costs.** One in 16 corrections takes two more round trips, about 3 KB to each of up to 136 members (computed), and up to 45 signature checks on each. That one needs a write quorum even to become pending. A cheater's valid corrections no longer end after 80 per session; only the request rates limit their CPU cost.

**What remains.** Attempts that fail after a successful round are freed only by a later commit. After 63 to 80 in a row the member gets 413, and must withdraw before it can submit. An automatic withdrawal could lose an acknowledged input at the close.
A proof that no certificate exists would need 5 verifiers of every group, and would not cover pending versions. It was not built.
