"""Opens the lane masks on the groups that the manifest and the totals so far select."""
