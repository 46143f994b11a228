"""What only a session that an upgrade interrupted needs. Reading an outcome uses none of it."""
