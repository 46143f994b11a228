"""The main benchmark: concurrent sessions on real node processes, with paused nodes and cheaters."""
