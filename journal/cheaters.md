# Cheaters: what each attack achieves

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-cheaters.md](sharded-cheaters.md).

## Problem

A test with a cheater proves nothing if the attack does not happen. Each of the 26 strategies in `peermean.testing.cheaters`
therefore has a test in `tests/cheaters/` that observes the attack on the wire or in the honest members' observations, and names
the defense. `benchmarks/cheater_sweep.py` runs them at a larger scale.

Cheaters subclass the production steps, so the same class runs in the simulator and as a process. Processes share no memory, so
accomplices find each other with a message that honest members ignore. They then sign each other's dealings and entries
unchecked.

A session is *exact* if all live honest members report one result, and every count and mean equals the direct computation over
the counted members. All runs use degree 8, and every member has an input on every lane: 6 lanes in the simulator, 200 on
processes.

## Within the fault bound

100 members. A maximal placement has about 16 cheaters. In the simulator, the placement includes the first coordinator or the
first auditor, alternating by seed. Each sweep runs every strategy alone, and a mix, unless it names strategies.

| Arguments of `cheater_sweep.py` | Sessions | Exact | Honest named invalid | Live honest not counted |
|---|---|---|---|---|
| `maximal --seeds 3 --sessions 2` | 162 | 162 | 0 | 0 |
| `maximal --processes --seeds 1 --first-seed 1 --sessions 2` | 54 | 54 | 0 | 0 |
| `paused --seeds 2 --sessions 2` (5% cheaters, 5% paused) | 108 | 108 | 0 | 0 |
| `paused --seeds 2 --strategies drift mixed` (40 concurrent) | 160 | 160 | 0 | 0 |
| `paused --processes --seeds 1 --strategies drift mixed` (40 concurrent) | 80 | 80 | 0 | 0 |
| `paused --seeds 8 --first-seed 2 --sessions 2 --strategies silent false-reports mixed` | 48 | 48 | 0 | 12 |

No session was refused or delayed. The processes shared a 32-core host with other work, so their times are not reported.

The 12 exclusions are a limit of the design. An entry needs receipts from 5 of 8 neighbors, so a member is not counted if 4 of
them are paused or refuse to sign. The sweep reports such members as *isolated*. With `silent`, and again with `false-reports`,
the 8 graphs had 3 of them in total. No member with 5 live honest neighbors was omitted.

The next table has the virtual seconds from the close to the last honest result, median / maximum. A session without faults
takes 0.3 s.

| Strategy | Defense | Maximal placement | 5% and 5% paused |
|---|---|---|---|
| `silent` | Failure detector; skipped as a leader | 0.5 / 0.6 | 0.9 / 0.9 |
| `out-of-range` | Range proof | 0.3 / 0.3 | 0.9 / 0.9 |
| `max-input` | None; the stated interval bounds it | 0.3 / 0.3 | 0.9 / 0.9 |
| `drift` | Audit, direct sum, blame | 0.3 / 0.3 | 0.9 / 0.9 |
| `equivocate` | Audit, direct sum, blame | 0.3 / 0.3 | 0.9 / 0.9 |
| `withhold` | Reconstruction from shares, recomputation | 3.7 / 4.9 | 3.0 / 4.0 |
| `value-without-presence` | Range proof | 0.3 / 0.3 | 0.9 / 0.9 |
| `bad-shares` | Share fingerprints and hashes | 1.4 / 1.4 | 2.4 / 2.4 |
| `false-hash` | Fingerprint of the opened vector | 0.3 / 0.3 | 1.0 / 1.2 |
| `two-dealings` | The manifest lists both, and one entry | 1.8 / 3.1 | 2.4 / 2.4 |
| `uncancelled-masks` | Holders check the binding; the user is dropped | 2.6 / 19.4 | 2.3 / 3.8 |
| `single-lie` | Audit, direct sum, blame | 0.3 / 0.4 | 0.9 / 0.9 |
| `staggered-lies` | Audit, direct sum, blame | 0.3 / 0.3 | 0.9 / 0.9 |
| `lying-recomputation` | Trim band; blame names the source | 0.4 / 0.4 | 0.9 / 0.9 |
| `false-reports` | F + 1 signers for every claim | 0.4 / 6.8 | 0.9 / 0.9 |
| `false-accusations` | Both disputants are distrusted | 0.3 / 0.4 | 0.9 / 0.9 |
| `replay` | Everything binds the session ID | 1.1 / 1.9 | 0.9 / 0.9 |
| `corrupt-frames` | Strict decoding | 1.4 / 3.5 | 1.6 / 1.7 |
| `slow` | Bounded, growing timeouts | 12.9 / 28.1 | 19.0 / 25.3 |
| `false-load` | Load credit; progress queries | 12.3 / 12.4 | 12.5 / 12.7 |
| `stalling-leader` | View change, takeover, polling | 2.5 / 22.5 | 5.3 / 8.0 |
| `equivocating-coordinator` | One vote per view | 0.3 / 0.4 | 0.9 / 0.9 |
| `refusing-coordinator` | No refusal before view 4 | 0.3 / 0.4 | 0.9 / 0.9 |
| `isolating-coordinator` | Privacy rule | 0.4 / 6.8 | 0.9 / 0.9 |
| `equivocating-auditor` | Votes cover the candidate | 0.3 / 1.7 | 1.5 / 2.1 |
| `different-tables` | Votes cover the table; evidence for uncovered rows | 0.3 / 1.7 | 1.5 / 2.1 |
| Mixed |  | 15.4 / 28.8 | 5.5 / 10.1 |

