"""The layouts and formulas of outcome formats 3 and 4. Formats 1 and 2 share the exact layout."""
