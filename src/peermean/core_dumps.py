"""Keeps keys and costs out of core dumps."""

import sys
from contextlib import suppress
from pathlib import Path


def disable_core_dumps() -> None:
    """Disable them for this process and its children."""
    if sys.platform == "win32":
        return
    import resource

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # Linux ignores the limit if `core_pattern` names a program. An empty filter leaves out all memory.
    with suppress(OSError):
        Path("/proc/self/coredump_filter").write_text("0")
