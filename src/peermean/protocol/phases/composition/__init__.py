"""The proposal of the sessions on which the members deal in one slot."""
