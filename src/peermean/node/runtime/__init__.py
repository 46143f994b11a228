"""Hosts the engines: scheduling, frames, roster versions, memory and logs."""
