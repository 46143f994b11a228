"""Laplacian consensus on the opened values, with a neighbor filter and recomputation."""
