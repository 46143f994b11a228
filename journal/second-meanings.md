# Files with two meanings

**Problem.** A reader is a function of the bytes, the options and the session. If two members with different costs send the same three, it is wrong for one, or refuses both.
Refusing is the rule, except for a plain table with descriptive columns, which must need no option. Each case below has such a twin, so no reader meets both requirements. Three of the refusals were built and measured.

| Misread | Its twin | Refusing both |
|---|---|---|
| `SEA-PDX,1873,25` under `lane,cost,volume` (K38) | The documented table with a volume of 25 | Refuses every table of whole costs before a small count. 2 released tests of ordinary files failed |
| The note `scrubbed` on a cancelled load (K37) | The note `tarped`. Only a dictionary tells them apart, and no dictionary has every word | Questioning notes like an unknown column failed 4 released tests. The answer `Notes:*=count` would also silence the known phrases, so later exports would be read worse |
| Equal rows without a date or load number, which repeat a total (K37) | Loads at one contract rate, or weight breaks with one minimum | Refused 6 of the 9 carriers of the public Brunel rates. [A narrower rule](bugs/totals-of-several-rows.md) refuses none |
| The Mexican postal code `98100` without a country (K38) | A ZIP code with the prefix 981 | Not built: it refuses every table of ZIP codes without a country column |

The first loses under one unit of the currency, and a single `05` gives it away. With random cents, 83% of files with 2 rows passed, 13% with 20, and 1 of 300 with 50.

## A standing file that is cut at a line break (K40)

One program writes three rows and exits. Another writes the same three of seven, and is killed. The kernel closes both files, so the bytes, the times, the lease and the inotify events are equal, now and at any later time.
Without an earlier export, a rule that ever submits the first submits the second. Only a different protocol of the writer separates them, such as a rename, and requiring it stops every rule that writes in place.

## Refusals that stay (VD6, K44)

Here the twin is a misread, which is worse than one saved option.

| Refused | Its twin |
|---|---|
| `MPG` or `Diesel`, with small amounts in every row | `Abzug`, a deduction from each load. Accepting both failed that test |
| `Acme Foods` and `Globex` as headings over one lane | `Gefahren` and `Abgesagt` |
| A matrix of whole dollars | A matrix of miles |
| An unnumbered fee outside the date range | A late charge of the load above |
| A cost merged over two lanes beside `Steel` | One load with two stops, which is named by a word. Accepting words failed 3 released tests |

## Second reading

These verdicts are model-made, by a reader that wrote none of the above. The argument proves something only if the twins have equal bytes, and only while a plain table must need no option.

| Case | Verdict |
|---|---|
| `1873,25` | Holds. The loss is understated: a weighted session also takes 25 as the volume |
| `scrubbed` | No proof: `tarped` has other bytes, so a longer list of words fixes each example. It is a failed attempt at a general fix |
| Equal rows | Holds |
| `98100` | Holds |
| A cut at a line break | Holds for a first export. For a later one, it covers only the rows that the node has not seen |
| A matrix of whole dollars, an unnumbered fee | Both hold |
| `MPG`, `Acme Foods`, `Steel` | No proofs, for the reason given for `scrubbed`. They are choices of the safe side |

Three more cases are open, and only the last has a proof.

| Misread | Its twin | Refusing both |
|---|---|---|
| A deduction under an unknown name, in every row and above half of most costs | A market price beside each cost | Refused the public airfares of 36 of 37 carriers, together with the next row |
| Such a deduction as a fraction with three decimals | A market share | The same |
| A first window that also has an older load (WC11) | A complete export whose period starts with days without loads | Leaves a small carrier's year-to-date export without an input in most months |
