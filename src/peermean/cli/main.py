"""The entry point of the `peermean` command."""

import atexit
import gc

from peermean.core_dumps import disable_core_dumps

COLLECTION_THRESHOLD = 200_000
"""More than the objects that the imports of a session command create."""


def main() -> None:
    """Run a command. Collections during its imports and at its exit would take a third of its time."""
    disable_core_dumps()
    gc.set_threshold(COLLECTION_THRESHOLD)
    atexit.register(gc.freeze)
    from peermean.cli.application import run_application

    run_application()
