# Ending a session that lost disks stall after its manifest

## Problem

A slot that opens a session has consumed it, so neither a skip nor the refusal of lost sessions applies. It [stayed `delayed` for good](bugs/shares-lost-after-manifest.md) if under 36 indexes kept one share, or if the members that lost their disks left its linked prices no quorum.
Its chain then never retired, and archiving waited for it.

Any other end competes with a result that may exist. Result votes are not stored, so a quorum may have signed one and forgotten that.

## Options

They were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Open the sum from fewer than 36 shares | 16 cheating indexes can then choose it |
| Store each result vote, so that a quorum's refusal excludes a result | A commit on every close, and the lost disks are the ones that forget it |
| The organizer cancels, with the denials of [a half-opened session](upgrade.md#ending-a-half-opened-session) | It needs an operator and that organizer, treats all members as counted, and a replaced key cannot deny |
| A timeout starts the denials | A slow recovery looks the same, and a denial is final |
| A new consensus on the prices, in which every member votes | Witnesses order votes by slot, and that consensus has no unused one |
| **Notices prove the stall, and every member's denial permits a fixed fallback** | Chosen. One rule for both stalls, and no frame in a session that finishes |

`protocol/chain/failed_openings.py` has the rules.

- **A holder's share counts as lost** only if it has also lost its disk or a prekey. Otherwise the 28 indexes that may wait for offsets, and one lost disk, would void a sound session on slow uplinks.
- **Reports precede the denials.** Otherwise the members would deny while the one with the result is absent, and could not take it from that member alone.
- **The refusal carries the manifest's counted members.** Treating everybody as counted was the first plan. But a chain's summary is final from the manifest on, so voters of later chains would have dropped different members.
- **The fallback withholds the linked prices,** because any other vector needs a consensus.

## Checks

`tests/model/engine/failed_opening_model.py` has 3 honest members that restart, and a cheater that withholds the certificate. It holds in 420 states, and each of its 6 rules has a counterexample. It was written after the code, and has no lost denial.
On 9 node processes, 4 were restored 0.05 to 0.15 s after a close. Two of three runs lost the shares, and were refused 9 and 12 s after the nodes were ready. The third had its result.

## Limits

- Every full member that is not expelled must run. One cheater can therefore keep the session `delayed`, as before.
- The period stays locked for the counted members. The remaining 20 or more shares determine the sum, so a second one could reveal an input.
- If a member gets the result between its report and its denial, those that have denied need it from 3 neighbors, and may wait for good.
- A member that loses its disk after its denial takes a certificate from one peer. If a cheater has withheld one until then, two answers exist.
- No notice forms if the snapshot or the offsets are gone, or if both copies of the shares are damaged without another loss. Nor does a fallback while only some members have the totals, until those restart.
- A member with a replaced key sums nothing, so it blocks the fallback without prices.
