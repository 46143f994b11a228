# Fault testing

## Problem

The steps of a session had their own tests, but the engine around them (restarts, catch-up, the disk check, locks, the audit) had none.
A test that compares a result with `counted` also misses what only the client knows: which submission was acknowledged.

## Design

| Choice | Alternative | Why |
|---|---|---|
| One checker over client-visible events, for the simulator and HTTP | Assertions on engine state | It runs unchanged against real processes, where it found a bug that the simulator cannot show |
| A timed-out write is `unknown`, and every possible version is tried | Retry until certain | A node can stay down until the close |
| Votes are decoded from the recorded proposals | Hooks in the voter | No test code in production, and it sees what actually left the node |
| Most faults start within the fault-free length of a session, and 30% just after another fault ends | Uniform start times | A session lasts about 0.3 virtual seconds, so uniform times mostly hit an idle network |
| Cheaters plus lost disks are at most F per neighborhood | Unbounded | Progress can then be demanded in every run. With 3 more lost disks, 17 of 400 runs stay delayed and none is unsafe |
| Jobs can take virtual time | Run all jobs after each event | Otherwise no commit or frame ever falls between two jobs, as it does in a real node |

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A submission without lanes had an empty summary, which was also the marker of a lock restored after a disk loss. The node withheld it and reported "no input" | 101 of the first 200 seeds | The marker is None |
| On an old or empty disk, a finished session looks open. The node acknowledged a correction, and the result counted the earlier input | Reading the code; then 8 of the first 160 seeds, once owners resubmitted after a disk loss | 503 until the disk is checked, and 409 for sessions that the node may have joined |
| An organizer that lost its disk reused the number of an announcement that one unreachable neighbor had. That neighbor never learned the second session | Reading the code, and a scenario | Both become sessions, and inventories list forks |
| A restarted node with an intact disk gave up its disk check after 4 rounds, if one neighbor had lost its records and two were briefly unreachable. Abstention is permanent, so three such nodes and two lost disks left 7 of 8 required voters | Seed 749 of 2,000 | Give up at once only if the check cannot succeed, and otherwise after 120 s |
| The API listened before the engines started, and denied finished sessions in between | 100 processes on an overloaded host: 49 finality violations; the visible ones were all on one node | 503 until the sessions are loaded |

Seed numbers refer to the generator and the cheater list of that time. Each bug has a scenario test in `tests/faults`.

For the reused number, witnessing each announcement before it spreads was rejected: the organizer would then know that a number is used
without having its content, which leaves a gap that blocks every later announcement. Accepting forks also covers an organizer that cheats.

For the disk check, a provisional abstention that a late answer lifts was rejected: the node's next record overwrites the evidence at its
neighbors, so the state would have to be stored and witnessed too. The 120 s limit remains a timing assumption, for liveness only.

## Wrong guesses

- The first recorder treated two different mask offers as equivocation, and reported one after a rollback. Offers precede the witnessed
  start by design and bind nothing until the dealing, so the check is on dealings.
- An auditor that restarts repeats requests that its peers deduplicate, so rolling restarts during a long outage looked able to use up
  every auditor. In 36 directed runs, across all phases, every session finished within 7 virtual seconds of the outage's end.
- A sweep with medians and linked prices had 6 failures in 400. All were the test's own constraint, which was infeasible for the generated
  ranges and rightly rejected at the announcement.

## Cost

A run takes 0.7 to 1 s of CPU. The profile is flat; recording and hashing frames is about 8% of it.

## Earlier sweeps

[Reliability](../docs/reliability.md#seeded-simulations) has the current sweeps. These ran on earlier code:

| Options | Runs | Violations | Median virtual seconds to the last answer | Maximum |
|---|---|---|---|---|
| `--first-seed 200000`, with exact sessions only, as in the next two rows | 10,000 | 0 | 0.1 | 80.0 |
| `--members 40` | 300 | 0 | 0.1 | 42.6 |
| `--excess-disks 3` | 400 | 0 | | Some stayed delayed |
| `--first-seed 1000`, with protected sessions. None of 1,437 inputs of members without faults was excluded | 400 | 0 | 0.1 | 83.4 |
| `--members 40 --absent 0.18 --first-seed 2000`; 34 runs had guests | 100 | 0 | 0.4 | 26.0 |
| `--first-seed 300000`, on `0c7c2a4` | 2,000 | 0 | 0.1 | 21.0 |
| `--members 40 --absent 0.18 --first-seed 320000`, on `0c7c2a4` | 100 | 2 | 0.4 | 28.3 |

The two violations were refusals for too few inputs while members with inputs were paused. Since `79b1b88` such a session waits a minute for them. The same seeds then pass,
and the first sweep's maximum rises from 21.0 to 67.4 s.
