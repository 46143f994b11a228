"""A new store makes no standing submissions until it knows whether its member had another key."""

import asyncio
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from peermean.membership.roster import Roster
from peermean.node.lookups import earlier_versions
from peermean.node.runtime.engines import UNCHECKED_MEMBERSHIP_KEY
from peermean.protocol.core.frames import encode
from peermean.testing.simulator import Simulation


@pytest.mark.parametrize(("declining_count", "is_unchecked"), [(0, True), (2, True), (3, False)])
def test_timeouts_do_not_end_the_membership_check(monkeypatch, declining_count, is_unchecked):
    monkeypatch.setattr(earlier_versions, "REQUEST_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(earlier_versions, "MIN_RETRY_SECONDS", 0.01)
    previous, engines = Simulation(10, seed=1).roster, MagicMock()
    draft = replace(previous.draft, version=2, previous_id=previous.roster_id)
    engines.installed_rosters = [Roster(replace(previous.document, draft=draft))]
    engines.versions = [MagicMock(roster=engines.installed_rosters[0], is_key_replaced=False)]
    engines.own_name, engines.is_membership_unchecked = previous.members[-1].name, True
    engines.store.read = {UNCHECKED_MEMBERSHIP_KEY: b""}.get
    replies = {member.name: None for member in previous.members[:declining_count]}

    async def send_request(name, request, timeout_seconds):
        return replies[name] if name in replies else await asyncio.sleep(timeout_seconds or 3600)

    async def check_membership():
        versions, losses = earlier_versions.EarlierVersions(engines), asyncio.Queue()
        engines.peer_requests.send_request, engines.loss_listeners = send_request, [losses.put_nowait]
        task = asyncio.create_task(versions.run())
        await versions._first_attempt_event.wait()
        assert engines.is_membership_unchecked == is_unchecked
        replies[previous.members[5].name] = encode(previous.document)
        assert await asyncio.wait_for(losses.get(), 60) == "empty-disk"
        assert not engines.is_membership_unchecked
        task.cancel()

    asyncio.run(check_membership())
