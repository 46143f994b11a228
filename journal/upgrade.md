# Outcomes of the first release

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

The organizer's status names the members that have not answered. If one never returns, or the organizer cannot connect to it, the session stays `delayed`, and blocks nothing but its own period.
The refusal has its own reason, after which every node keeps the period, the data and the exposure locked: the sums may have been seen.

A member that has denied takes an old outcome only from three neighbors, or a cheater could show one to some members during the refusal. With a single round, that rule would stop the outcome of an
honest member that upgrades last. So a first, unsigned round must reach everybody. A cheater that reveals an outcome in the second round can leave some members `delayed`, but none refuses.

A second model-made review lost a denial with its disk, after which a cheating organizer gave that member the outcome and all others the refusal. A denial is now witnessed, and a disk that has ever
failed its check counts as having denied. Such a member fetches each outcome of an earlier release from three neighbors, and lacks it while fewer have it.
If every member that had announced the old result has lost its disk, nothing shows that result, and the session is refused.
