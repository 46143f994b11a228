# Finding checks that no test needs

## The problem

With the validation of proposed prices and the verification of an outcome's price certificate both disabled, every related test passed. With the honest engine in place of
every cheater, 24 attack cases passed. A defense that no test needs can be lost in a rewrite, and several rewrites of the protocol were ahead.

## Attack cases

The cases asserted only that the result is exact, which an honest network also satisfies. Printing what honest members observed showed that several never attacked:

| Case | Why nothing happened |
|---|---|
| Maximal coalition, `uncancelled-masks` | The attack needs an adjacent pair, and members 7, 18 and 20 contain none |
| Mixed coalitions, coordinator strategies | Strategies were assigned at random, and none of these cheaters was the coordinator |
| Mixed coalitions, `replay` | There was no earlier session to replay |
| Mixed coalitions, one strategy | The cases advanced by 4 strategies, but one placement had only 3 members |

Each mix now names its strategies, with the coordinator and the auditor among the cheaters. `tests/cheaters/attack_log.py` (in commit `a2646b78`) requires evidence per cheater: an honest member's
observation, or a property of the cheater's frames, such as two payloads for one round. A control test checks that an honest session yields no such evidence.
With the honest engine substituted in the simulator, all 33 attack cases of `test_coalitions.py` and `statistics/test_sessions.py` fail.

Comparing a cheater's frames with those of an honest run was rejected without a trial: any use of the random generator changes the whole trace, so the traces would differ without an attack.

## The tool

| Design | Cost |
|---|---|
| The whole suite per check | 280 checks times 15 CPU-minutes: 70 CPU-hours (estimated) |
| The tests that execute the check's line | Nearly every session executes most checks, so a survivor costs most of the suite (not built) |
| The tests in which the check rejects an input, fastest first, until one fails | 254 to 303 s on 7 or 8 cores of a shared AMD EPYC host, of which about 40 s for the first pass |

The last selection loses nothing for deterministic tests: a check that accepts every input of a test cannot change that test by accepting everything. A check that never rejects needs no run at all.
One instrumented copy holds a switch for every check, selected by an environment variable, so all runs share the copy and its numba cache.

Each operand of a condition is its own check. Disabling whole `raise` statements would have hidden the worst findings: `not an organizer or not verify_signature(...)` had a test for its first half only.
The first version found 215 checks. It counted the manifest's structural rules as one, because they share one `raise` in a helper, and did not split `not (a and b)`.

## Results

Against `tests/protocol`, `tests/cheaters` and `tests/faults/test_recovery.py`. The protocol was being refactored between the runs, so the totals differ.

| | Checks | Detected | Undetected | Unreached |
|---|---|---|---|---|
| After the attack cases were fixed | 280 | 166 | 58 | 56 |
| With the injection, forged-outcome and price tests | 277 | 229 | 27 | 21 |

These checks had no test, and safety or authentication depends on them:

- The signature of a close, of an announcement, and of a progress record. Without them, any member could close or announce a session, or make a restarted neighbor abstain.
- The distinctness of a certificate's signers, and the verification of a dealing certificate in agreement.
- That a proposal's justification is for its value and for an earlier view.
- The signature of a complaint in a report, and of an accusation in an outcome.
- The presence and the certificate of an outcome's prices.

Every one of them was correct as written: no survivor revealed a bug in the product. The fuzzer reaches many checks but asserts only that no other exception escapes, which explains why `undetected` is as common as `unreached`.

Of the 48 survivors, 46 are in code that was about to be replaced, and got no tests: `dealing` (17), `contribution` (11), `lane_opening` (11), `opening` (2), and the manifest's rules for extra dealings and lane-mask
issuers (5). The other 2 were the quotas of a new buffer, which have tests now.

## Limits

- A test counts as detecting a check even if it fails only because a later check rejects the same input with another message.
- Guards that return without raising, such as the voter's rules, are not found. Neither are checks outside `protocol`.
- Coverage by accident is fragile. Rearranging the mixed coalitions removed the only test in which an auditor received invalid evidence, and the next run reported it.
