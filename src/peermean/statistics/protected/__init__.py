"""Protected sessions: bands bound what a liar can add, and noise hides what a member's absence removes.

docs/statistics.md specifies the mechanism, and journal/protected-sessions.md compares the alternatives.
Everything public here uses only correctly rounded IEEE 754 operations, so all nodes derive the same bits.
"""
