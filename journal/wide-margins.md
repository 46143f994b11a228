# Why a liar or a large move widens `margin`

A model that tested the figures saw margins of 330% with one liar, and of 27% after a move by +100%. Release 0.3.0 had 14% in both cases. Both stay, because each narrower margin that was tried lost the promised coverage.
The figures are medians in percent, on folded bands with 10 to 30 carriers.

## One member at the maximum of 100,000

| That member is | Distance to the plain mean | Margin, 0.3.0 | Coverage | Margin, format 4 | Coverage |
|---|---|---|---|---|---|
| Honest | 300 | 13 | 0 | 322 | 97 |
| A liar | | 14 | | 336 | |

Both send the same level, so no margin can cover the first case and be narrow in the second. Without history, the liar got 298 in 0.3.0 too.

## Moves

After a move, many costs are rounded up to the highest knot, and the sums do not tell them from costs far beyond it. Three estimates discounted them by the members at the adjacent knot. Each cell has the margin and its coverage.

| Members taken to be far beyond the knot | +100% | +60%, a tenth at 4 times their cost | The same with 1.6 times the maximum |
|---|---|---|---|
| All, which was kept | 28, 100 | 17, 97 | 41, 98 |
| Minus half of the adjacent ones | 16, 95 | 8, 70 | 8, 35 |
| The same, but at least one | 16, 98 | 10, 82 | 18, 58 |
| In proportion to their share of both knots | 17, 98 | 10, 79 | 17, 53 |
| The guess of 0.3.0 | 14, 99 | 11, 82 | 11, 29 |

With that larger maximum, the margin after +100% is 74. On a wide range it is 29, because the band counts distant costs; there the third estimate kept a coverage of at least 94 in these markets, but does nothing for the reported case.
Counting distant costs on every range takes 4,869 elements for 2,000 lanes, where the released limit is 3,000.
