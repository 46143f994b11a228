"""Normalizes the texts of cells and options, so that they can be compared."""

import unicodedata


def normalize_text(text: str) -> str:
    """Remove the differences in case, padding and Unicode form that typing or exporting introduces."""
    return " ".join(unicodedata.normalize("NFKC", text).casefold().split())


def normalize_column_name(name: str) -> str:
    return normalize_text(name.replace("_", " "))
