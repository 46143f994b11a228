"""The table of capped slopes, from which a protected session derives prices for curves and penalties.

On each lane a member contributes its cost's slopes at public prices, cut to a public cap. The proof shows
that they ascend, so a liar too adds one convex function with bounded slopes. The price is a root of the sum.
A *survey* of the minimizers and of the steepness gives the price's window and the next session's parameters.
A coarse table of the *excess* over the cap enters only `price_margin`.

The package knows nothing of the mean's encoding, which supplies the counted bit and each lane's `Hints`.
Everything public uses only correctly rounded IEEE 754 operations in a fixed order, so all nodes derive the
same bits. Arrays have a column per lane, and prices are in fixed-point units. docs/protected-sessions.md
specifies the result, and journal/price-table.md compares the alternatives.
"""
