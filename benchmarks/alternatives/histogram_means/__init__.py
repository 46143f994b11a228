"""Protected means from one histogram per lane, which lost to the bands; journal/histogram-means.md.

It supports `mean` and `quartiles` on ranges without negative costs.
"""
