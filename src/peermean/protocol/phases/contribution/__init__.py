"""Masks, verifiable secret sharing and entries: everything that a member does before the manifest.

Member j deals its masked input y = x + (received masks) - (issued masks) - (lane mask), each issued mask and
its lane mask to its neighbors, and proves to them that x is in range. `items` defines the sharings, `headers`
the transcript, `dealer` the rounds and `holder` the neighbors' duties.
"""
