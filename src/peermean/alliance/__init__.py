"""Forming an alliance and changing its roster."""
