"""Announces and closes the later passes of profit sessions. `owner.passes` has a member's side."""
