"""Agreement on the manifest."""
