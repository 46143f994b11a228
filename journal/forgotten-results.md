# A result that only a cheater has after a joint restore

## Problem

Every honest member is restored from a backup that precedes a session's manifest. All confirm the gap, and the chain refuses the session. A cheater confirms too, but keeps the result.
It gave that to a node with an empty disk, which then reported `done` beside the others' `refused`. The model for the fix showed a run without a lost disk: any member took the result between its confirmation and the refusal.

## What no rule can do

Take two runs with the same backups of an open session. In run A, all nodes stop and are restored. In run B the session first gets its result, and a cheater keeps it. Afterwards it behaves as in A.
Every honest member has the same disk and the same messages in both, so it acts the same.

1. If the session ever ends in A, it ends so in B. Its end in A cannot depend on B's result, because inputs can change between the backups and the close. So in some run B the session has two certificates.
2. `session verify` is a function of one outcome and its roster. It accepted B's result before the restore, and so it does afterwards. It must accept A's outcome too.
3. No honest member need have seen the result. The restored members and the cheaters can be a quorum, while the others were off.

So either no session that was open at a joint restore ever ends, which locks its period for good, or a file with the first result can exist. The product takes the second.
A refusal as lost thus asserts that *no honest member's disk has a result*, and not that none was certified. The same holds for a cancellation after a gap, and for a session that proceeds after one.

What remains possible is that honest full members agree from the restore on.

**Second reading (model-made): the proof holds, for a cheater and for `session verify`.** Runs A and B leave equal honest disks, so an outcome in A gives B two certificates, and no function of one file can reject either.
It needs the cheater's silence, and covers no result that an honest disk has. Three such cases had two answers, and all were fixable: [emptied disks](bugs/emptied-disks-refuse-result.md), [a second restore](bugs/second-restore-refuses-result.md) and [`fetch-earlier`](bugs/fetched-forgotten-result.md).
It also does not show that the chain must end the session *by itself*. An operator's word that nobody has seen a result would narrow B to withheld certificates, at the price of a manual step for every session.

## Options

They were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| A result replaces a refusal as lost | Everybody converges, light members too. But a cheater could change a final answer at any time, after the period has run again |
| The chain lists the voided sessions | It protects an empty disk, but not a member that gets the result just before that decision |
| A member rejects results once it has every confirmation | The cheater chooses who gets its confirmation first |
| A second, binding round of confirmations | All members must be up at once. If one has taken the result in between, the others wait for good |
| The chain lists each recovered result | The list grows with the backups' age, in every later decision, and each voter needs the outcome first |
| **A member that has signed asks the chain to void all confirmations** | Chosen. It costs one number in the gap, and replaces the stored mark of a complete confirmation. Confirmations of members that have stopped again still count |

`protocol/chain/gap_reopening.py` has the rules. A result that an honest member has can always start a new round, because the gap cannot be confirmed without that member.

## Checks

`tests/model/engine/reopening_model.py` was written first. It has 3 honest members with any number of rounds, restarts, lost disks and unmarked copies, in 22,188 states. Each of its 9 rules has a counterexample. `recovered_model.py` covers the restores after a confirmation.
`tests/faults/test_forgotten_results.py` has the empty disk, a result before and after the gap's confirmation, a late outcome and decision, and false requests.

A second reading found a run that the model lacks. An empty disk needs decisions to catch up, and a forgotten cancellation needs only its replayed certificate to end a session. Such a slot's own certificate therefore does not count.
On 9 node processes, an intact node started 15 s after the 8 restored ones were ready. All had its result 5.0 s after its start, and refused the other session after 11.2 s.

## Costs and limits

- Members sign 5 s after their list of sessions has last changed, so a refusal after a joint restore comes that much later.
- A late node's results need one more slot, and so a quorum of their roster version, if its neighbors have signed or restarted. That takes 2 to 10 s more.
- A replaced disk that has heard from under 5 neighbors downloads each outcome from 3.
- A cheater can void the confirmations every 10 s without being named. That matters only if the members are never all up together.
  A second reader (model-made) judged it no worse for safety, and slightly worse for progress: the cheater could always withhold its signature, but was then named and expelled. Now the honest members that are off are named instead.
  `tests/open_bugs/test_forgotten_results.py` shows it. Two fixes were rejected by argument. Doubling each round's minimum duration lets a cheater delay a late node's result for as long as it has cheated, and each restart begins that wait again.
  A request cannot be limited to one per result, because a restart or an expulsion can make an honest member need another round for the same one.
- A light member [needs 3 gateways](bugs/light-forgotten-result.md). `session fetch-earlier` [asks for a refusal](bugs/fetched-forgotten-result.md). An unmarked copy of a disk from before the gap [awaits its check](bugs/file-copy-takes-forgotten-result.md).
- A member that loses its disk again can forget a result that only it had.
