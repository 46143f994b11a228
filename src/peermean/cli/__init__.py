"""The `peermean` command."""
