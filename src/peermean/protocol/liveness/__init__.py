"""The logical clock and the failure detector."""
