"""Twelve months of default sessions on node processes, with liars, absences and a new member."""
