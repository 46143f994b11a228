"""Only a committed submission that no withdrawal has followed lifts the withdrawal from its period."""

from pathlib import Path

import pytest

from peermean.errors import ConflictError, RequestQueuedError
from peermean.owner.consent import ConsentStore
from tests.alliance.test_live_changes import kill_nodes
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


def test_dropped_submission_keeps_the_standing_rule_from_the_period(tmp_path):
    with (
        run_cluster(tmp_path, configure_rule) as cluster,
        cluster.nodes[0].create_client() as organizer,
        cluster.nodes[1].create_client() as member,
    ):
        member.wait_for_announcement(first_id := organizer.create_session(SPEC), TIMEOUT_SECONDS)
        wait_until(lambda: member.get_session(first_id).has_input)
        member.withdraw_input(first_id)
        with pause_nodes(cluster.nodes[-5:]):
            with pytest.raises(RequestQueuedError):
                member.submit_file(first_id, b"lane,cost\nA,1000\n", wait_seconds=0)
            kill_nodes(cluster.nodes[1:2])
        wait_until(lambda: organizer.cancel_session(first_id))
        cluster.start()
        assert member.wait_until_final(first_id, TIMEOUT_SECONDS).latest_request.state == "dropped"
        member.wait_for_announcement(second_id := organizer.create_session(SPEC), TIMEOUT_SECONDS)
        wait_until(
            lambda: has_warning(member, "you withdrew from") or member.get_session(second_id).has_input
        )
        assert not member.get_session(second_id).has_input


def test_withdrawal_that_takes_over_a_submission_outlasts_its_acknowledgement(tmp_path):
    def check_store(store):
        consent, spec = ConsentStore(store), SPECS["2027-01"]
        consent.record_withdrawal("2027-01", spec)
        consent.prepare_revocation("2027-01", spec)
        consent.record_withdrawal("2027-01", spec)
        consent.revoke_withdrawal("2027-01", spec)
        with pytest.raises(ConflictError, match="you withdrew"):
            consent.check_not_withdrawn(spec)
        consent.prepare_revocation("2027-01", spec)
        ConsentStore(store).revoke_withdrawal("2027-01", spec)
        consent.check_not_withdrawn(spec)

    run_with_store(tmp_path, check_store)
