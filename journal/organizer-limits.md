# Limits on an organizer's timing and terms

## Problem

Under the default policy of 0.6.0, one party could cause each of these, and each had an expected failure:

| Fault | How |
|---|---|
| An organizer reads a member's lanes | It closes once the member and its colluders are the minimum of inputs |
| An organizer locates a cost | Limits that were valid when rounded to powers of two needed no approval |
| An organizer forces a grid | A new topic, range or spelling has no history |
| A standing rule fixes old bands for a series | Its input had every announced session admitted at once |

[open-leaks.md](open-leaks.md) argued that no rule removes the first three, because the attack and an honest session have the same messages.
That holds for a result in isolation. It does not hold for the organizer's *choice*: other members can take away its timing, and each member knows which terms its own costs have met.

## The close

| Option | Verdict |
|---|---|
| A higher minimum of inputs | Gains at most 0.04 of the attacker's accuracy, and refuses thin topics ([measured earlier](open-leaks.md#an-early-close-shows-lanes-k75-no-fix-against-colluders)) |
| Refuse a session that closes early with a low turnout | Voters have different times of arrival, so they would derive different values. A refusal also loses the inputs. Not built |
| Each holder takes an early close if it has an input itself | The frozen holders block the others' writes, so the early set wins anyway. Not built |
| A signed opening time in the announcement | An organizer can backdate it |
| **Each member ignores a close before `closes_at`, and before `min_open_hours` from its own receipt** | Chosen. It changes no frame and no slot value, and refuses nothing |

A member that was off at the announcement would hold the session for another day. So it takes the close once F + 1 neighbors list it, and it already follows a majority of clocks past `closes_at`.
Members enforce 99% of the time and the organizer's node all of it, so an honest close meets no delay.

**A fault of the first version,** found by reading it: it counted the neighbors that had *sent* the close. A joint close of an old and a new session is forwarded by everybody for the old one, which then closed the new one too. A test reproduced that. Inventories list closes per session.

**A second fault,** found by a later test: the time ran while a session could not be admitted. A cheating organizer filled its capacity of sums with another session, cancelled that a day later, and closed at the minimum of inputs.
The time now restarts while capacity is lacking. An honest organizer's node never exceeds it. Counting from the admission instead would have extended every session of a series whose first input comes late.

No model in `tests/model` changed. The rule only withholds a close from a member, which a lost frame does too, and only postpones a vote for an admission.

**Cost.** An organizer cannot close early even if everybody has submitted, so a trial alliance sets `min_open_hours=0`. An exception would need signed consents of most members, which is a new exchange.

**What remains.** With a turnout that stays at the minimum for the whole time, colluders still read the last member's lanes. An organizer can state a shorter deadline than the members enforce; the status then says so.

## The series

[An earlier fix](bugs/standing-rule-fixes-old-bands.md) let a standing rule wait, and was reverted because an early close then refused the session. Under `min_open_hours` that close does not exist.
The wait is now a rule of the admission, so it also covers manual inputs and cheaters: no slot admits a session while an earlier one of its organizer and topic is unfinished and closes at least `min_open_hours` sooner.
The request is stored and pending, and commits by itself.

- Only lower sequence numbers count. Every voter has those, so a verdict changes only from waiting to admitting, and no locked value can become unacceptable.
- A predecessor that is overdue by a quarter of `min_open_hours` blocks nothing, so the later session keeps three quarters.
- Without `closes_at` nothing orders a series. The organizer's node refuses to announce one ahead, unless it is told to.
- The first version requested the admission during the wait, so the status named an `early_submitter` that had fixed nothing.

**What remains.** A member must be running between the two deadlines for its early input to commit. A cheating organizer with one colluder can still age the bands, by announcing in reverse order.

## The terms

Under `approve_changed_terms`, the matrix of [approved limits](approved-terms.md) has one more row: per lane, a digest of the topic, the exact name, the range, and the kind of statistic.
Those select a lane's history. A digest cannot be rounded, so similar costs meet any other value only after an approval. One row thus ends both the comparisons and the forced grids.

| Option | Verdict |
|---|---|
| The policy lists topics and ranges | Every new topic would need a quorum, and a new alliance has no list to start from |
| Ranges must be powers of ten | Still one comparison per power, and it rejects the documented ranges |
| One digest for the whole catalog | Every added lane would need every member's approval |
| **One digest per lane** | Chosen. An added or removed lane needs none |

The [strict rule](open-leaks.md#ranges-show-a-costs-power-of-two-the-fix-costs-too-much) was rejected earlier, because up to 69% of the files needed an approval. That workload had a new topic with new ranges for every file, which is the attack itself.
These are the approvals per member and year with three monthly topics on the same lanes, whose costs are 15% and 35% apart, and whose ranges all change once. Each cell has 20 generated members:

| Lanes | Powers of two | Strict |
|---|---|---|
| 200 | 0 of 36 | 3.8 of 36 |
| 3 | 0 of 36 | 3.9 of 36 |

**What remains.** A member that approves everything gives one comparison each time. Costs that have moved by over 20% meet new first limits. A lane that is left out of 12 sessions returns on a grid. An organizer gets a grid from the members that approve.

## Encoding

The settings were first fields of `StoredSessionPolicy`. msgspec sizes a map's header for all fields, set or not, so the 16th field changed the ID of every released roster. A test of the released encoding caught that.
They are now a nested `OrganizerLimits`, which is absent while both are off.
