"""Spreads roster proposals and their approvals, until the chain can decide them as amendments.

`membership.proposals` says what a proposal may contain, and journal/roster-proposals.md has the design.
"""
