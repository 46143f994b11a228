"""Protected sessions: winsorizing bounds what a liar can add, and noise hides a member's costs.

docs/protected-sessions.md specifies the mechanism, and journal/one-pass.md compares the alternatives.
Everything public here uses only correctly rounded IEEE 754 operations in a fixed order, so all nodes derive
the same bits. Arrays have a column per lane.
"""
