"""The locks on a topic's periods, and the repeat check on fresh files, in one member's store."""

import json

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.membership.policy import SessionPolicy
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.spec import decode_spec
from peermean.statistics.submission import create_empty_submission
from peermean.testing.freight import generate_market
from tests.protocol.test_exposure import Member
from tests.statistics.support import create_spec


@pytest.mark.parametrize("interval_hours", [24, 168])
def test_interval_that_equals_min_period_hours_accepts_every_period_and_no_session_between(interval_hours):
    member = Member()
    member.store.locks._policy = SessionPolicy(min_period_hours=interval_hours)

    def submit_at(seconds):
        member.node.clock_skew_seconds = seconds
        record = replace(member.create_record(), topic="van", period=str(seconds), announced_at=seconds)
        member.submit_costs(record=record)

    for index, delay_seconds in enumerate([1.5, 0, 600, 0, 0]):
        submit_at(3600 * interval_hours * index + delay_seconds)
        with pytest.raises(ConflictError, match="min_period_hours"):
            submit_at(3600 * interval_hours * (index + 0.98))


def save_placeholder(member):
    record, spec = member.create_record(), create_spec([(400, 6000)], mode="protected")
    member.store.save_submission(
        record, spec, create_empty_submission(spec), False, standing=StandingRequest(b"", None)
    )
    return record


@pytest.mark.parametrize("is_standing", [False, True])
def test_placeholder_locks_its_period(is_standing):
    member = Member()
    record = replace(member.create_record(), topic=save_placeholder(member).topic)
    with pytest.raises(ConflictError, match="already have a submission"):
        member.submit_costs(record=record, is_standing=is_standing)


def test_min_period_hours_after_a_placeholder_applies_only_to_standing_submissions():
    member = Member()
    member.store.locks._policy = SessionPolicy(min_period_hours=24)
    first = save_placeholder(member)
    second = replace(member.create_record(), topic=first.topic, period="another")
    with pytest.raises(ConflictError, match="min_period_hours"):
        member.submit_costs(record=second, is_standing=True)
    member.submit_costs(record=second)
    with pytest.raises(ConflictError, match="min_period_hours"):
        member.submit_costs(record=first, is_standing=True)


@pytest.mark.parametrize("change", ["rows", "set-aside", "discarded"])
def test_placeholder_that_rows_may_have_replaced_counts_for_min_period_hours(change):
    member = Member()
    member.store.locks._policy = SessionPolicy(min_period_hours=24)
    first = save_placeholder(member)
    if change == "rows":
        member.submit_costs(record=first, is_standing=True)
    elif change == "set-aside":
        member.store.locks.restore_lock(first)
    else:
        member.store.discard_stale_submission(first, stays_readable=False)
    with pytest.raises(ConflictError, match="min_period_hours"):
        member.submit_costs(record=replace(member.create_record(), topic=first.topic, period="another"))


def test_fresh_files_with_a_few_of_100_lanes_are_no_repeats():
    member, accepted_count = Member(), 0
    for seed in range(400):
        market, record = generate_market(1000, 100, seed), member.create_record()
        if (submission := market.get_submission(0)).present.sum() > 1:
            spec = decode_spec(json.dumps(market.get_spec_document(record.topic, record.period)))
            member.store.save_submission(record, spec, submission, allow_repeat=False)
            accepted_count += 1
    assert accepted_count == 264


@pytest.mark.parametrize("is_dry_run", [True, False])
def test_request_under_a_fast_clock_does_not_end_min_period_hours(is_dry_run):
    member = Member()
    member.store.locks._policy = SessionPolicy(min_period_hours=24)
    first, second, third = (replace(member.create_record(), topic="van", period=name) for name in "123")
    member.submit_costs(record=first)
    member.advance_days(365)
    member.submit_costs(record=second, is_dry_run=is_dry_run)
    member.advance_days(-365)
    member.commit_withdrawal(second)
    with pytest.raises(ConflictError, match="min_period_hours"):
        member.submit_costs(record=third)
