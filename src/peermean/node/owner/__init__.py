"""The owner's operations on sessions and results, which the API and the automation share."""
