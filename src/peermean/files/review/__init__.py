"""Previews the layout of a member's file, so that the member can correct and confirm it."""
