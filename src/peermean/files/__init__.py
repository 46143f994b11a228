"""Readers and writers for members' spreadsheets."""
