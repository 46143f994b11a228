import os
import shutil

import pytest

from peermean.node.runtime.memory import configure_garbage_collector


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """With `--dist loadgroup`, keep the tests of a file on one worker only if they share a fixture."""
    for item in items:
        fixtures = [definitions[-1] for definitions in item._fixtureinfo.name2fixturedefs.values()]
        if any(fixture.baseid and fixture.scope != "function" for fixture in fixtures):
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef, request):
    """Delete a fixture's temporary directories after its teardown, unless a test has failed meanwhile.

    pytest keeps them until the end of the run, when they would need 15 GB.
    """
    if "tmp_path_factory" not in fixturedef.argnames:
        return (yield)
    root = request.getfixturevalue("tmp_path_factory").getbasetemp()
    earlier_paths, created_paths = set(root.iterdir()), set()
    failure_count = request.session.testsfailed

    def delete_directories():
        if request.session.testsfailed == failure_count:
            for path in created_paths:
                shutil.rmtree(path, ignore_errors=True)

    fixturedef.addfinalizer(delete_directories)
    try:
        return (yield)
    finally:
        created_paths.update(set(root.iterdir()) - earlier_paths)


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
