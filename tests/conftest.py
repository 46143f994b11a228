import os

import pytest

from peermean.node.runtime.memory import configure_garbage_collector


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """With `--dist loadgroup`, keep the tests of a file on one worker only if they share a fixture."""
    for item in items:
        fixtures = [definitions[-1] for definitions in item._fixtureinfo.name2fixturedefs.values()]
        if any(fixture.baseid and fixture.scope != "function" for fixture in fixtures):
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))


def pytest_collection_finish():
    """With its default settings, the garbage collector takes an eighth of a simulation's time."""
    configure_garbage_collector()


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    """CI installs every tool that a test needs, so a skipped test is an error there."""
    report = yield
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"skipped in CI: {report.longrepr}"
    return report
