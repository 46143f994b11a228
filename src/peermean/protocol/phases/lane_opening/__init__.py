"""Opens the lane masks on the groups that the certified sum selects."""
