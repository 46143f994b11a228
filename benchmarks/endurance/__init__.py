"""A node after a year of sessions."""
