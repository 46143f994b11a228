# Alerts and diagnostics

## Problem

An unattended node raised no alert. With 6 of 16 nodes stopped, `doctor --all` exited with 0 and `session status` awaited a live member. `node report` called one pause of 10 s a persistent absence, and named no member that only stalled. A clock that was 8 hours fast skipped standing submissions silently.

## Alerts

**An alert is a condition, derived on request.** The API, the metrics and the webhooks read one list, and a node without an alert webhook does no periodic work for it. Stored events would need their own expiry and repair.

- Webhook alerts are opt-in by name, because a released receiver expects three events. One is posted after 20 s, which is the longest manual call, so a normal `pending` is silent. A recurrence increments a stored number in the `id`; a restart does not.
- Reasons are fixed texts. Redacting an error, as `node status` does, would make every future message of a reader a possible leak to a third party's pager.
- A missing `{period}` file is no failure, or every month would alert until its export ran. `closing_without_input` covers it.
- `not_counted` needs a stored or failed submission. Raising it for every standing topic was rejected: after a lost disk, old results are dated by their fetch.
- A wrong guess: a manual call without a quorum does not stay `pending`. It is undone after 20 s and becomes `submission_failed`. A standing one stays pending.

**The clock** is the median of at least 5 neighbors' readings, stored against the monotonic clock, so that a local step shows at once. Only warnings use it. Letting it decide `closes_at` would make the skipped submission, but would add a second rule to the deadline protocol.

## The survey

`alliance status` probes from its own process. Asking through the node was rejected: dials to dead members would occupy the slots that a running session needs, and nothing would work while the node is down. Only outbound-only members, which already have a link, are asked through it.

| 1,000 full and 9,000 light members, of which 250 never answer | Wall time, s | CPU time, s |
|---|---|---|
| Loading the roster twice | 14.7, 15.3, 14.7 | 7.9 to 8.1 |
| Loading it once | 11.7, 11.7, 11.8 | 6.6 to 6.9 |

The 750 listeners ran in one process, on a host with a load average of about 40 on 32 cores. The timeout is 5 s of that, and most of the CPU verifies the roster's keys, as in every command that loads it.
Probes connect in threads, 512 at a time. The default pool of 32 would need 8 timeouts for those members.
Connecting with asyncio and then calling `start_tls` failed: the stream swallowed the banner of a server that speaks first, so a wrong protocol looked like a paused node.

## The report

**Absence** is a result with neither the member's input nor its signature. It is persistent if it holds for the last results of 3 different days, so a burst of 40 sessions counts once.
A certificate stops at a quorum, so a live member that never submits can still meet that rule. The command therefore probes each candidate before it advises a suspension. The JSON and the dashboard do not.

**Delays** are separate from observations, which no honest member may get. A node notes a coordinator whose view took 20 round trips, and an issuer that sent no offer although it was not down. A slot with over 2 slow views blames nobody, since it lacked a quorum.
A shorter outage can still blame an honest coordinator, so advice needs 3 delays. A coordinator that is down is skipped sooner, and is not noted.

## Not built

- Holders, snapshot proposers and mixing replicas that withhold are not noted. Their roles are redundant, so a member cannot tell who made it wait.
- With 1,000 members, one member rarely coordinates 3 times. Its single delays are only in the JSON.
- `api_address` keeps one IP version for a wildcard, because a second one would expose the API further than its operator chose.
