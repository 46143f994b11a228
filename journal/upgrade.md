# Upgrades

## Outcomes of the first release

Batches change the manifest, the dealing and the outcome. Old outcome files must still verify, and finished sessions must keep their
results byte for byte.

| Option | Why not |
|---|---|
| Keep version 1 branches in the live modules | Every change to the dealing would have to preserve a format that no node produces |
| Store each old result during the migration | It does not verify exported files, and a member with an empty disk could not check what it fetches |
| Check only the quorum certificates | A voter vouches only for its neighbors' audit rows. With an auditor, a member with fewer than 5 voting neighbors could shift the sum |

So `protocol/version1` is a separate verifier of about 530 lines. It leaves out what an honest member of the commit quorum has checked: the
specification, the manifest's rules, the accusations and the lane-mask candidates. A header whose digest is in the manifest needs no
structural check. It keeps the share evidence for uncovered vertices and for lane masks, with hashes and fingerprints. Unlike the release it
accepts evidence with unused parts, which cannot change the result.

The release wrote 84 outcomes in its simulator, with seven cheater strategies, a crash in each, and votes and attestations withheld to force
share evidence. All verify and give the same bytes. They include interpolated shares, disclosed seeds and dealers without an entry. None has
evidence for a vertex with two dealings, so that path is untested.

`tests/upgrade/` keeps four of them and a stopped cluster of 12 nodes. On its first run it caught a change that gave old specifications a
different canonical encoding.

## Outcomes of format version 2

A protected outcome holds sums relative to bands, and the bands follow from its history and the constants in `statistics/protected`. Nodes that were restarted across the
[retuning](protection-tuning.md) served a stored mean of 1,971.36 as 1,998.54, and failed on a stored first period. No test noticed. The format was not yet released, so nothing was migrated.

| Option | Verdict |
|---|---|
| Certify the rendered result as well | Not built. It would detect the change, but could not serve the old figures |
| Pin stored outcomes in a test | Chosen: 16 outcomes of five kinds, with one to three passes. Changing the half-width from 29% to 30% fails it |

## Releases that are killed in a burst

`tests/upgrade/check_live_upgrade.py` runs 12 nodes of each installed release, kills them during a burst, and compares every export after the upgrade,
the archiving, a restored backup and a lost disk. A kill rarely hits the few milliseconds in which only one node has an outcome. So each release's simulator also
saved all disks at each new lock or outcome, and the current one started from them, with the organizer and the members that had finished 25 s late.

| Found | Fix |
|---|---|
| One member of 0.2.0 had stored a cancellation, and the others gave the session a result. A lock on a refusal had counted as no lock | It counts for the sessions that the refusal cancels |
| Approvals of a topic with `grace_seconds` 0 had another key, so its standing submissions stopped | The key is that of 0.2.0 again |

- A session of 0.2.0 between two passes runs again, with new noise, and can be cancelled.
- A member of 0.2.0 could lock on a manifest for another composition than its own. The flag then covers its own sessions instead. This was read from the code, not reproduced.
- 5,399 random specifications that the two releases accepted and encoded still verify.

The tests of the released clusters had timed out twice, which looked like a race under load. Both runs had an unfinished encoder that wrote `"noise": 0.0`,
so no released announcement was canonical, and the member with an empty disk rejected every reply. That commit fails each time.

## Ending a half-opened session

A session that was locked at the upgrade, and had no outcome anywhere, stayed `delayed` forever.

No rule can end it safely while a member is absent. In 0.2.0 the collector of the result's signatures stores the outcome first, and the signers store nothing. So two runs leave the same
disks on all other members: one in which the absent member had just announced the result, and one in which it had not. A refusal contradicts the first, and waiting does not end the second.

| Option | Verdict |
|---|---|
| Finish it from the stored shares | Needs the opening, mixing and passes of both releases, for one use |
| Run it again | Another counted set leaks the difference, and may give a second result |
| A quorum refuses it after a timeout | Contradicts a member that upgrades late |
| Refuse it in a manifest with every member's entry | 900 members are never all present at once |
| Let a late outcome replace the refusal | All nodes would agree in the end, but a final status would change |
| The organizer may cancel without the absent members | Built. In a model-made review one returned with its outcome, and the final statuses differed for good |
| **The organizer collects a signed denial from every member** | Chosen. The answers need not be simultaneous, and the chain decides the refusal as usual |

