# A session that lost disks stall after its manifest stays delayed

## Problem

A slot that opens a session has consumed it, so neither a skip nor the refusal of lost sessions applies. It [stays `delayed` for good](bugs/shares-lost-after-manifest.md) if under 36 indexes keep one share, or if the members that lost their disks leave its linked prices no quorum.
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
