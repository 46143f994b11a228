"""Masks, dealings and entries: everything that a member does before the manifest.

Member j publishes its input plus the masks that it received, minus its own masks and a pad. It deals the
seeds of those to its neighbors, and proves to them that the input is in range. `dealing.items` defines the
sharing, `dealing.headers` the transcript, `dealer` the rounds and `holder` the neighbors' duties.
"""
