# One frozen package for the released outcome formats

## Problem

An outcome holds only sums, and every figure is derived anew at each reading. Formats 3 and 4 shared the live formulas through flags, and no
fixture covered format 4. A changed constant in `protected/tables.py` altered a stored curve price, and the 258 related tests still passed.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A further flag for each format | Every new formula is written around all earlier ones, and a missed flag alters a certified result | Rejected |
| Store each result's JSON at the upgrade | Exported outcome files, backups and peers' outcomes still hold only sums, and histories and contribution reports need the layout too | Rejected |
| A copy that imports no live formula | 8,900 lines, of which 1,900 were moved. It takes 0.26 s of a node's 2.8 s of imports (wall time, one run on a busy machine) | Chosen |

It is imported at the start and not at the first old outcome, because its kernels would otherwise compile inside the event loop.

## Structure

| Part of `frozen` | Job |
|---|---|
| `structures`, `certificates`, `verification`, `omissions` | Decode and verify formats 2 to 4 |
| `sessions`, `results`, `histories`, `contributions` | Derive results, history summaries and contribution reports from encoded outcomes |
| `version1` | Format 1, whose outcomes contain their whole audit |
| `statistics` | The formulas of 0.4.0 with its flags for format 3; `statistics.version2` has the passes of format 2 |
| `interrupted` | Decodes the slot values of 0.3.0 and 0.4.0, and the cancellations of 0.2.0. No reader imports it |

- The package has its own specification, submission and result types, so a new live field cannot enter an old result. `render_result` encodes the
  frozen type. `compute_result` converts it to the live one, which must therefore keep every released field.
- Verification no longer validates the specification of a released outcome. Its quorum vouches for it, and a stricter limit must not reject it later.
- The live `History` reads the summaries of formats 3 and 4. `create_plan` first converts one of format 2.
- Nobody deals in a released format. A locked slot [is never opened again](upgrade.md#interrupted-slots), and the sessions of an unlocked
  one run in format 5. So the package encodes no input. Deleting the witnesses and the input validation removed about 600 lines.
- 0.4.0 wrote its refusals in format 3. They now have the current format, because the frozen verifier should see no new specification.
- The package still imports `crypto`, whose circuit builder determines the positions of the exact layout, and the roster's graph. Only the fixtures guard those.

## Fixtures

Each was written by the release itself; `tests/upgrade/generate_*.py` has the commands.

| Fixture | Content |
|---|---|
| `version4` | 110 certified results of every statistic, mode and objective, with histories and reports; a refusal; omission proofs |
| `version4-slots` | All disks at 10 stages of 3 slots: linked curves with merged histories, a batch that opens in stages, and a refusal |
| `version4-sessions` | All disks of 12 members, one of them behind, with 4 unfinished sessions, a withdrawal, a correction and a repeat; earlier copies of those disks |
| `version4-rosters` | 12 stopped nodes with open sessions in three roster versions, of which the last suspends a member |
| `version4-cluster` | 12 stopped nodes with 8 results, archived on every second node, and 4 open sessions; a backup; exports |
| `version{2,3,4}-derivations` | 472, 231 and 310 unsigned sessions with random parameters, and digests of what the release derived |

## Mutation score

`benchmarks.frozen_mutations` adds 1 to an integer, multiplies a float by 1.1, or swaps an operator. An unfinished sample with seed 1 guided the choice
of the random sessions. The score is that of another sample, with seed 2 and up to 3 mutants per module. It was run in three parts, and 23 mutants
outside `statistics` met only a subset of the sessions.

| Fixtures | Detected |
|---|---|
| Before looking at this sample | 176 of 210 (84%) |
| With further sessions and tests for its survivors | 182 of 210 (87%); only the first figure predicts another sample |
| The named constants of `protected/tables.py` | 4 of 4 |

The 28 survivors, model-labelled:

| Count | Kind |
|---|---|
| 8 | No effect on a published figure: annotations, an unused default, values of withheld lanes, equivalent conditions |
| 5 | Constraints and witness values, which reading does not evaluate |
| 6 | A cache size, the solver's tolerance, or a large limit raised by 1 |
| 3 | `>` against `>=` on floats |
| 6 | Gaps: in format 2, noise that starts at a later pass and the least omission rate; in formats 3 and 4, a cluster without a binding row, the closure of couplings, the first slope of a clipped table, and the jitter's error term |

## Wrong guesses

- Random parameters reached nearly every line, but not one-lane catalogs, cyclic couplings or the slope tables of 0.2.0. Mutation further showed that
  expiring lanes, changed ranges, infeasible substitutes and widths near an element's capacity had no effect on any fixture. Each now has its own seeds.
- Running every mutant against all 1,565 candidate sessions took over 60 s per survivor, mostly in large catalogs. The fixtures keep few of those.
- The solver of 0.4.0 gave prices that failed its own check in 2 of about 210 random topics. Those topics are not in the fixtures.

## Format 5

Sessions that 0.5.0 has admitted have shared vectors, whose owners may stay off. So format 6 keeps the history encoding and the vector, except for the [distant volumes](bugs/distant-volumes.md), and a session keeps the format of its admission.

| Option | Verdict |
|---|---|
| Finish those sessions in format 6 | Rejected. Some members may have certified the result in format 5 already |
| Another whole copy | Rejected: 9,000 lines, with a second encoder and circuit |
| `frozen.version5` copies only the modules that derive figures, and subclasses the live layouts | Chosen: 2,500 lines. It reuses the constraints and the folding of format 4 |

The shared half is guarded by the fixtures alone. A test traces the derivations, and fails if format 5 runs a live module that it has replaced.

- Refusals stay in format 5. With the new version, members that upgraded in mid-slot held different outcomes of one refusal; `version5-slots` showed that.
- `version5-slots` has all disks at five stages of three sessions. `version5-derivations` gained 136 sessions with two halves, zeros, falling volumes, and redundant constraints on wide ranges.
- Verification validates the specification of no certified outcome.
