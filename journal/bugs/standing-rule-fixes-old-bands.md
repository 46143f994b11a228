# A standing rule fixed the bands of a whole series

**The fix below, 9db4155e and 39497af7, is reverted.** The last section says why. [The policy's `min_open_hours`](../organizer-limits.md#the-series) has replaced it.

- **Found by** the design of [the admission](../admission.md), as a limit.
- **Symptom.** An organizer announced three periods ahead. One member's rule submitted to all three within seconds, so none had a history.
- **Cause.** An input has its session admitted, and a rule submitted as soon as it had a file. With `date_column`, a future day or week even got a placeholder.
- **Fix.** A rule does not submit to an unadmitted session while its organizer has an unfinished one of the topic that closes at least 12 hours earlier. It waits for at most an hour after that deadline, and not at all once the session is admitted.
  The wait depends on no data of the member, so it shows the organizer nothing.
- **A fault of the first version,** found by reading it. It also waited during the session's period, after which a week-to-date export no longer has the rows. A rule with `date_column` or `{period}` now waits only for a calendar period that has not begun.
  Its session can therefore lack the results of the sessions that are still open when the period begins, typically one.
- **Test.** `tests/node/test_organizer_limits.py`.
- **Cost.** The node must run at some time between the two deadlines, as if the session had been announced then. `node status` lists it as pending. If the organizer closes the later session first and nobody has submitted by hand, it is refused.

## What stays open

A member that submits by hand still fixes the history, and so does a rule in a series without `closes_at`. These options were rejected by argument, and not built:

| Option | Why not |
|---|---|
| A rule also waits without `closes_at` | Nothing tells a series from sessions that close together, which would then be refused without inputs |
| Voters reject an early request | The submissions that 0.5.0 accepts would fail. Honest members need the same request for concurrent sessions |
| The node keeps an early input until the admission | It cannot be acknowledged, because a lost disk would lose it |
| An early admission uses no history | One member would then remove the bands instead of ageing them |

## What a review measured

A model announced three sessions on 9 or 10 node processes, each with a rule. Without `closes_at`, no rule waits.

| Event during the wait | Second and third session | Without `closes_at` |
|---|---|---|
| The organizer closes each right after the previous result (YE2) | Refused, with 0 inputs | Count all |
| A member loses its disk (YE3) | Omit it, because its rule is paused for them; it gets an alert for each | Count all |
| A stricter `exposure_budget` | Refused; they must be announced again | Not run |
| A key rotation, or an expulsion | Count all members | Not run |

No acknowledged input is lost, and `node status` and `session status` said to keep the node running. The wait also hid lasting errors, such as unapproved terms (YE1), which 39497af7 repaired.

## Why it is reverted

A close cannot wait for a rule that has made no request, so YE2 and YE3 have no repair. With the wait, a sequence that 0.5.0 counts in full ends refused, and a member that could switch off must run again.
Without it, a session has older bands, names the member in `early_submitter`, and counts everybody. A cheater could fix the bands either way, by hand. A released test had needed a narrower workload to pass, which hid YE2.
