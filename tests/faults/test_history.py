"""The history checker passes a correct record and reports each planted bug."""

import json

import pytest

from peermean.testing.freight import generate_market
from peermean.testing.history import History
from peermean.testing.simulated_client import create_spec

NAMES = [f"member-{index}" for index in range(8)]
MEMBERS = range(len(NAMES))
MARKET = generate_market(2 * len(NAMES), 3, seed=1, dense=True)
SESSION_ID = "first"


def create_history(strategies=None):
    history = History(NAMES, 5, strategies or {})
    add_session(history, SESSION_ID)
    return history


def add_session(history, session_id, allow_repeat=False):
    history.record_session(session_id, create_spec(MARKET, "period"))
    for member in MEMBERS:
        submission = MARKET.get_submission(member)
        history.record_submission(member, session_id, submission, allow_repeat).response = "accepted"


def create_result(counted=MEMBERS, added=None, reason="absent"):
    """Return a result that lists `counted`, and has the totals of the market's members `added`."""
    totals = MARKET.compute_expected(counted if added is None else added)
    lanes = [
        {"lane": name, "count": int(totals.counts[i]), "mean": totals.get_mean(i), "lower": 0, "upper": 1e6}
        for i, name in enumerate(MARKET.lane_names)
    ]
    excluded = {NAMES[member]: reason for member in MEMBERS if member not in counted}
    return {"counted": [NAMES[member] for member in counted], "excluded": excluded, "lanes": lanes}


def check_result(history, result, members=MEMBERS, session_id=SESSION_ID):
    for member in members:
        history.record_result(member, session_id, json.dumps(result).encode())
    return list_failed_checks(history)


def list_failed_checks(history):
    return sorted({violation.check for violation in history.find_violations(history.honest_members)})


def test_correct_results_pass():
    assert check_result(create_history(), create_result()) == []
    assert check_result(create_history(), create_result(counted=range(6))) == []


def test_half_counted_input_is_reported():
    result = create_result()
    result["lanes"][1] = create_result(counted=range(7))["lanes"][1]
    assert check_result(create_history(), result) == ["exactness"]
    assert check_result(create_history(), create_result(counted=range(7), added=MEMBERS)) == ["exactness"]


def test_error_of_one_cent_in_a_sum_is_reported():
    result = create_result()
    result["lanes"][2]["mean"] += 0.01 / len(NAMES)
    assert check_result(create_history(), result) == ["exactness"]


def test_mean_of_a_thin_lane_is_reported():
    assert check_result(create_history(), create_result(counted=range(4))) == ["exactness"]


def test_result_that_changes_after_a_lost_disk_is_reported():
    history = create_history()
    check_result(history, create_result())
    history.record_disk_loss(3)
    assert check_result(history, create_result(counted=range(7)), members=[3]) == ["agreement"]


def test_refusal_of_a_done_session_is_reported():
    history = create_history()
    check_result(history, create_result())
    history.record_status(2, SESSION_ID, "refused", "too few inputs")
    assert list_failed_checks(history) == ["agreement"]


def test_final_status_may_be_withdrawn_only_with_the_disk():
    history = create_history()
    check_result(history, create_result())
    history.record_disk_loss(3)
    history.record_status(3, SESSION_ID, None, None)
    assert list_failed_checks(history) == ["progress"]
    history.record_status(4, SESSION_ID, "running", None)
    assert list_failed_checks(history) == ["finality", "progress"]


def test_lost_submission_is_reported_unless_its_disk_was_lost():
    history = create_history()
    assert check_result(history, create_result(counted=range(7), reason="no input")) == ["durability"]
    history.record_disk_loss(7)
    assert check_result(history, create_result(counted=range(7), reason="no input")) == []


@pytest.mark.parametrize(
    ("response", "allowed_indexes"), [("accepted", {15}), ("unknown", {7, 15}), ("rejected", {7})]
)
def test_correction_counts_according_to_its_response(response, allowed_indexes):
    for index in (7, 15):
        history = create_history()
        history.record_submission(7, SESSION_ID, MARKET.get_submission(15)).response = response
        failed_checks = check_result(history, create_result(added=[*range(7), index]))
        assert failed_checks == ([] if index in allowed_indexes else ["exactness"])


def test_unlisted_member_and_counted_invalid_input_are_reported():
    assert check_result(create_history(), create_result(range(7)) | {"excluded": {}}) == ["membership"]
    assert check_result(create_history({7: "out-of-range"}), create_result()) == ["membership"]


def test_interval_without_the_honest_mean_is_reported():
    result = create_result()
    result["lanes"][0]["lower"] = result["lanes"][0]["upper"] = result["lanes"][0]["mean"]
    assert check_result(create_history({7: "drift"}), result) == ["bound"]


@pytest.mark.parametrize(("allow_repeat", "expected"), [(False, ["differencing"]), (True, [])])
def test_second_count_for_a_period_needs_an_override(allow_repeat, expected):
    history = create_history()
    check_result(history, create_result())
    add_session(history, "second", allow_repeat)
    assert check_result(history, create_result(range(7)), session_id="second") == expected


def test_announcement_may_be_lost_only_with_the_organizers_disk():
    history = create_history()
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
