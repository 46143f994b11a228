"""Verifies each vector that enters the mixing: the sum of a cluster, or the opened part of a lane mask."""
