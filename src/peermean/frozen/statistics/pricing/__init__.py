"""Minimizes the members' summed costs under the public constraints."""
