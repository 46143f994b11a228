"""A node's durable key-value store."""
