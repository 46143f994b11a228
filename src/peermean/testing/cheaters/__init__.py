"""Byzantine members for the simulator and for local clusters, one module per strategy.

Each module subclasses the production roles, overrides single decisions, and exports a `CheatingEngine`.
Its docstring names the defense that stops it. A cheater counts its deviations in `counters[ATTACK_COUNTER]`.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from peermean.errors import InvalidInputError

if TYPE_CHECKING:
    from peermean.protocol.engine.engine import Engine

ATTACK_COUNTER = "cheater_attacks"
INVALID_INPUT_STRATEGIES = (
    "out-of-range",
    "value-without-presence",
    "split-polynomials",
    "false-certificates",
)
"""No exact result may count such a member."""
COORDINATOR_STRATEGIES = (
    "stalling-leader",
    "stalling-coordinator",
    "equivocating-coordinator",
    "refusing-coordinator",
    "isolating-coordinator",
    "censoring-coordinator",
    "forging-coordinator",
)
"""They attack a slot's consensus in the views that they lead."""
STRATEGIES = (
    "silent",
    "max-input",
    *INVALID_INPUT_STRATEGIES,
    "false-offsets",
    "uncancelled-masks",
    "false-lane-masks",
    "equivocating-versions",
    "false-receipts",
    "false-repairs",
    "false-accusations",
    "false-reports",
    "omitting-proposer",
    *COORDINATOR_STRATEGIES,
    "false-shares",
    "drift",
    "equivocate",
    "single-lie",
    "staggered-lies",
    "false-payloads",
    "withhold",
    "false-prices",
    "replay",
    "corrupt-frames",
    "slow",
    "false-load",
    "request-flood",
)
SERVICE_STRATEGIES = ("false-prekeys", "false-relay", "false-amendments")
"""They attack what spans sessions. The last two act only with outbound-only members or a roster proposal."""
ORGANIZER_STRATEGY = "equivocating-organizer"
ORGANIZER_STRATEGIES = (ORGANIZER_STRATEGY, "forking-organizer")
STRATEGY_ALIASES = {
    "bad-shares": "false-offsets",
    "false-hash": "split-polynomials",
    "two-dealings": "equivocating-versions",
    "lying-recomputation": "false-repairs",
    "different-tables": "false-reports",
    "equivocating-auditor": "false-payloads",
    "equivocating-proposer": "equivocating-coordinator",
    "censoring-proposer": "censoring-coordinator",
    "stalling-proposer": "stalling-coordinator",
    "forging-proposer": "forging-coordinator",
}
"""The names of release 0.4.0, each with the strategy that attacks the mechanism's successor."""
CLUSTER_STRATEGIES = (*STRATEGIES, *SERVICE_STRATEGIES, "flood", *ORGANIZER_STRATEGIES, *STRATEGY_ALIASES)
"""With those that attack the transport, which the simulator replaces, or that need to be an organizer."""


def get_engine_class(strategy: str) -> type["Engine"]:
    if strategy not in CLUSTER_STRATEGIES:
        choices = ", ".join(CLUSTER_STRATEGIES)
        raise InvalidInputError(f"unknown cheater strategy {strategy!r}; choose from {choices}")
    module_name = STRATEGY_ALIASES.get(strategy, strategy).replace("-", "_")
    engine_class: type[Engine] = import_module(f"{__name__}.{module_name}").CheatingEngine
    return engine_class
