"""Agreement on a solver's price vector."""
