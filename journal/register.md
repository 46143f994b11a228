# The register and its snapshots

The home shard decides which version of an input counts. `protocol/register/__init__.py` has the rules and the safety argument.

## Reports

A proposer needs 36 tables of up to 1,700 members and 40 sessions, and a group must check their merge.

| Encoding of one report | 167 members | 1,700 | Drawback |
|---|---|---|---|
| Whole tables (computed) | 281 KB | 2.9 MB | 36 of them go to one node |
| Each distinct entry once (computed) | 8 KB | 80 KB | As large as whole tables if sessions are submitted separately |
| Digests only (computed) | 2.8 KB | 2.8 KB | A round trip whenever an entry is in flight at the freeze |
| **Digests and four bits per row** | 6.2 KB | 37 KB | The receiver guesses the table from entries that it has; a wrong guess needs a fetch |

`python -m benchmarks.replay.snapshots` at commit `4766afec`: 40 full sessions, CPU of one run on a busy host, without the 36 signature checks (3.5 ms).

| Entries in flight per session | 167 members: merge; verification; proposal | 1,700 members |
|---|---|---|
| 0 | 5 ms; 2 ms; 107 KB | 6 ms; 2 ms; 137 KB |
| 1 | 7 ms; 3 ms; 110 KB | 22 ms; 12 ms; 156 KB |
| 6, so that most tables differ | 79 ms; 28 ms; 299 KB | 382 ms; 188 ms; 753 KB |
| Freeze and report; recovery | 10 ms; 84 ms | 77 ms; 887 ms |

One cheating member can make all tables differ. The proposer then holds up to 10 MB of tables, or 100 MB at 1,700 members. With two versions of one number it also forces the fetch, which adds two round trips
for the proposer and two for the signers.

## Rules that were not obvious

- A withdrawal has a second signature, made after 36 promises. Otherwise one holder could report an abandoned withdrawal.
- The rank precedes the key generation. Otherwise a standing submission under a new key would replace a withdrawal.
- Certified entries ignore the byte budget, since one missing share makes a holder useless. Their certificates bound them.
- An input is pending from its certificate's arrival. That needs the verifiers' signatures to reach only the owner. Otherwise it would be pending from `Certify`, and a restart would leave it so.

A model-made review of the first version found these faults. Each has a test.

| Fault | Repair |
|---|---|
| A second withdrawal deleted the proof of the first from under an honest proposer | The resolver keeps the withdrawals that it uses |
| A stolen key could use up the numbers and the budget of its successor | Both count per key generation |
| 16 cheaters and 13 abstaining holders made an open session look closed | A reason needs 17 share indexes |
| A retry could fail although the call's first attempt counted | No failure is reported while the input is pending |
