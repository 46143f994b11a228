"""Iterative Laplacian consensus on the roster's random graph, with momentum and a trim band.

Release 0.2.0 mixed this way. It gives the same sums as the default engine in about 22 rounds instead of 2
(journal/mixing.md). Only the arithmetic and the filter are kept here; commit 74fd1be has the networked form.
"""
