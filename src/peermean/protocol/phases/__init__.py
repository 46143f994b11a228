"""The phases of an instance, one package each.

Each package has its entry point in `phase.py` and its `MESSAGE_TYPES` in `messages.py`, and imports only
earlier phases.
"""
