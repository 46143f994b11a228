# Hiding who serves a lane with 5 to 9 carriers

## Problem

Two periods that differ by one absent member show 73% to 99% of its thin lanes, where guessing gives 50% (K68). The attacker sees every opened sum, and knows that nobody else's data has changed.

## Options

`PYTHONPATH=. python journal/prototypes/thin-lanes.py.txt` adds the production vectors of generated lanes, over three seeds. The victim serves half of the lanes, takes part in three periods, and is absent in the fourth.
A cell has three percentages: lanes identified / lanes withheld / median error of the mean. The last two are for the victim's lanes in the third period.

A *dummy* is a member that does not serve the lane, and adds itself at the band's center with the usual noise. Their number per lane is Poisson distributed.

| Option | 5 carriers | 6 | 7 | 9 | Error with 7 after a rise of 10% | Opened after all but 2 of 7 leave |
|---|---|---|---|---|---|---|
| **Today** | 99 / 3 / 1.7 | 94 / 1 / 1.6 | 85 / 0 / 1.6 | 73 / 0 / 1.4 | 1.8 | 0 |
| Every member omits itself with probability 10% | 79 / 41 / 1.9 | 78 / 10 / 1.9 | 71 / 2 / 2.0 | 67 / 0 / 1.7 | 2.0 | 0 |
| 20% | 66 / 67 / 2.1 | 66 / 34 / 2.2 | 65 / 14 / 2.4 | 62 / 1 / 2.1 | 2.3 | 0 |
| 35% | 60 / 89 / 2.6 | 59 / 68 / 2.8 | 60 / 45 / 3.1 | 58 / 17 / 2.9 | 2.8 | 0 |
| 10%, and a threshold of 3 | 75 / 1 / 2.1 | 72 / 0 / 2.0 | 70 / 0 / 2.0 | 67 / 0 / 1.7 | 2.1 | 0 |
| 20%, and a threshold of 3 | 67 / 5 / 2.7 | 64 / 1 / 2.5 | 64 / 0 / 2.5 | 62 / 0 / 2.1 | 2.6 | 0 |
| 1 dummy on average | 89 / 2 / 1.7 | 66 / 0 / 1.6 | 65 / 0 / 1.6 | 66 / 0 / 1.3 | 2.3 | 6 |
| 2 dummies | 89 / 2 / 1.8 | 62 / 0 / 1.6 | 62 / 0 / 1.5 | 63 / 0 / 1.3 | 2.9 | 26 |
| 4 dummies | 86 / 1 / 1.8 | 59 / 0 / 1.6 | 59 / 0 / 1.5 | 63 / 0 / 1.4 | 3.9 | 65 |

## Decision

The product is unchanged, because each option breaks something that matters more.

- **More omissions** reach the 63% of busier lanes at 20%. That withholds two thirds of the lanes with 5 carriers and a third of those with 6, and raises the error by half with 7 or 9.
- **A threshold of 3** keeps the lanes. Two colluders, which the threat model allows, then read a lone carrier's cost.
- **Dummies** looked free on a calm market. But the threshold cannot tell them from carriers, so it opens lanes with two, and a separate count of the carriers would undo the hiding. They also pull a moving mean toward the previous one: one dummy adds 28% to the error.

## The limit with exactly 5 carriers

Suppose that a lane with 4 carriers is never published, and one with 5 is published with probability `p`. An attacker guesses that the victim serves a lane if only the period with the victim publishes it.
That is right on every lane that the victim does not serve, and on `p` of the others, so on `(1 + p) / 2` in all. The first four rows are within a few points of this bound, and 60% needs `p` below 20%.
No noise on counts or costs changes that. For 6 to 9 carriers there is no such proof, only the table.

## Grids

The same attack on two first periods, which an organizer gets from [new topics](bugs/forced-grid.md):

| Omission probability | 5 carriers | 7 | 9 |
|---|---|---|---|
| **4%, as today** | 91 / 19 / 2.8 | 82 / 0 / 2.9 | 78 / 0 / 2.2 |
| 10% | 79 / 42 / 2.8 | 70 / 2 / 3.1 | 65 / 0 / 2.5 |
| 20% | 66 / 68 / 2.7 | 64 / 16 / 3.3 | 60 / 2 / 3.0 |

On thin lanes, forcing a grid thus gains at most 5 points. A member cannot lower its rate on the thinnest lanes alone, because a first period has no counts.

## Second reading

This verdict is model-made, by a model that did not write the page. The limit with exactly 5 carriers is sound, and the first four rows agree with it.
It assumes that the attacker compares lanes with 4 other carriers, and that 4 never open a lane. Dummies break the second assumption. For 6 to 9 carriers, the page shows a trade-off and no impossibility.
