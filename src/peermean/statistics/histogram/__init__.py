"""Histograms over public knots: the proven encoding, and the figures of the opened counts.

Arrays have a row per knot or threshold, and a column per lane. Everything uses only correctly rounded
IEEE 754 operations in a fixed order, so all nodes derive the same bits.
"""
