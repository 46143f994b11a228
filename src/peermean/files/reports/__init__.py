"""Writes results, comparisons and templates as CSV, xlsx or JSON."""
