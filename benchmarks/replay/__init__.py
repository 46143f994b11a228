"""Replays the frames and durable writes of sharing at submission on real processes, to compare formats."""
