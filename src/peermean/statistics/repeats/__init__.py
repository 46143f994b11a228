"""Recognizes submissions that repeat earlier costs, for the exposure budget."""
