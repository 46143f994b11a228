"""The engine class of honest nodes, on node processes and in the simulator."""

import os
import pkgutil

from peermean.protocol.engine.engine import Engine

ENGINE_VARIABLE = "PEERMEAN_TEST_ENGINE"
"""Names another class, so that tests and benchmarks can compare designs."""
DEFAULT_ENGINE = "peermean.protocol.engine.engine:Engine"


def load_engine_class() -> type[Engine]:
    engine_class: type[Engine] = pkgutil.resolve_name(os.environ.get(ENGINE_VARIABLE, DEFAULT_ENGINE))
    return engine_class
