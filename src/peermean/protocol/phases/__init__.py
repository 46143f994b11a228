"""The phases of an instance, one package each."""
