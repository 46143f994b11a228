# A session that lost disks stall after its manifest stays delayed

## Problem

A slot that opens a session has consumed it, so neither a skip nor the refusal of lost sessions applies. It [stays `delayed` for good](bugs/shares-lost-after-manifest.md) if under 36 indexes keep one share, or if the members that lost their votes on its linked prices leave no quorum.
Its chain then never retires, and archiving waits for it.

Any other end competes with a result that may exist. Result votes are not stored, so a quorum may have signed one and forgotten that.

## Options

They were compared by argument. Only the last was built, and it was removed before a release.

| Option | Verdict |
|---|---|
| Open the sum from fewer than 36 shares | 16 cheating indexes can then choose it |
| Store each result vote, so that a quorum's refusal excludes a result | A commit on every close, and the lost disks are the ones that forget it |
| The organizer cancels, with the denials of [a half-opened session](upgrade.md#ending-a-half-opened-session) | It needs an operator and that organizer, treats all members as counted, and a replaced key cannot deny |
| A timeout starts the denials | A slow recovery looks the same, and a denial is final |
| A new consensus on the prices, in which every member votes | Witnesses order votes by slot, and that consensus has no unused one |
| Notices prove the stall, and every member's denial permits a fixed fallback | It gives a session two answers |

## The removed fallback

Commit 117bd68b has its code and its model. After the notices, every member reported and then denied having an outcome. With all denials they certified a refusal, or the result without the linked prices.
A member with a stored denial took any other outcome only from `F + 1` neighbors. On 9 node processes, 4 were restored just after a close, and the session was refused 9 and 12 s after they were ready.

A model-made review found that a cheating collector can withhold the result's certificate until the fallback has one too. Everybody without a stored denial takes the first valid certificate from one peer:

| Reader | Further fault that it takes | Evidence |
|---|---|---|
| A node without its denial | One lost disk, at any later time | The simulator: honest nodes ended both `done` and `refused`. The model with lost disks: 12 steps |
| A light member | None, if the cheater is its gateway | The model: 11 steps |
| A node that fetches a damaged outcome again | That damage. It may get the prices that were withheld | Reading |
| `session verify` | None. Both outcomes have a quorum | Reading |

**Treating a replaced disk as a denial** closes only the first row. In the model it also stops a result that one member has kept from reaching restored ones, which a joint restore relies on.
A second certificate cannot be excluded either: 4 restored members and 2 cheaters are a quorum of 9. The brief permits a delay and forbids two answers, so the session stays `delayed`.

`tests/faults/test_failed_openings.py` withholds such a certificate, and fails with the fallback.

## What could still work

A refusal is safe if a quorum knows that it has never voted for the result, as after moves and lost disks before the close. That needs a witnessed record before each result vote, or a proof that a process is older than the manifest.

## Why a restore just after the manifest has no end

Take VC3: 4 of 9 members return from backups that precede the inputs, and the other 5 have the manifest and 35 indexes. Two of those 5 may cheat, with up to 16 indexes.

1. **No refusal is safe.** In a second run, the 4 and the 2 cheaters have 42 indexes and a quorum. They open the sum and certify the result, while the frames to the other 3 are late. Then the 4 are restored, and the cheaters keep silent about it.
   Every honest disk is as in VC3. A witnessed record before the result vote does not help: the 3 other restored members and the 2 cheaters are the 5 witnesses that it needs.
2. **No opening is safe.** Only 19 of the 35 indexes are surely honest, and a sharing needs at least 20. The cheaters can send shares of another polynomial through those 19, and nobody can tell.
3. **The owners cannot finish it.** The 4 restored members are counted, and their inputs are on no disk. Without them it is another manifest, whose sum and the first differ by their inputs.
   Even with every input, a cheating owner could deal another one, because the public fingerprints are linear and their challenge is known by then. That would be a second result.

So the session can end only with a second certificate. Its locks must stay in any case, because its sum may have been opened.
A restore *before* the manifest accepts [that risk](forgotten-results.md), because every open session would otherwise stall. Here it would save one session's status and no input.

**Second reading (model-made): it holds for this case, within the present sharing.** In step 1, the 4 restored members and 2 cheaters are a quorum of 9, and the honest disks of both runs are equal. So a refusal would give the second run two certificates.
Step 2 needs 2 cheaters with 16 indexes, which honest members cannot exclude. It assumes that shares carry no binding commitment; with one, 20 true shares would suffice, but that is another protocol.
The conclusion is narrower than "no end": an end with a second certificate is what a restore before the manifest already accepts, so the stall is a choice. It does not extend to the next paragraph, as that says.

**Moves and lost disks before the close** have no such proof. Two designs were worked out, and neither was kept:

| Design | What stands in the way |
|---|---|
| A quorum denies a result. Only the process that made its member's first witnessed record of the slot may deny, so no result vote needs a record | A member that denies and then loses its disk must not vote for the result. So result votes would have to await the disk check, and jointly restored members could never cast one. They do today, and finish sessions that way |
| A moved holder recovers its shares at its return | A prototype finished the case of `test_unfinished_openings.py`, with 90 recovered shares. With 1 s between the faults instead of 10 s, it stalled at 28 shares. A stolen key file would also get its holder's shares at any time, and any holder could make its shard send megabytes |

The stall of linked prices is [mostly fixed](bugs/lost-disks-stall-prices.md).
