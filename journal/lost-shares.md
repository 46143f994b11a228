# Recovering a share that its holder cannot derive

## Problem

An opening needs 36 indexes that have *every* share of the manifest. A holder that is moved with `node backup` loses its prekeys, so it cannot derive what was dealt while it was off.
After a move of all nodes, each sharing had 56 valid shares, but only 11 to 29 indexes had them all. The manifest was decided, and the session [stalled for good](bugs/moved-nodes-stall-opening.md).
A damaged share, a lost disk and the loss of all verifiers have the same effect. A model wrote the design and its tests, and nobody else has attacked it.

## Options

Only the last was built. The others were compared by argument.

| Option | Verdict |
|---|---|
| Backups keep the prekeys | A backup would then open sessions that begin after it. It helps neither a damaged share nor a session that 0.5.0 has stalled |
| The holder abstains | Moving every node then voids every acknowledged input |
| The dealer keeps its seed, and sends the stream again | A seed verifies itself. But the owner and its issuer may be off, and 0.5.0 has stored no seed |
| The holders disclose their shares, as after a fraud proof | Whoever claims a loss gets the sharing |
| 20 helpers send Lagrange terms under pairwise masks | Private, and only 20 shares. But one helper can add an error that the public binding fingerprints do not show. Honest holders would then open false shares, beyond the bound of 16 |
| Blindings from 3 members of one group, like lane masks | *Wrong guess.* Three keys would expose a whole shard, instead of 20 indexes |
| **36 helpers send their shares plus verifiable blindings that are zero at the target** | Chosen. The dealers hold as many indexes as determine the sharing, so no coalition gains anything |

`protocol/repair/lost_shares.py` has the messages, and `crypto/sharing/blinding.py` the verification. The recovery needs only the manifest's digests, so it also completes what 0.5.0 has left.

- **Only for an overdue opening.** It begins 5 s after the manifest. An eager recovery would also restore the redundancy before the close, but costs megabytes per share that is usually not needed.
  Helpers wait as long, so a holder that returns fetches the outcome before it serves anybody.
- **Salted digests.** A share's fingerprints fix its hiding columns. Without a salt, the target could test a guess of the input against the digests.
- **The shard is checked.** A target's indexes in one shard belong to others in the next.

## The first version collapsed on slow uplinks

Each holder ran one attempt per session and shard, dealers answered every repeated request, and the timeout counted only round trips.
In the simulator, with 12 members, 2,000 lanes and uplinks of 20 Mbit/s, it sent 3.6 GB in 70 s and recovered nothing.
Now a holder has one attempt at a time, no share is sent twice, and the timeout allows for the upload. The three changes were not measured apart.

| All members moved; 20 Mbit/s, delays up to 30 ms; one run each | From the close to the result | Recovered shares | Failed attempts | MB sent by all |
|---|---|---|---|---|
| 12 members, 2,000 lanes | Under 15 s | 50 | 0 | 162 |
| 40 members, 200 lanes | Under 15 s | 315 | 0 | 673 |

On 9 node processes, 0.5.0 had stalled a session of 2,000 lanes with 21 of 36 shares. Seven of them were upgraded, and had the result with all 9 inputs 6.7 s after they were ready.
It has not run with more than 40 members. An opening with 36 complete holders sends nothing more.

## When the shares are gone

With fewer than 36 valid shares, nobody can tell the true polynomial from one that 16 cheaters support. Such a session must end before its manifest, because [a later refusal](failed-openings.md) could contradict a result.
[Abstentions](lost-sessions.md) do that, but a holder whose disk was lost while it was off at the admission never abstained. It now does so at the close.
Abstaining at its return was rejected: among 9 members, three such disks would stop all inputs to a session that can still finish.

Moves and lost disks can still add up to 29 indexes of one sharing, while 36 indexes report. A holder could ask the others before its report whether the shares that it lacks exist.
It does not know then which of them the manifest needs, so a superseded version could void a sound session. That was not built, and `tests/open_bugs/test_unfinished_openings.py` has the case.

## Checks

`python -m tests.model.engine.instances share` searches 8,555 states of two sharings among 64 indexes, and 3,281 of a cheating dealer and helper over a field of 5 elements. The latter takes the fingerprints as ideal.
Without the recovery there is no progress. Without the helper's verification, equal commitments or the full quorum, a holder gets a false share. `tests/crypto/sharing/test_blinding.py` checks the privacy by ranks.
`tests/model/engine/stale_session_model.py` has the abstention at the close, in 6,188 states of 5 holders without cheaters. Without it, without its stored mark, or if a freeze can precede the disk check, a manifest lacks shares.

## Limits

- A key file alone now suffices to get its holder's shares, but only while an opening is overdue on 36 other indexes. Key files of 20 indexes get the shares of any holder on which it is overdue, such as one that is cut off from the outcome.
- Dealers that fail for over 16 indexes are replaced. Cheating ones that each fail fewer helpers are avoided only by chance, and so can delay a recovery for long in a large shard.
- Recovered shares are kept in memory, so a restart repeats the recovery.
