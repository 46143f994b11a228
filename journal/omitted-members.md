# Bounds that cover omitted members

## Problem

`honest_lower` and `honest_upper` enclosed only the contributors' mean. If an outlier omits itself, the sums equal those of a lane that it does not serve.
So no bound can both cover it and stay as narrow as before.

## Options

| Option | Bounds of an ordinary lane | Verdict |
|---|---|---|
| Omit only inside a band | As before, with history | Rejected. Distant members lose their omissions, a displaced band gives exact counts, and a grid has no band |
| Every absent member may be at the end of the range | Nearly the range, like `lower` and `upper` | Rejected, except as a limit in small alliances |
| A tail bound on the number of omitted members | About -50% and +120% in a range from 0.2 to 3.3 times the mean; before, -26% and +50% | **Chosen** |

Members omit themselves independently. With a rate of 4% and 20 contributors, more than 13 do so with a probability below 10^-9, and those count at the end of the range.
Members near a band's center have a higher rate but a known cost, so any number of them is covered. The bounds now widen with the range: at 0 to 100,000 the upper one is about 45,000.
