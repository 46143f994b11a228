"""An organizer is slowed only from an overload on, and then recovers its rate."""

from contextlib import nullcontext, suppress
from functools import partial

import pytest

from peermean.errors import UnavailableError
from peermean.protocol.chain.admitted_sessions import MAX_OVERDUE_COUNT, OVERDUE_SECONDS
from peermean.protocol.chain.announcement_throttle import (
    HISTORY_SECONDS,
    WINDOW_SESSION_COUNT,
    AnnouncementThrottle,
)
from peermean.protocol.chain.inputs import InputQueue
from peermean.protocol.chain.pipeline import Pipeline
from peermean.statistics.spec import encode_spec
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from tests.node.test_pass_order import PASS_SPEC


def count_accepted(throttle, start_seconds, duration_seconds, waiting_count=WINDOW_SESSION_COUNT):
    """Offer 10 announcements a second without an overload."""
    accepted_count = 0
    for step in range(10 * duration_seconds):
        with suppress(UnavailableError):
            throttle.admit_announcement(start_seconds + step / 10, False, waiting_count)
            accepted_count += 1
    return accepted_count


def create_throttle_after_overload():
    throttle = AnnouncementThrottle()
    throttle.admit_announcement(0, is_overloaded=False, waiting_count=0)
    with pytest.raises(UnavailableError, match="overloaded"):
        throttle.admit_announcement(0, is_overloaded=True, waiting_count=0)
    return throttle


def test_burst_without_an_overload_is_not_slowed():
    assert count_accepted(AnnouncementThrottle(), 0, 30) == 300


def test_refused_announcements_follow_only_while_few_sessions_wait():
    throttle = create_throttle_after_overload()
    assert count_accepted(throttle, 1, 20) == 0
    assert count_accepted(throttle, 21, 10, waiting_count=WINDOW_SESSION_COUNT - 1) == 100


def test_throttled_organizer_announces_as_fast_as_its_sessions_get_their_lane_masks(monkeypatch):
    network = CheckedNetwork(9, seed=1)
    network.announce_session(topic="first")
    network.simulation.run_for(2)
    with monkeypatch.context() as patch:
        patch.setattr(InputQueue, "is_overloaded", True)
        with pytest.raises(UnavailableError, match="overloaded"):
            network.announce_session(topic="second")
    for round_number in range(3):
        stop_dropping = network.simulation.drop_frames(lambda source, destination, data: len(data) > 2000)
        for number in range(WINDOW_SESSION_COUNT):
            network.announce_session(topic=f"{round_number}-{number}")
        with pytest.raises(UnavailableError, match="overloaded"):
            network.announce_session(topic="early")
        stop_dropping()
        network.simulation.run_for(5)


def test_endless_overload_starves_no_organizer():
    throttle = create_throttle_after_overload()
    for number in range(1, 5):
        throttle.admit_announcement(number * (HISTORY_SECONDS + 1), is_overloaded=True, waiting_count=0)
        with pytest.raises(UnavailableError):
            throttle.admit_announcement(
                number * (HISTORY_SECONDS + 1) + 1, is_overloaded=True, waiting_count=0
            )


@pytest.mark.parametrize(
    ("organizer", "grace_seconds", "is_refused"), [(0, 0, True), (1, 0, False), (0, 60, False)]
)
def test_only_own_sessions_that_are_overdue_after_their_grace_period_refuse_an_announcement(
    monkeypatch, organizer, grace_seconds, is_refused
):
    network = CheckedNetwork(9, seed=1, organizer_count=2)
    network.announce_session(topic="first")
    monkeypatch.setattr(Pipeline, "freeze_sessions", lambda pipeline, session_ids: None)
    for number in range(MAX_OVERDUE_COUNT + 1):
        fields = {"topic": str(number), "organizer": organizer, "grace_seconds": grace_seconds}
        network.close_session(network.announce_session(**fields))
    network.simulation.run_for(OVERDUE_SECONDS + 3)
    with pytest.raises(UnavailableError, match="overloaded") if is_refused else nullcontext():
        network.announce_session(topic="last")


def test_throttle_ends_without_further_refusals():
    assert count_accepted(create_throttle_after_overload(), HISTORY_SECONDS, 30) == 300


def test_refused_announcement_stores_nothing_and_repeats_are_idempotent(monkeypatch):
    network = CheckedNetwork(9, seed=1)
    market = generate_market(9, 4, 1, dense=True)
    announce_period = partial(network.announce_session, market=market)
    first_id = announce_period("first")
    with monkeypatch.context() as patch:
        patch.setattr(InputQueue, "is_overloaded", True)
        with pytest.raises(UnavailableError, match=r"overloaded.*not announced"):
            announce_period("second")
        assert announce_period("first") == first_id
    assert len(network.get_engine(0).owner.list_sessions()) == 1
    second_id = announce_period("second")
    assert announce_period("second") == second_id
    assert len(network.get_engine(0).owner.list_sessions()) == 2
    network.commit_inputs(second_id, network.members)
    network.close_session(second_id)
    assert network.wait_for_result(second_id) == list(network.members)


def test_later_pass_is_not_throttled(monkeypatch):
    network = CheckedNetwork(12, seed=1)
    network.announce_session(topic="first")
    monkeypatch.setattr(InputQueue, "is_overloaded", True)
    with pytest.raises(UnavailableError, match="overloaded"):
        network.announce_session(topic="second")
    owner = network.get_engine(0).owner
    owner.announce_checked_session(encode_spec(PASS_SPEC), PASS_SPEC, lambda _: None)
    assert owner.has_announced(PASS_SPEC)
