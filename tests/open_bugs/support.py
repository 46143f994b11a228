"""Helpers for the tests of open bugs.

Each test asserts the correct behavior once, at its end. After a fix, remove `expect_failure`, or replace
`parametrize_trigger` with `pytest.mark.parametrize`.
"""

import traceback
from functools import partial

import pytest

from peermean.membership.policy import Policy
from peermean.testing import simulator
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12
MEMBER = 5


def is_raised_by_test(error):
    return traceback.extract_tb(error.__traceback__)[-1].name.startswith("test_")


def expect_failure(reason):
    """Expect the test's own assertion to fail. One in a helper or a fixture is still an error."""
    raises = pytest.RaisesExc(AssertionError, check=is_raised_by_test)
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def parametrize_trigger(name, control, trigger, reason):
    """Run a test with `name=control`, which must pass, and with `name=trigger`, which shows the bug."""
    mark = expect_failure(reason)
    return pytest.mark.parametrize(
        name, [pytest.param(control, id="control"), pytest.param(trigger, id="trigger", marks=mark)]
    )


def require_condition(condition, message):
    if not condition:
        pytest.fail(f"the setup failed: {message}")


def create_simulation(member_count=MEMBER_COUNT, **options):
    return Simulation(member_count, seed=1, **options)


def set_policy(monkeypatch, **settings):
    """Give the rosters of later simulations these settings. They bypass the cache of default rosters."""
    monkeypatch.setattr(simulator, "create_members", simulator.create_members.__wrapped__)
    monkeypatch.setattr(simulator, "Policy", partial(Policy, **settings))


def pause_member(simulation, member, duration_seconds):
    simulation.pause(member)
    simulation.call_later(duration_seconds, partial(simulation.resume, member))


def set_commit_latency(simulation, member, latency_seconds):
    """Add `latency_seconds` to every commit of `member`, until it restarts."""
    host = simulation.nodes[member].host
    host._commit = partial(host.call_later, latency_seconds, host._commit)


def get_status(session, member=0):
    return session.simulation.nodes[member].engine.owner.get_status(session.id)


def wait_for_status(session, member=0, timeout_seconds=120):
    """Return the status on `member` once it is final, or after `timeout_seconds`."""
    simulation = session.simulation
    deadline_seconds = simulation.now_seconds + timeout_seconds
    while not get_status(session, member).is_final and simulation.now_seconds < deadline_seconds:
        simulation.run_for(0.05)
    return get_status(session, member)


def wait_for_exclusions(session, member=0):
    """Return the reason for each excluded member's index. The session must get a result."""
    status, simulation = wait_for_status(session, member), session.simulation
    require_condition(status.status == "done", f"the session is {status.status}: {status.reason}")
    excluded = simulation.get_result(member, session.id).excluded
    return {simulation.roster.get_index(name): reason for name, reason in excluded.items()}


def describe_error(error_class, function, *arguments):
    """Return the message of the `error_class` that the call raises, or an empty string."""
    try:
        function(*arguments)
    except error_class as error:
        return repr(error)
    return ""
