"""Byzantine members for the simulator and for local clusters, one module per strategy.

Each module subclasses the production steps, overrides single decisions, and exports a `CheatingEngine`.
Its docstring names the defense that stops it. `trials` runs sessions with cheaters and checks the results.
"""

from importlib import import_module
from typing import TYPE_CHECKING, cast

from peermean.errors import InvalidInputError

if TYPE_CHECKING:
    from peermean.protocol.engine.engine import Engine

STRATEGIES = (
    "silent",
    "out-of-range",
    "max-input",
    "drift",
    "equivocate",
    "withhold",
    "value-without-presence",
    "bad-shares",
    "false-hash",
    "two-dealings",
    "uncancelled-masks",
    "single-lie",
    "staggered-lies",
    "lying-recomputation",
    "false-reports",
    "false-accusations",
    "replay",
    "corrupt-frames",
    "slow",
    "false-load",
    "stalling-leader",
    "equivocating-coordinator",
    "refusing-coordinator",
    "isolating-coordinator",
    "equivocating-auditor",
    "different-tables",
    "false-prices",
)
ORGANIZER_STRATEGY = "equivocating-organizer"
ORGANIZER_STRATEGIES = (ORGANIZER_STRATEGY, "forking-organizer")
CHAIN_STRATEGIES = {
    "equivocating-proposer": "composition",
    "censoring-proposer": "composition",
    "stalling-proposer": "composition",
    "forging-proposer": "composition",
    "forging-coordinator": "manifest",
}
"""Each with the role that it must lead in a slot. In any other slot it is honest."""
CLUSTER_STRATEGIES = (*STRATEGIES, *CHAIN_STRATEGIES, "flood", *ORGANIZER_STRATEGIES)
"""With those that attack the transport, which the simulator replaces, or that need to be an organizer."""


def is_sharded_selected() -> bool:
    from peermean.node.runtime.engine_selection import load_engine_class
    from peermean.protocol.sharded.engine import ShardedEngine

    return issubclass(load_engine_class(), ShardedEngine)


def get_engine_class(strategy: str) -> type["Engine"]:
    """Return the cheater that subclasses the selected engine."""
    if is_sharded_selected():
        from peermean.testing.cheaters import sharded

        return cast(type["Engine"], sharded.get_engine_class(strategy))
    if strategy not in CLUSTER_STRATEGIES:
        choices = ", ".join(CLUSTER_STRATEGIES)
        raise InvalidInputError(f"unknown cheater strategy {strategy!r}; choose from {choices}")
    engine_class: type[Engine] = import_module(f"{__name__}.{strategy.replace('-', '_')}").CheatingEngine
    return engine_class
