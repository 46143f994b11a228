"""Opens dealings once the manifest is final."""
