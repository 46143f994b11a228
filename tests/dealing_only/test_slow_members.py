"""Only the coordinator's deadline excludes a live member, and timeouts grow until an attempt succeeds."""

from functools import partial

import pytest

from peermean.protocol.chain.rules import SlotRules
from peermean.protocol.core.timeouts import MAX_TIMEOUT_DOUBLINGS
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.planning import create_retry
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    MEMBER,
    create_simulation,
    set_commit_latency,
    wait_for_exclusions,
    wait_for_status,
)
from tests.privacy.recording import decode_session_message

pytestmark = pytest.mark.dealing_only

DEADLINE_SECONDS = 4
"""The coordinator's earliest deadline in a small roster."""


@pytest.mark.parametrize("commit_seconds", [0.1, 1.5, 3, 10])
def test_member_with_a_slow_disk_is_awaited_until_the_deadline(commit_seconds):
    simulation, slow_member = create_simulation(9), 3
    session = FreightSession(simulation)
    set_commit_latency(simulation, slow_member, commit_seconds)
    simulation.run_for(5)
    closed_at_seconds = simulation.now_seconds
    session.close()
    exclusions = wait_for_exclusions(session)
    assert slow_member not in exclusions or simulation.now_seconds - closed_at_seconds >= DEADLINE_SECONDS


@pytest.mark.parametrize(
    ("session_count", "gap_seconds", "megabits"), [(20, 2, 22), (20, 1, 20), (39, 0, 20)]
)
def test_burst_on_supported_uplinks_needs_no_retry_and_excludes_nobody(session_count, gap_seconds, megabits):
    """`session_count` price sessions close together, and one more `gap_seconds` later."""
    simulation = create_simulation(9, resources=Resources(uplink_bits_per_second=megabits * 1e6))
    fields = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
    close_times = [UNIX_EPOCH_SECONDS + 60] * session_count + [UNIX_EPOCH_SECONDS + 60 + gap_seconds]
    sessions = [
        FreightSession(simulation, number, lane_count=2000, closes_at=closes_at, **fields)
        for number, closes_at in enumerate(close_times)
    ]
    assert [member for session in sessions for member in wait_for_exclusions(session)] == []
    assert simulation.nodes[0].engine.chain.head.number == 2


@pytest.mark.parametrize("retry_count", [3, 1 + MAX_TIMEOUT_DOUBLINGS])
def test_session_ends_although_the_scaled_deadline_outlasts_a_view(monkeypatch, retry_count):
    """After `retry_count` retries, a member that answers probes but never deals is awaited across views."""
    simulation = create_simulation()
    complete_manifest = SlotRules.complete_manifest

    def retry_or_complete(rules, manifest, *arguments):
        if simulation.nodes[manifest.coordinator].engine.chain.head.number < retry_count:
            manifest = create_retry(manifest.roster, manifest.coordinator, manifest.entry_count)
        return complete_manifest(rules, manifest, *arguments)

    monkeypatch.setattr(SlotRules, "complete_manifest", retry_or_complete)
    session = FreightSession(simulation)
    session.close()
    simulation.run_until(lambda: simulation.nodes[0].engine.chain.head.number == retry_count)
    simulation.drop_frames(
        lambda source, _, data: source == MEMBER and decode_session_message(data) is not None
    )
    deadline_seconds = 2 ** (retry_count - 1) * DEADLINE_SECONDS
    started_at_seconds = simulation.now_seconds
    wait_for_status(session, timeout_seconds=deadline_seconds + 10)
    assert list(wait_for_exclusions(session)) == [MEMBER]
    assert deadline_seconds < simulation.now_seconds - started_at_seconds < deadline_seconds + 10


def test_view_timeout_doubles_on_every_member_although_only_the_first_timers_expire(monkeypatch):
    """Members become ready at different times, and each coordinator needs 25 s, or two doublings."""
    simulation = create_simulation(24)
    contribute, plan_manifest = Instance.contribute, ManifestAgreement.plan_manifest
    views = []

    def contribute_late(instance, submissions):
        instance.context.call_later(simulation.random.random(), partial(contribute, instance, submissions))

    def plan_slowly(agreement, on_manifest):
        views.append(
            simulation.nodes[agreement.context.own_index].engine.chain.head.agreement.consensus.clock.view
        )
        plan_manifest(
            agreement, lambda manifest: agreement.context.call_later(25, partial(on_manifest, manifest))
        )

    monkeypatch.setattr(Instance, "contribute", contribute_late)
    monkeypatch.setattr(ManifestAgreement, "plan_manifest", plan_slowly)
    session = FreightSession(simulation)
    session.close()
    assert wait_for_status(session, timeout_seconds=90).status == "done"
    assert max(views) == 2


def test_third_batch_on_supported_uplinks_awaits_the_lane_shares_of_the_earlier_ones():
    simulation = create_simulation(resources=Resources(uplink_bits_per_second=1e9))
    fields = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
    sessions = [
        FreightSession(simulation, number, lane_count=2000, closes_at=UNIX_EPOCH_SECONDS + 90, **fields)
        for number in range(74)
    ]
    for uplink in simulation._uplinks:
        uplink._seconds_per_byte = 8 / 20e6
    assert [member for session in sessions for member in wait_for_exclusions(session)] == []
