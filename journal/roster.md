# Roster, graph and votes

## Problem

Safety needs at most 2 cheaters in each neighborhood, so whoever can choose the graph can break it. The graph must be fixed
after the keys, by nobody in particular, among up to 900 companies that exchange files by mail. It must also survive
membership changes with few moved links, and load quickly in 1,000 processes.

Timings are from `python -m benchmarks.transport.roster_costs` and small probes, on a shared AMD EPYC host.

## The graph seed

| Option | Verdict |
|---|---|
| Hash of the members' keys | The last to join tries keys offline |
| Commit and reveal | Two rounds of mail before the signing round, and secret state in between |
| A public randomness beacon | An outside party and network access |
| Hash of Ed25519 approvals | A signer can produce many valid signatures, so the last one chooses |
| Hash of the aggregate BLS approval | Chosen. It is unique given the draft and the signers, and the same round authorizes the roster |

The aggregate of a quorum does not work for later versions: the assembler could try subsets of the approvals offline.
Requiring everyone would let a dead member block its own suspension. The draft therefore names F + 1 seed signers with a
common neighbor, one of whom is honest, and the roster id leaves out the other approvers. A test assembles one draft from
two different quorums and gets one roster.

The remaining bias: whoever sees the approvals first can discard the draft. Each further try needs a new approval by an
honest member. A member refuses a second draft of one version unless its operator overrides that, but a drafter can ask other
neighborhoods, so the number of tries is bounded by the operators' attention and not by cryptography.

## Founding without every approval

With 900 members, waiting for everyone or drafting again without the silent ones never ends: if each answers with probability 0.99,
a round succeeds about once in 8,000. The options were compared by argument and calculation, not by measurement.

| Option | Verdict |
|---|---|
| Seed from whichever approvals arrive | The assembler tries their subsets offline |
| The draft names a few seed signers, as later versions do | Version 1 has no earlier graph, so the drafter names its own colluders |
| The draft names more than `2n / degree` signers | One is honest, but 226 of 900 must all answer. The drafter also gets a try per honest member by varying that one signer, and nobody sees two drafts |
| A threshold signature | Unique for any subset, but it needs a distributed key generation by mail |
| A second round by a committee | Chosen. Signers are picked among those that have just answered, and sign only a draft that 75% approved, so the draft is unique before any seed exists |

The seed's statement includes the set of signers, so choosing the set tells the assembler nothing. Two sets of 43 in a committee of 64 share 22
members, so a second graph needs an honest member's `--replace` unless 22 of the committee collude. With 5% colluding, a drafter who
varies the draft offline finds such a committee about once in 2^42 drafts, and gains a second try. Free grinding needs 43.

With 900 members and 700 approvals, creating the seed request takes 1.5 s, once the members' records are verified.

A draft is either unanimous or has a committee. If one draft allowed both, an assembler with all approvals could look at one graph and take the other.

A roster can now list a member that never signed it, so anybody could build one around a public join request. `install` therefore needs the member's own approval.

## The graph

One procedure generates and repairs: pair random stubs, and split a random edge where a pair would make a loop, a double edge
or a triangle. Rejection sampling is hopeless at degree 8 (about one pairing in 7 million is simple), and mixing by edge
switches needs several times more steps than there are edges. Randomness comes from BLAKE3, and a test pins a digest of the
output, because installed rosters are verified by deriving their graphs again. Generating 4,000 vertices takes under 0.5 s.

| Change at 1,000 members, of 4,000 links | Removed | Added |
|---|---|---|
| Add one | 4 | 8 |
| Expel one | 8 | 4 |
| Suspend 100 | 769 | 369 |

A newcomer always splits random edges. Giving it the stubs of a member that leaves in the same version would move fewer
links, but its neighbors would be known in advance. After 200 replacements in a graph of 200, it is still triangle-free with
`lambda_2` above 2.7. Triangles are avoided only from `8 * degree` vertices on.

Two outbound-only members cannot connect. With 10% of such members, about 36 of the 3,600 links of 900 members would be dead
for good, so the generator keeps them apart.

## BLS libraries

| Operation | pyblst | py_arkworks_bls12381 |
|---|---|---|
| Decode one signature | 94 us, always with the subgroup check | 25 us compressed, 0.5 us uncompressed, both unchecked |
| Hash to G1 | 93 us | 213 us |
| Pairing check | 1.29 ms | 1.37 ms |

Votes are sent uncompressed (96 bytes instead of 48) and added unchecked, and only the sum is checked. Collecting 950 valid
votes takes 8 ms, where decoding them with pyblst alone would take 89 ms. Signing stays with pyblst (0.18 ms), whose
multiplication runs in constant time. Verifying a certificate takes 2.0 ms, or 0.2 ms when it was seen before.

Bisection is expensive: 20 invalid votes among 950 cost 390 ms. A collector should not offer the same bad signer twice.

## Loading

A roster of 1,000 members has 1.0 MB. The first load takes 3.1 to 3.3 s, most of it 1.8 ms per proof of possession; another
load in the same process, or in a fork of it, takes 4 ms. The cache is per member, so a new version pays only for new
records. Assembling 1,000 approvals takes 1.5 s.

Batch verification was estimated from its parts at 0.7 ms per member and not built: a node pays once per start, and a local
cluster once per host. Skipping the proofs on load, since `roster install` has checked them, was rejected because files can
reach the directory in other ways.