The organizer's status names the members that have not answered. Until each has answered or [is expelled](bugs/departed-member-blocks-interrupted-session.md), the session stays `delayed`, and blocks nothing but its own period.
The refusal has its own reason, after which every node keeps the period, the data and the exposure locked: the sums may have been seen.

A member that has denied takes an old outcome only from three neighbors, or a cheater could show one to some members during the refusal. With a single round, that rule would stop the outcome of an
honest member that upgrades last. So a first, unsigned round must reach everybody. A cheater that reveals an outcome in the second round can leave some members `delayed`, but none refuses.

A second model-made review lost a denial with its disk, after which a cheating organizer gave that member the outcome and all others the refusal. A denial is now witnessed, and a disk that has ever
failed its check counts as having denied. Such a member fetches each outcome of an earlier release from three neighbors, and lacks it while fewer have it.
If every member that had announced the old result has lost its disk, nothing shows that result, and the session is refused.

## The upgrade to shards

Up to 0.4.0 an input stayed on its member's disk until the close. The [sharded engine](sharded-engine.md) counts only what the holders have registered, and cannot open the old dealings.
[Rules 38 to 41](model-check.md#rules-for-the-engine) say what must hold.

| Stored by a release | What happens |
|---|---|
| A decision or a lock of 0.3.0 or 0.4.0 | It becomes a value of the same chain, with its checkpoint and its refusals. The votes of the undecided slot stay |
| A session that no slot has consumed | The chain admits it like a new one. The plan had a successor with its own ID, because an old announcement names no history. But the admission fixes the history, so the ID stays |
| A submission or a withdrawal | It is written at the migrated rank, after the admission and the disk check. Other requests to that session wait for this, over HTTP for up to 10 s |
| Dealings, shares and price votes | They are deleted at the first start, and the store's next checkpoint overwrites them |
| Results | Those of 0.1.0 and 0.2.0 enter the index of periods, from which voters read who is counted |

The store format is 4, with an unchanged layout. Otherwise 0.4.0 would start on a migrated store, and deal a second time in a slot whose first dealing is erased.

Two rules of the releases needed care:

- A member may have submitted to an exact session, and then with `allow_repeat` to a second one that finished first. No decision records that consent, so the first input is migrated with the flag.
- A protected session from before 0.4.0 without bands keeps the lower minimum of inputs. Members can disagree on whether it is one, so the admission decides it. After two failed proposals a slot may admit it with the higher minimum.

### Interrupted slots

| Option for a session that an old manifest opens | Verdict |
|---|---|
| Finish it with the old phases and a frozen layout | It worked while those phases were the engine. Keeping the dealing, the opening, the mixing and the audit for this alone was rejected |
| Run it again with the manifest's counted set | Not built. It needs every counted member, and a protected sum in format 5 is a second, different function of the same inputs |
| Run it again if all members deny having had the decision | Not built. It would save a slot only between its lock and its decision, which are one round trip apart |
| **Treat it as [half-opened](#ending-a-half-opened-session), like those of 0.1.0 and 0.2.0** | Chosen: one rule for all releases |

So it gets the release's result if any member has that, and is refused once all have denied it. The old decision has consumed it, so the refusal needs a certificate but no further slot.
The costs:

- A session that is between its manifest and its result at the stop is lost, with its period. Members should let closed sessions finish first.
- The rule for a member that has denied, or has ever failed its disk check, now covers formats 3 and 4: it fetches those outcomes from three neighbors.
- Another session of the period waits while this one is half-opened. After a refusal, the chain treats every member as counted.

### Waiting for the migration

A session may be closed before its inputs are migrated, and a frozen holder takes no more.

| Option | Verdict |
|---|---|
| A fixed delay after the admission | Too short for many large sessions on a busy host, and too long for everything else |
| Each member tells the holders when it is done | The mask shard must wait too, and outbound-only pairs have no link |
| Each member floods a signed notice | 1,000 verifications per member, and a holder cannot tell a slow member from an absent one |
| **Each member tells its neighbors its distance to the nearest member that is migrating** | Chosen. One frame type, no signature, and the neighbors judge who is absent |

An absent member is [now awaited like a live one](bugs/late-upgrade-omits-input.md). At first it was awaited for 30 s from the admission and [from the close](bugs/upgrade-wait-from-admission.md), or for `grace_seconds` if that is longer. A live one is awaited for 10 minutes, and at least for the absence timeout after the close. So can a cheater be, once per migrated session.
A new session is never delayed, unless three neighbors report it, or [its organizer signs the barrier](bugs/late-announcement-skips-barrier.md).

The first version ended the barrier as soon as all live members were done, also for an open session. A member that upgraded a minute later then lost its input if the session was closed as soon as its node was ready.
Starting the count at the close would fix that, but costs 32 hops, and 30 s for a member that has just switched off. So the distances stop 1 below their limit until the close.

### Checks

`python -m tests.upgrade.check_live_upgrade` with 12 node processes, on a busy host, one run per row. The open sessions are closed as soon as the nodes are ready. Each counted exactly its stored submissions, without the withdrawn one.
Every earlier result was unchanged, also after archiving, two restored backups and a lost disk.

| From | Stop | Open sessions | Seconds until all were final, as polled on every node | Sessions of the burst that were refused as interrupted |
|---|---|---|---|---|
| 0.1.0 | `--down` | 6 | 10.6 | 2 of 6 |
| 0.2.0 | `--down` | 6 | 8.1 | 6 of 12 |
| 0.3.0 | `--down` | 6 | 6.1 | 6 of 12 |
| 0.4.0 | `--down` | 6 | 6.4 | 6 of 12 |
| 0.3.0 | Killed | 6 | 6.0 | 6 of 12 |
| All four in turn, with `--amend`: five roster versions | Killed | 28 | 17.6 | 18 of 42 |

The stop is aimed at a running slot, and no release finishes that before it exits. The stalled alliance and the blocked organizer of 0.3.0 continue too.

In the simulator, 56 seeds on disks of 0.4.0 had staggered starts and up to 12 crashes, pauses or partitions of 1, 3 or all members, with every session closed from the start. None lost a request.
The barrier has run with at most 48 members, in the simulator. No test migrates the input of an outbound-only member.

## Release 0.5.0

**Upgrades.** The live checks passed from each of the four releases, with kills, `--down` and `--amend`, and through all four in turn: 10 runs, besides the stalled alliance and the blocked organizer.
An alliance of 0.4.0 with an open session was also upgraded node by node. It kept its result and its withdrawal, and then admitted a full and a light member by invitation and ran a profit session.
The walkthrough and the examples of 0.4.0 run unchanged. Its commands' options, routes, query parameters and document fields all still exist.

**Fixtures.** A later change must not alter what this release has stored, so `tests/upgrade` has:

| Fixture | Content | kB |
|---|---|---|
| `version5` | 68 certified outcomes of 23 topics, with their results, histories and contribution reports, and a refusal | 190 |
| `version5-derivations` | About 400 periods of random topics without the protocol, a quarter of them with light members | 220 |
| `version5-profit-derivations` | The passes of 12 profit sessions, with the prices, a member's answer and the next specification after each | 20 |
| `version5-cluster` | 10 stopped nodes and 3 light members: archives, a backup, roster deltas, a token, a standing input, profit passes and one open session | 1,900 |

- With six open sessions, the cluster took 14 MB, and with four and only 6 inputs still 5 MB. Shares do not compress, and the lane masks of a session take more than its few inputs. So the tests submit most files of the one open session.
- The random topics are the seeds that cover every line of `statistics` that 166 seeds reached, and then the cheapest others.
- Of 100 random changes of a constant or operator on those lines, the two sets of derivations detected 76. The others were not examined one by one; some affect only proofs, and some thresholds that no case is near. So the fixtures do not replace the rule to freeze a format before changing it.
- A standing rule's stored loads are keyed by its file's path, so a moved directory does not combine them with later exports. The node warns, and the test expects that.
