"""The agreed counted set: its model, encoding and validity rules."""