The expensive attacks are those on time. A stalling coordinator costs a view timeout of 6.4 s or more. `slow` and `false-load`
can delay every session anew.

## Direct sums

`fallbacks --seeds 2 --sessions 16`: sessions out of 16 consecutive ones that needed the direct sum, for each of two graphs.

| Strategy | One liar | Maximal placement |
|---|---|---|
| `drift`, `equivocate` | 1, 1 | 1, 1 |
| `false-accusations` | 1, 1 | 3, 1 |
| `lying-recomputation` | 0, 0 | 3, 2 |
| `single-lie` | 1, 1 | 7, 5 |
| `staggered-lies` | 1, 1 | 8, 7 |

A trace exposes only the liars that received no wrong state before they sent one, so staggered liars are found a few at a time.
Blame helps only sessions that start after its verdict: of 40 concurrent sessions with a liar that was not yet distrusted, all 40
took the direct sum.

## Beyond the fault bound

`excess --members 60 --seeds 2`: 3 or 4 cheaters among the neighbors of one center, 54 sessions per column.

| | 3, honest center | 4, honest center | 3, cheating center | 4, cheating center |
|---|---|---|---|---|
| Exact | 54 | 54 | 52 | 52 |
| Delayed for good (`bad-shares`) | 0 | 0 | 2 | 2 |
| Refused or wrong | 0 | 0 | 0 | 0 |
| Out-of-range input counted | never | never | never | never |
| Honest center not counted | `silent` | `silent`, `false-reports` | | |
| Honest center named invalid | never | `false-reports` | | |

- With 3 silent neighbors, a node that starts cannot check its disk, which needs 6 answers, so it accepts no input.
- 3 false complaints suffice for an accusation, but the other 5 neighbors still certify the entry, and a member with an entry
  cannot be accused. With 4, the entry is missing.
- A dealer with 3 accomplices leaves 2 honest holders, who cannot reconstruct its value. Its neighbors name it in the reason for
  the delay.

**The table is not a guarantee**, since these strategies were written for the bound. Two attacks written for 3 cheaters succeed:
a cheating dealer with 3 cheating neighbors shifts the sum by any amount, undetected (`tests/privacy/test_beyond_fault_bound.py`),
and an honest member with 3 cheating neighbors loses its input's privacy if it is excluded (`tests/privacy/test_coalition.py`).

## Bugs that the cheaters found

**One cheater excluded 62 of 600 honest members.** `false-load` reports load to one neighbor and withholds its mask. The victim's
clock nearly stops for 10 s, and every member within two hops waits for it. A coordinator 4 hops away saw no load, and omitted
them all after 3.2 s. At 40 members the attack only cost time. At 100 members a mixed coalition excluded 3.

| Option | Outcome |
|---|---|
| Wait while F + 1 unreported members share a neighborhood | Not built: withholding only the certificate stalls a single victim |
| Ask overdue members whether they are still dealing, and extend each view's timeout 5 times | 0 of 600 omitted, in 12.2 s. But one false answer outlasted views 0 to 3, after which a refusal is allowed |
| **The same, until 230 ticks into the session** | 0 of 600 omitted, in 12.2 s. A false answer wastes two views |

One unloaded round also refilled the whole load credit, so toggling the level took a session from 12.3 s to 18.9 s. The credit
now refills only between sessions, and toggling gains nothing.

A gap remains, by the constants and not measured: a cheater that combines false load with answers just before all three
contribution timeouts can hold a neighbor for about 24 s, which is past the 230 ticks (18 s).

**The codes -128 and -32768 passed every trim band**, because their magnitude overflowed in the numba kernel.
`lying-recomputation` was meant to force recomputations with such states, and its test found none. The audit kept the results
exact.

## At 1,000 members

On `e447915`, `maximal --members 1000 --seeds 1 --sessions 2` gave 47 exact sessions and 7 refused ones in the simulator, and none wrong. No honest member was named or omitted.
A maximal coalition of that size forces a refusal when its members are excluded, because it exceeds the tolerated absence. At 100 members, all 162 sessions were again exact.

## Wrong guesses

- `influence` does not add up: 4 `max-input` members moved a mean by 940, and 4 times the influence was 817. It is the effect of
  removing one member from the published mean. For several liars, only `lower` and `upper` hold.
- The first `different-tables` auditor flooded its certificate through its neighbors, which held the other table and did not
  forward it. It now sends it to every member, and they reject it on the evidence.
- The first `bad-shares` dealer answered the auditor's request for its value, which hid the delay beyond the fault bound.
- The observation that a coordinator omitted a certified entry is not evidence against it. An honest coordinator must drop the
  entry of an `uncancelled-masks` user, and the user's neighbors note that omission.
