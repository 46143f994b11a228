"""The history checker passes a correct record and reports each planted bug."""

import json
from dataclasses import replace

import msgspec
import pytest

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.chain.slot import REPEAT_REASON
from peermean.testing.freight import MAX_VOLUME, generate_market
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.simulated_client import create_spec
from peermean.testing.simulator import create_members
from tests.statistics.support import aggregate_submissions

ROSTER = create_members(9, 8, 0)[1]
NAMES = [member.name for member in ROSTER.members]
MEMBERS = range(len(NAMES))
MARKET = generate_market(2 * len(NAMES), 3, seed=1, dense=True)
OTHER_MARKET = replace(MARKET, seed=2)
SPEC = create_spec(MARKET, "period")
SESSION_ID = "first"
CONSTRAINT = {"terms": dict.fromkeys(MARKET.lane_names[:2], 1), "max": MARKET.base_costs[:2].sum() // 150}
SESSION_FIELDS = {
    "ranks": {"statistics": ["trimmed_mean", "median"]},
    "prices": {"statistics": ["weighted_mean"], "objective": {"type": "quadratic"}},
    "linked prices": {"objective": {"type": "quadratic", "constraints": [CONSTRAINT]}},
    "tabulated prices": {"objective": {"type": "quadratic", "below_cost_penalty": 3}},
}


def create_history(strategies=None, spec=SPEC, pending=()):
    history = History(ROSTER, strategies or {})
    add_session(history, SESSION_ID, spec, pending=pending)
    return history


def add_session(history, session_id, spec, market=MARKET, allow_repeat=False, pending=()):
    """The submissions of the members `pending` get no answer, so a result may omit them."""
    history.record_session(session_id, spec)
    for member in MEMBERS:
        submission = market.get_submission(member)
        attempt = history.record_submission(member, session_id, submission, allow_repeat)
        attempt.response = "unknown" if member in pending else "accepted"


def create_result(counted=MEMBERS, added=None, reason="no input", spec=SPEC, market=MARKET):
    """Return a result that lists `counted`, and has the figures of the market's members `added`."""
    submissions = [market.get_submission(index) for index in (counted if added is None else added)]
    lanes = aggregate_submissions(spec, submissions).decode_lanes(ROSTER.byzantine_bound)
    return {
        "topic": spec.topic,
        "period": spec.period,
        "counted": [NAMES[member] for member in counted],
        "excluded": {NAMES[member]: reason for member in MEMBERS if member not in counted},
        "lanes": msgspec.to_builtins(lanes),
    }


def check_result(history, result, members=MEMBERS, session_id=SESSION_ID):
    for member in members:
        history.record_result(member, session_id, json.dumps({"id": session_id} | result).encode())
    return list_failed_checks(history)


def list_failed_checks(history):
    return sorted({violation.check for violation in find_violations(history, history.honest_members)})


def test_correct_results_pass():
    assert check_result(create_history(), create_result()) == []
    assert check_result(create_history(pending=MEMBERS[6:]), create_result(counted=range(6))) == []


def test_half_counted_input_is_reported():
    result = create_result()
    result["lanes"][1] = create_result(counted=range(7))["lanes"][1]
    assert check_result(create_history(), result) == ["exactness"]
    assert check_result(
        create_history(pending=MEMBERS[7:]), create_result(counted=range(7), added=MEMBERS)
    ) == ["exactness"]


def test_error_of_one_cent_in_a_sum_is_reported():
    result = create_result()
    result["lanes"][2]["mean"] += 0.01 / len(NAMES)
    assert check_result(create_history(), result) == ["exactness"]


def test_mean_of_a_thin_lane_is_reported():
    market = generate_market(len(NAMES), 20, seed=1)
    spec, history = create_spec(market, "period"), History(ROSTER, {})
    add_session(history, SESSION_ID, spec, market)
    result = create_result(spec=spec, market=market)
    next(lane for lane in result["lanes"] if lane["count"] == 4)["mean"] = 1000.0
    assert check_result(history, result) == ["threshold"]


def test_result_with_too_few_inputs_is_reported():
    assert check_result(create_history(pending=MEMBERS[4:]), create_result(counted=range(4))) == ["threshold"]


def test_result_that_changes_after_a_lost_disk_is_reported():
    history = create_history(pending=MEMBERS[7:])
    check_result(history, create_result())
    history.record_disk_loss(3)
    assert check_result(history, create_result(counted=range(7)), members=[3]) == ["agreement"]


def test_refusal_of_a_done_session_is_reported():
    history = create_history()
    check_result(history, create_result())
    history.record_status(2, SESSION_ID, "refused", "too few inputs")
    assert list_failed_checks(history) == ["agreement", "refusal"]


@pytest.mark.parametrize(("lost_disk_count", "expected_checks"), [(2, ["refusal"]), (5, [])])
def test_refusal_as_lost_needs_lost_disks(lost_disk_count, expected_checks):
    history = create_history()
    for member in MEMBERS[:lost_disk_count]:
        history.record_disk_loss(member)
    for member in MEMBERS:
        history.record_status(member, SESSION_ID, "refused", LOST_SESSION_REASON)
    assert list_failed_checks(history) == expected_checks


def test_final_status_may_be_withdrawn_only_with_the_disk():
    history = create_history()
    check_result(history, create_result())
    history.record_disk_loss(3)
    history.record_status(3, SESSION_ID, None, None)
    assert list_failed_checks(history) == ["progress"]
    history.record_status(4, SESSION_ID, "running", None)
    assert list_failed_checks(history) == ["finality", "progress"]


@pytest.mark.parametrize("reason", ["no input", "absent", REPEAT_REASON])
@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_omitted_input_is_reported_whatever_the_reason_or_its_disk(reason, is_disk_lost):
    history = create_history()
    if is_disk_lost:
        history.record_disk_loss(8)
    assert check_result(history, create_result(counted=range(8), reason=reason)) == ["request"]


def test_replaced_input_is_reported_although_the_disk_has_lost_the_correction():
    history = create_history()
    history.record_submission(8, SESSION_ID, OTHER_MARKET.get_submission(8)).response = "accepted"
    history.record_disk_loss(8)
    assert check_result(history, create_result()) == ["exactness"]


@pytest.mark.parametrize(
    ("response", "allowed_indexes"), [("accepted", {15}), ("unknown", {7, 15}), ("rejected", {7})]
)
def test_correction_counts_according_to_its_response(response, allowed_indexes):
    for index in (7, 15):
        history = create_history()
        history.record_submission(7, SESSION_ID, MARKET.get_submission(15)).response = response
        failed_checks = check_result(history, create_result(added=[*range(7), index, 8]))
        assert failed_checks == ([] if index in allowed_indexes else ["exactness"])


def test_unlisted_member_and_counted_invalid_input_are_reported():
    assert check_result(create_history(), create_result(range(7)) | {"excluded": {}}) == ["membership"]
    assert check_result(create_history({7: "out-of-range"}), create_result()) == ["membership"]


def test_interval_without_the_honest_mean_is_reported():
    result = create_result()
    result["lanes"][0]["lower"] = result["lanes"][0]["upper"] = result["lanes"][0]["mean"]
    assert check_result(create_history({7: "drift"}), result) == ["bound"]


@pytest.mark.parametrize(("allow_repeat", "expected"), [(False, ["differencing"]), (True, [])])
@pytest.mark.parametrize(("period", "market"), [("period", OTHER_MARKET), ("next period", MARKET)])
def test_second_count_of_a_period_or_of_data_needs_an_override(period, market, allow_repeat, expected):
    history, spec = create_history(), create_spec(market, period)
    check_result(history, create_result())
    add_session(history, "second", spec, market, allow_repeat, pending=MEMBERS[7:])
    result = create_result(range(7), spec=spec, market=market)
    assert check_result(history, result, session_id="second") == expected


def test_announcement_may_be_lost_only_with_the_organizers_disk():
    history = History(ROSTER, {})
    history.record_session(SESSION_ID, SPEC)
    for member in MEMBERS:
        history.record_status(member, SESSION_ID, None, None)
    assert list_failed_checks(history) == ["progress"]
    history.record_disk_loss(0)
    assert list_failed_checks(history) == []
    history.record_status(1, SESSION_ID, "open", None)
    assert list_failed_checks(history) == ["progress"]


def test_delay_without_a_reason_is_reported():
    history = create_history()
    history.record_status(1, SESSION_ID, "delayed", None)
    assert check_result(history, create_result()) == ["delay"]


def test_result_of_another_session_is_reported():
    assert check_result(create_history(), create_result() | {"id": "second"}) == ["identity"]
    assert check_result(create_history(), create_result() | {"period": "other"}) == ["identity"]


@pytest.mark.parametrize(("strategies", "expected"), [({}, ["accusation"]), ({8: "out-of-range"}, [])])
def test_only_a_cheater_may_be_accused(strategies, expected):
    result = create_result(range(8), reason="invalid contribution, reported by three members")
    assert check_result(create_history(strategies, pending=[8]), result) == expected


@pytest.mark.parametrize(("field", "change"), [("lower", -0.01), ("upper", 0.01), ("influence", -0.01)])
def test_bound_that_differs_from_its_formula_is_reported(field, change):
    result = create_result()
    result["lanes"][0][field] += change
    assert check_result(create_history(), result) == ["bound"]


@pytest.mark.parametrize(
    ("kind", "field", "factor"),
    [
        ("ranks", "median", 1.3),
        ("ranks", "trimmed_mean", 1.3),
        ("prices", "weighted_mean", 1 + 1e-15),
        ("prices", "price", 1 + 1e-9),
        ("linked prices", "price", 1 + 3e-6),
        ("tabulated prices", "price", 1.05),
    ],
)
def test_wrong_or_missing_statistic_and_wrong_interval_are_reported(kind, field, factor):
    spec = create_spec(MARKET, "period", max_volume=MAX_VOLUME, **SESSION_FIELDS[kind])
    result = create_result(spec=spec)
    lane, *other_lanes = result["lanes"]

    def check_lane(changes):
        return check_result(create_history(spec=spec), result | {"lanes": [lane | changes, *other_lanes]})

    assert check_lane({}) == []
    assert check_lane({field: lane[field] * factor}) == ["exactness"]
    assert check_lane({field: None}) == ["exactness"]
    assert check_lane({f"{field}_upper": lane[f"{field}_lower"]}) == ["bound"]


@pytest.mark.parametrize(("is_disk_lost", "expected"), [(False, ["durability"]), (True, [])])
@pytest.mark.parametrize("lost_write", ["input", "close"])
def test_acknowledged_write_may_vanish_only_with_the_disk(lost_write, is_disk_lost, expected):
    history = create_history()
    if lost_write == "close":
        history.record_close(SESSION_ID)
    if is_disk_lost:
        history.record_disk_loss(0)
    history.record_status(0, SESSION_ID, "open", None, has_input=lost_write != "input")
    assert check_result(history, create_result()) == expected


@pytest.mark.parametrize(
    ("member", "is_final", "expected"), [(8, True, ["release"]), (8, False, []), (7, True, [])]
)
def test_lock_must_end_with_a_final_exclusion(member, is_final, expected):
    history = create_history(pending=[8])
    history.record_status(member, SESSION_ID, "done" if is_final else "running", None)
    history.record_lock_conflict(member, SESSION_ID)
    assert check_result(history, create_result(counted=range(8))) == expected


@pytest.mark.parametrize(("pending_count", "expected_checks"), [(4, ["refusal"]), (5, [])])
def test_refusal_is_reported_if_enough_inputs_are_acknowledged(pending_count, expected_checks):
    history = create_history(pending=range(pending_count))
    for member in MEMBERS:
        history.record_disk_loss(member)
        history.record_status(member, SESSION_ID, "refused", "too few inputs")
    assert list_failed_checks(history) == expected_checks


@pytest.mark.parametrize(("is_requested", "expected"), [(True, []), (False, ["cancellation"])])
def test_cancelled_status_needs_a_request(is_requested, expected):
    history = create_history()
    if is_requested:
        history.record_cancellation(SESSION_ID, is_binding=False)
    for member in MEMBERS:
        history.record_status(member, SESSION_ID, "refused", "cancelled by its organizer")
    assert list_failed_checks(history) == expected


@pytest.mark.parametrize(("is_binding", "expected"), [(False, []), (True, ["cancellation"])])
def test_result_may_follow_only_a_late_cancellation(is_binding, expected):
    history = create_history()
    history.record_cancellation(SESSION_ID, is_binding)
    assert check_result(history, create_result()) == expected


def test_session_of_a_cheating_organizer_needs_all_answers_or_none():
    history = create_history({0: "equivocating-organizer"})
    assert list_failed_checks(history) == []
    assert check_result(history, create_result(), members=[1]) == ["progress"]


@pytest.mark.parametrize(("is_acknowledged", "expected"), [(False, []), (True, ["membership"])])
def test_withdrawn_input_must_not_be_counted(is_acknowledged, expected):
    history = create_history()
    history.record_withdrawal(8, SESSION_ID, is_acknowledged=False)
    history.record_withdrawal(8, SESSION_ID, is_acknowledged)
    assert check_result(history, create_result()) == expected


@pytest.mark.parametrize(("rejected_count", "expected"), [(1, []), (2, ["request"])])
def test_input_must_count_once_every_later_withdrawal_is_rejected(rejected_count, expected):
    history = create_history()
    for _ in range(2):
        history.record_withdrawal(8, SESSION_ID, is_acknowledged=False)
    for _ in range(rejected_count):
        history.record_rejected_withdrawal(8, SESSION_ID)
    assert check_result(history, create_result(counted=range(8))) == expected


def test_withdrawal_does_not_cover_a_submission_that_starts_before_its_answer():
    history = create_history()
    history.record_withdrawal(8, SESSION_ID, is_acknowledged=False)
    history.record_submission(8, SESSION_ID, OTHER_MARKET.get_submission(8)).response = "accepted"
    history.record_withdrawal(8, SESSION_ID, is_acknowledged=True, attempt_count=1)
    assert check_result(history, create_result(counted=range(8))) == ["request"]


@pytest.mark.parametrize(("precedes_withdrawal", "expected"), [(True, []), (False, ["durability"])])
def test_pending_withdrawal_hides_only_an_input_that_started_before_it(precedes_withdrawal, expected):
    history = create_history(pending=[8])
    history.record_withdrawal(8, SESSION_ID, is_acknowledged=False)
    if not precedes_withdrawal:
        history.record_submission(8, SESSION_ID, MARKET.get_submission(8))
    history.sessions[SESSION_ID].attempts[8][-1].response = "accepted"
    history.record_status(8, SESSION_ID, "open", None, has_input=False)
    assert check_result(history, create_result()) == expected
