"""The session protocol, as state machines without sockets, clock or disk."""
