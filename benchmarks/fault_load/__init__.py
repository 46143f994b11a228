"""Sessions on real node processes under faults, recorded and checked by the history checker."""
