from peermean.node.memory import configure_garbage_collector


def pytest_collection_finish():
    """With its default settings, the garbage collector takes an eighth of a simulation's time."""
    configure_garbage_collector()
