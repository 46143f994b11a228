"""Asks the neighbors about sessions of other roster versions."""
