# Speed of the agreement and the audit

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

## Problem

Every member waits for ten crossings of the graph in series: reports, proposal, two rounds of votes and certificates, rows,
table, audit votes and certificate. Before these changes, the candidate was an eleventh. In the 1,000-node burst the two steps
took 13 s.

## Method

One session of 6 lanes in the simulator: 1,000 members, 80 ms round trips, 5% paused with 2.9 new pauses a second. A throwaway
wrapper gave each member its own signature caches, and charged twice its CPU time as virtual time. The versions ran
alternately on seeds 1, 2 and 3. The wrapper's own work is in the CPU figures, which vary by a third between runs.

## What each change gained

Each row adds one change to the row above.

| Change | Close to proposal, s | Proposal to decision, s | Audit, s | Coordinator CPU, ms | Auditor CPU, ms |
|---|---|---|---|---|---|
| Start | 1.51, 2.03, 2.47 | 1.51, 1.32, 1.19 | 1.17, 2.35, 2.01 | 320, 333, 233 | 126, 149, 171 |
| Early rows, volunteered evidence, rerouting, relay keys derived while idle | 1.63, 1.93, 2.60 | 1.58, 1.32, 1.18 | 0.98, 1.48, 1.03 | 297, 262, 219 | 111, 102, 99 |
| Reserved views ([rollback.md](rollback.md)) | 1.62, 1.97, 2.56 | 1.53, 1.23, 1.13 | 1.03, 1.07, 1.05 | 271, 244, 363 | 108, 98, 55 |
| Attested certificates, fewer polls | 1.77, 2.03, 2.58 | 1.51, 1.19, 1.12 | 1.01, 1.58, 0.87 | 234, 180, 262 | 106, 92, 75 |
| Planning in 11 ms instead of 29 ms | 1.72, 2.06, 2.52 | 1.49, 1.21, 1.07 | 1.00, 0.98, 0.93 | 233, 209, 270 | 80, 111, 87 |
| Two edges per hop | 1.54, 1.96, 2.45 | 0.94, 0.83, 0.75 | 0.62, 0.59, 0.80 | 293, 228, 231 | 78, 96, 66 |
| No waiting for isolated members or a late auditor | 1.63, 1.58, 1.48 | 0.92, 0.81, 0.76 | 0.58, 0.65, 0.53 | 276, 199, 231 | 79, 133, 72 |
| No waiting for members that resume | 1.61, 1.47, 1.45 | 0.89, 0.78, 0.76 | 0.56, 0.60, 0.51 | 291, 259, 210 | 87, 105, 68 |

The four changes of the second row were not measured separately.

- **Evidence was the largest cost that grows with the roster.** The auditor stopped at 0.4% uncovered vertices, or after a fixed
  grace period while votes were still arriving. Each such vertex costs every member 15 to 48 KB at 2,000 lanes. Certificates had
  4, 28 and 4 of them, and have none in the last row. The manifest and the table still grow by 55 bytes per member.
- **Attestations gained less than I expected.** They remove nearly all of the 4,750 signature checks, but the coordinator's
  remaining time is spread over 2,600 frames, and the last report waits one hop for its neighbors' certificates. Here that is a
  net delay of 0.08 s. They stay for coordinators with a quarter of a core; that case was not measured alone.
- **A member with four neighbors down** exists in about a third of these sessions. It abstained only after 12 ticks, and its
  neighbors and theirs waited for it. The price of 2 ticks is that it is excluded even if a neighbor returns a second later, as on seed 3.
- **Members that resume** matter only in a long contribution step, so the table shows no gain. In a traced burst, such members
  sent many of the last reports before each proposal.
- **A stale load level excluded live members.** If four neighbors fall silent at once, a member's clock stalls, and it kept
  reporting its last load level. That froze the timeouts of its other four neighbors, which their own neighbors then reported as
  late. A stalled clock now passes no level on.

## Not done

| Idea | Why not |
|---|---|
| A decision in one round of votes when 88% sign | Its view change must tell whether a manifest with many votes is valid, and only the neighbors of each vertex know that |
| A coordinator that checks no certificate | One forged certificate would cost every session a view |
| Accepting a certificate from F + 1 neighbors without a pairing | Three cheaters in one neighborhood could then make a member accept another manifest |
| Forwarding a certificate before verifying it | It saves 2 ms per hop, and lets any member flood the network |
| One pairing product for the certificates of several sessions | Untried. It would save at most half of 3 x 1.4 ms |
| Waiting for 85% of the commit votes | Untried. Subtracting 350 absent keys costs each member 1 ms, and the wait would be about 0.1 s in a burst |
