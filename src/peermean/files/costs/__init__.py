"""Turns the tables of a member's file into one cost and volume per lane."""
