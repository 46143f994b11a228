"""The names in a node's store that the protocol writes and that backups must recognize."""

EPHEMERAL_SEGMENT = "/ephemeral/"
"""Backups omit the keys that contain it, so that no copy outlives their deletion."""
OWN_KEY = "witness/own"
"""The member's progress record. Each roster version that has run on the disk has one."""
RESTORED_KEY = "witness/backup"
"""Present in a backup, and after its restore until the first check has ended."""
