import pytest

from peermean.node.runtime.engine_selection import load_engine_class
from peermean.node.runtime.memory import configure_garbage_collector
from peermean.protocol.sharded.engine import ShardedEngine


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """With `--dist loadgroup`, keep the tests of a file on one worker only if they share a fixture."""
    other_engine_marker = "dealing_only" if issubclass(load_engine_class(), ShardedEngine) else "sharded_only"
    for item in items:
        if item.get_closest_marker(other_engine_marker):
            item.add_marker(pytest.mark.skip(reason=f"{other_engine_marker}: another engine is selected"))
        fixtures = [definitions[-1] for definitions in item._fixtureinfo.name2fixturedefs.values()]
        if any(fixture.baseid and fixture.scope != "function" for fixture in fixtures):
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))


def pytest_collection_finish():
    """With its default settings, the garbage collector takes an eighth of a simulation's time."""
    configure_garbage_collector()
