"""Forks a cluster's nodes from one process that has loaded the code, the compiled kernels and the roster.

    python -m peermean.cluster.launcher DIRECTORY NAME...

The nodes share those pages until they write to them. The launcher prints their pids as one line of JSON, then
stays to reap them, and exits after the last one. A node draws all randomness from the kernel, so a fork
duplicates no generator state.
"""

import contextlib
import fcntl
import gc
import importlib
import json
import logging
import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

from peermean.api.config import load_config
from peermean.cluster.nodes import ClusterNode, load_nodes
from peermean.cluster.processes import disable_wakeup_preemption
from peermean.errors import PeermeanError
from peermean.kernel_cache import import_kernels
from peermean.node.runtime.roster_watcher import RosterWatcher

if TYPE_CHECKING:
    from peermean.protocol.engine.engine import Engine

PRELOADED_MODULES = (
    "peermean.statistics.validation",
    "concurrent.futures.thread",
    "encodings.utf_8_sig",
    "peermean.statistics.pricing.solver",
    "peermean.statistics.pricing.constraints",
)
"""Modules that a node would otherwise import on first use, each into its own memory."""

logger = logging.getLogger(__name__)


def launch_nodes(directory: Path, names: set[str]) -> None:
    import_kernels("peermean.node.process")
    nodes = [node for node in load_nodes(directory) if node.name in names]
    engine_classes = {node.cheater: _get_engine_class(node.cheater) for node in nodes}
    for module in PRELOADED_MODULES:
        importlib.import_module(module)
    rosters = RosterWatcher(load_config(Path(nodes[0].config_file)).roster_directory)
    rosters.refresh()
    for roster in rosters.rosters:
        _ = roster.vote_keys
    disable_wakeup_preemption()
    gc.collect()
    gc.freeze()  # The collector would otherwise write to every shared object.
    pids = {node.name: _fork_node(node, engine_classes[node.cheater], rosters) for node in nodes}
    print(json.dumps(pids), flush=True)
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def _get_engine_class(strategy: str | None) -> type["Engine"]:
    if strategy is None:
        from peermean.node.runtime.engine_selection import load_engine_class

        return load_engine_class()
    from peermean.testing.cheaters import get_engine_class

    return get_engine_class(strategy)


def _fork_node(node: ClusterNode, engine_class: type["Engine"], rosters: RosterWatcher) -> int:
    # The child inherits the locked descriptor and holds it until it exits.
    with node.pid_file.open("w") as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        pid = os.fork()
        if pid == 0:
            _run_child(node, engine_class, rosters)
        pid_file.write(str(pid))
    return pid


def _run_child(node: ClusterNode, engine_class: type["Engine"], rosters: RosterWatcher) -> NoReturn:
    from peermean.node.process import run_node

    exit_code = 1
    try:
        with node.log_file.open("ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        config = load_config(Path(node.config_file))
        run_node(config, engine_class, rosters if rosters.path.samefile(config.roster_directory) else None)
        exit_code = 0
    except PeermeanError as error:
        logger.error("node cannot run", extra={"error": str(error)})
    except Exception:
        logger.exception("node failed")
    finally:
        os._exit(exit_code)


if __name__ == "__main__":
    launch_nodes(Path(sys.argv[1]), set(sys.argv[2:]))
