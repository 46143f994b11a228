"""Seeded simulator, cheater strategies, local cluster and history checker."""
