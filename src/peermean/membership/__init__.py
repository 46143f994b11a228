"""Members, their keys, the signed roster and its neighbor graph."""
