# Cheaters of the sharded engine

## Problem

The [cheaters of 0.4.0](cheaters.md) subclass steps that the sharded engine lacks, and its first [sweep](sharded-sweep.md) had only flipped bits. A model that did not write the engine wrote these strategies, and the review is model-made.

## Decisions

**Cheaters alter decoded frames, and subclass a role only to forge a secret.** The roles changed daily while the strategies were written, and frames did not. A frame is taken before its encryption, splitting or tunneling, so an outbound-only cheater lies on every link.

**Accomplices confirm everything.** The earlier ones found each other by a greeting to 8 neighbors, which would now go to several hundred holders. A colluding holder or verifier instead signs for any dealer and stores no offset. That is stronger, also against honest owners.

**A cheater whose input cannot commit acknowledges it anyway.** Each of its submissions would otherwise cost a cluster's driver 20 s and an error.

**Ten names of 0.4.0 are aliases,** because their mechanisms have merged. `STRATEGY_ALIASES` lists them.

**An observation needs behavior that no honest member shows.** That is an invalid frame, a false share or copy, a fraud proof, an invalid proof of a sole dealer, or a mask that 3 verifiers of a group reject. A frame can name several sessions, so each admitted one gets the observation, at most 4 per member.
Silence, delay, an empty report, a false refusal and a false receipt are not noted: a paused or restored member does the same, or the observer cannot tell which of two members lied.

## Attacks

12 members, 2 cheaters that include the first issuer and the manifest's coordinator, one session, links of 1 to 5 ms. Times are virtual. An honest run takes 0.4 s for all requests, and 0.1 s from the close.

| Strategy | Defense | Without it (`test_disabled_defenses.py`) | Largest delay |
|---|---|---|---|
| `out-of-range`, `value-without-presence` | Range proof | The input counts | |
| `uncancelled-masks` (issuer), `false-lane-masks` | Fingerprints of both sharings | Wrong sums | Result 0.4 s |
| `split-polynomials` | Each holder's check | No result, or the input counts | |
| `false-certificates` | Signatures | Likewise | Requests 1.4 s |
| `false-offsets`, `false-repairs` | Fraud proof and disclosure | No result | |
| `equivocating-versions` | A snapshot names digests | | |
| `false-receipts`, `false-accusations` | Thresholds of 17 indexes or 3 members; fraud proofs are recomputed | | Requests 1.4 s |
| `false-reports`, `omitting-proposer` | 36 reports below the snapshot | An input is omitted | |
| `refusing-`, `isolating-`, `forging-`, `equivocating-coordinator` | Voters derive the value, and vote once | A refusal; one input opened | Result 0.3 s |
| `censoring-`, `stalling-coordinator` | The view's timeout | | **Result 8.2 s** |
| `stalling-leader` | Timeouts of the view and the issuer | | **Requests 5.2 s,** result 3.2 s |
| `slow` | None is needed | | **Requests 4.7 s, result 11.3 s** |
| `false-shares` | 36 shares on one polynomial | Wrong sums or accusations | |
| `drift`, `equivocate`, `single-lie`, `staggered-lies`, `false-payloads`, `withhold` | The filter | Likewise | Result 0.4 s |
| `false-prices` | The optimality certificate | Wrong prices | |
| `replay`, `corrupt-frames`, `request-flood`, `flood`, `false-load`, `silent` | Bound statements, strict decoding, budgets | | Requests 0.9 s, result 0.5 s |

**No strategy changed a sum, omitted an acknowledged input or had an honest member named.** Before the observations were built, all 35 also passed with 20 members, 5 of them outbound-only.
A lost disk [can get an honest coordinator named](sharded-sweep.md#one-harness-with-cheaters).

**One coordinator can delay a result by 8 to 11 s.** A view lasts 80 round trips, half of which 0.4.0 needed for its reports. This coordinator only has to propose snapshots that every voter already has, so a far shorter first timeout should do.
With 2% such cheaters, that hits 2% of the manifests, and as many admissions. It is not changed, because the timeout must be measured on 1,000 loaded nodes.

## Mistakes

- `false-accusations` first built its proofs with `prove_fraud`, which refuses a true share. The cheater counted 54 attacks that never left it. Each test therefore also asserts evidence on the honest members.
- An owner counted rejections of any cause together. Two honest verifiers that were over budget and one cheater could then have named an honest issuer. They are now counted per cause.
- The first check of observations ran in every test's history. Tests that patch one member without declaring it then failed, so only trials and fault runs enable it.

## Not covered

- Cheaters that adapt to each other, or to what they receive. A coalition only shares its constants.
- Attacks on register reads and admission requests, beyond corrupted and fuzzed frames. Their components have their own tests. So have false exchange keys and reused receipts.
- Rosters above 50 members, and privacy, which `tests/privacy` covers.

## Prekeys, tunnels and amendments

| Strategy | Attack |
|---|---|
| `false-prekeys` | Signs another bundle for each neighbor, with invalid or copied keys, and forwards no other |
| `false-relay` | Drops, corrupts, replays or reflects the segments of a tunnel |
| `false-amendments` | Signs approvals with invalid votes, sends false seeds and certificates, and forwards no opinion |

They are outside `STRATEGIES`, because another length of that tuple would change the coalition of every seeded test. `benchmarks.fault_sweep` adds them.
The tests and 12 sweep seeds with maximal coalitions of the first two found no fault.
