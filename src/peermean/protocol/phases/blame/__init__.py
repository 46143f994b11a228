"""Identifies the members that sent wrong mixing states."""
