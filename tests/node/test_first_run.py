"""Only a verdict in the previous roster version excuses a first run that no neighbor can confirm."""

from types import SimpleNamespace

import pytest

from peermean.node.runtime.engines import EngineGroup, RosterEngine


def create_version(number, is_ready=True, is_unconfirmed=False):
    detector = SimpleNamespace(is_ready=is_ready, is_unconfirmed=is_unconfirmed)
    engine = SimpleNamespace(services=SimpleNamespace(rollback_detector=detector))
    return RosterEngine(SimpleNamespace(version=number), engine, is_first_run=number > 1)


@pytest.mark.parametrize("state", [{}, {"is_ready": False}, {"is_unconfirmed": True}])
def test_loss_is_reported_without_a_verdict_in_the_previous_version(state):
    versions, causes = [create_version(1, **state), create_version(2)], []
    group = SimpleNamespace(versions=versions, loss_listeners=[causes.append])
    EngineGroup._handle_loss(group, versions[1], "unverified-disk")
    assert causes == (["unverified-disk"] if state else [])
