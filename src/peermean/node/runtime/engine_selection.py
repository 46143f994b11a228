"""The engine class of honest nodes."""

import os
import pkgutil

from peermean.protocol.engine.engine import Engine

ENGINE_VARIABLE = "PEERMEAN_TEST_ENGINE"
"""Names a subclass of `Engine`, with which a benchmark traces or alters local nodes."""
DEFAULT_ENGINE = "peermean.protocol.engine.engine:Engine"


def load_engine_class() -> type[Engine]:
    engine_class: type[Engine] = pkgutil.resolve_name(os.environ.get(ENGINE_VARIABLE, DEFAULT_ENGINE))
    return engine_class
