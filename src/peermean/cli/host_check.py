"""What the commands that run nodes need from the operating system. A light member needs none of it."""

import sys
from pathlib import Path

from peermean.errors import UnavailableError

PROCESS_DIRECTORY = Path("/proc/self")


def check_node_host() -> None:
    """Raise UnavailableError if this host cannot run a node."""
    if sys.platform == "win32":
        raise UnavailableError("a node needs Linux; on Windows, take part as a light member")
    if sys.platform == "linux" and not PROCESS_DIRECTORY.exists():
        raise UnavailableError(f"a node needs {PROCESS_DIRECTORY}; run: mount -t proc proc /proc")
