"""Only a committed submission that no withdrawal has followed lifts the withdrawal from its period."""

from pathlib import Path

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.owner.consent import ConsentStore
from tests.node.pauses import pause_nodes
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_consent_records import SPECS, run_with_store

SPEC = {"topic": "van", "period": "1", "mode": "exact", "lanes": [{"lane": "A", "min": 0, "max": 9000}]}


def configure_rule(cluster):
    config_file = Path(cluster.nodes[1].config_file)
    config_file.with_name("van.csv").write_text("lane,cost\nA,5500\n")
    with config_file.open("a") as file:
        file.write('\n[[standing_submissions]]\ntopic = "van"\nfile = "van.csv"\n')


def test_submission_that_fails_as_unchanged_keeps_the_standing_rule_from_the_period(tmp_path):
    with (
        run_cluster(tmp_path, configure_rule) as cluster,
        cluster.nodes[0].create_client() as organizer,
        cluster.nodes[1].create_client() as member,
    ):
        member.wait_for_announcement(first_id := organizer.create_session(SPEC), TIMEOUT_SECONDS)
        wait_until(lambda: member.get_session(first_id).has_input)
        member.withdraw_input(first_id)
        with pause_nodes(cluster.nodes[-5:]), pytest.raises(UnavailableError):
            member.submit_file(first_id, b"lane,cost\nA,1000\n")
        wait_until(lambda: organizer.cancel_session(first_id))
        member.wait_for_announcement(second_id := organizer.create_session(SPEC), TIMEOUT_SECONDS)
        wait_until(
            lambda: has_warning(member, "you withdrew from") or member.get_session(second_id).has_input
        )
        assert not member.get_session(second_id).has_input


def test_withdrawal_that_takes_over_a_submission_outlasts_its_acknowledgement(tmp_path):
    def check_store(store):
        consent, spec = ConsentStore(store), SPECS["2027-01"]
        withdrawal_count = consent.count_withdrawals(spec)
        consent.record_withdrawal("2027-01", spec)
        consent.revoke_withdrawal(spec, withdrawal_count)
        with pytest.raises(ConflictError, match="you withdrew"):
            consent.check_not_withdrawn(spec)
        consent.revoke_withdrawal(spec, consent.count_withdrawals(spec))
        consent.check_not_withdrawn(spec)

    run_with_store(tmp_path, check_store)


def test_withdrawal_that_fails_as_unchanged_keeps_the_terms_that_a_manual_input_has_approved(tmp_path):
    changed_spec = SPEC | {"lanes": [{"lane": "A", "min": 100, "max": 8000}]}

    def configure_rule_with_reuse(cluster):
        configure_rule(cluster)
        with Path(cluster.nodes[1].config_file).open("a") as file:
            file.write("reuse_file = true\n")

    with (
        run_cluster(tmp_path, configure_rule_with_reuse) as cluster,
        cluster.nodes[0].create_client() as organizer,
        cluster.nodes[1].create_client() as member,
    ):
        for spec, data in (
            (SPEC, b"lane,cost\nA,1000\n"),
            (changed_spec | {"period": "2"}, b"lane,cost\nA,2000\n"),
        ):
            member.wait_for_announcement(session_id := organizer.create_session(spec), TIMEOUT_SECONDS)
            member.submit_file(session_id, data)
        with pause_nodes(cluster.nodes[-5:]), pytest.raises(UnavailableError, match="unchanged"):
            member.withdraw_input(session_id)
        next_id = wait_until(lambda: organizer.create_session(changed_spec | {"period": "3"}))
        member.wait_for_announcement(next_id, TIMEOUT_SECONDS)
        wait_until(lambda: has_warning(member, "not approved") or member.get_session(next_id).has_input)
        assert not has_warning(member, "not approved")


@pytest.mark.parametrize(
    ("session_ids", "failed_indexes", "expected_id"),
    [("ab", (0, 1), None), ("ab", (1, 0), None), ("ab", (0,), "b"), ("ab", (1,), "a"), ("aba", (0,), "b")],
)
def test_overlapping_withdrawals_leave_the_record_of_one_that_has_not_failed(
    tmp_path, session_ids, failed_indexes, expected_id
):
    def check_store(store):
        consent, spec = ConsentStore(store), SPECS["2027-01"]
        undo_functions = [consent.record_withdrawal(session_id, spec) for session_id in session_ids]
        for index in failed_indexes:
            undo_functions[index](True)
        if expected_id is None:
            consent.check_not_withdrawn(spec)
        else:
            with pytest.raises(ConflictError, match=f"you withdrew from session {expected_id}"):
                consent.check_not_withdrawn(spec)

    run_with_store(tmp_path, check_store)
