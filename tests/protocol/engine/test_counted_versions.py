"""After the outcome, a member learns which of its versions was counted."""

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.chain import counted_versions
from peermean.protocol.chain.counted_versions import QUERY_ATTEMPT_COUNT, CountedVersionReply
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS, drop_frames, run_on_member
from tests.protocol.engine.test_inputs import finish_session, get_owner, get_stored_revision


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=2)


def get_component(network, member=MEMBER):
    return network.get_engine(member).chain.inputs.counted_versions


def get_used_counts(network):
    return [item.used_count for item in get_owner(network).build_exposure_report().cost_sets]


def request_without_quorum(network, session_id, revision, lost_frame_name):
    """Send a correction, or a withdrawal if `revision` is None. It counts if only the replies are lost."""
    source = MEMBER if lost_frame_name == "Register" else None
    if revision is None:
        call = network.withdraw_input(MEMBER, session_id)
    else:
        call = network.submit_input(MEMBER, session_id, revision)
    stop_dropping = drop_frames(network, lost_frame_name, source)
    network.simulation.run_for(1)
    assert not call.has_ended
    return stop_dropping


def wait_until_resolved(network, session_id):
    component = get_component(network)
    network.simulation.run_until(lambda: not component.is_resolving(bytes.fromhex(session_id)))


def assert_counted_revision(network, session_id, revision):
    wait_until_resolved(network, session_id)
    assert get_stored_revision(network, session_id) == revision
    report = get_owner(network).prepare_contribution_report(session_id)()
    submission = network.get_submission(MEMBER, session_id, revision)
    expected_costs = (submission.costs[submission.present] / 100).tolist()
    assert [lane.submitted_cost for lane in report.lanes] == expected_costs
    assert get_used_counts(network) == [1]
    assert not network.find_violations()


@pytest.mark.parametrize(
    ("requests", "counted_revision"),
    [
        ([(1, "Register")], 0),
        ([(1, "RegisterReply")], 1),
        ([(None, "Register")], 0),
        ([(1, "RegisterReply"), (2, "Register")], 1),
    ],
)
def test_report_and_exposure_follow_the_counted_version(network, requests, counted_revision):
    session_id = network.open_session(mode="protected")
    for revision, lost_frame_name in requests:
        request_without_quorum(network, session_id, revision, lost_frame_name)
    assert finish_session(network, session_id) == MEMBERS
    assert_counted_revision(network, session_id, counted_revision)


def test_member_that_was_off_at_the_outcome_asks_restarted_holders(network):
    session_id = network.open_session(mode="protected")
    request_without_quorum(network, session_id, 1, "Register")
    network.simulation.crash(MEMBER)
    assert finish_session(network, session_id) == MEMBERS
    network.simulation.run_for(5)
    stop_dropping = drop_frames(network, "CountedVersionReply")
    for member in MEMBERS:
        network.simulation.restart(member)
    network.simulation.wait_until_final(session_id, [MEMBER])
    network.simulation.run_for(5)
    with pytest.raises(UnavailableError, match="asking the holders"):
        get_owner(network).prepare_contribution_report(session_id)
    network.simulation.restart(MEMBER)
    stop_dropping()
    assert_counted_revision(network, session_id, 0)


def test_sixteen_share_indexes_cannot_name_another_version(network):
    session_id = network.open_session(mode="protected")
    request_without_quorum(network, session_id, 1, "Register")
    stop_dropping = drop_frames(network, "CountedVersionQuery")
    assert finish_session(network, session_id) == MEMBERS
    component, key = get_component(network), bytes.fromhex(session_id)
    shard, liars = component._home_shard, []
    for holder in set(shard.holders) - {MEMBER}:
        if shard.count_share_indexes([*liars, holder]) <= shard.fault_bound:
            liars.append(holder)
    reply = CountedVersionReply(key, list(component._queries[key].candidates)[-1])
    for liar in 3 * liars:
        run_on_member(network, liar, lambda engine: engine.services.send_frame(MEMBER, reply))
    network.simulation.run_for(0.5)
    assert component._queries[key].holders_by_answer[reply.version_digest] == set(liars)
    stop_dropping()
    assert_counted_revision(network, session_id, 0)


def test_expired_lists_leave_no_report_and_a_double_charge(network, monkeypatch):
    monkeypatch.setattr(counted_versions, "MAX_RETAINED_LIST_COUNT", 4)
    monkeypatch.setattr(counted_versions, "IDLE_ROUND_SECONDS", 10 / 2**QUERY_ATTEMPT_COUNT)
    session_id = network.open_session(mode="protected")
    request_without_quorum(network, session_id, 1, "Register")
    network.simulation.crash(MEMBER)
    finish_session(network, session_id)
    finish_session(network, network.open_session(OTHERS))
    for member in OTHERS:
        keys = [key for key in network.simulation.nodes[member].disk if key.startswith("counted-versions/")]
        assert 0 < len(keys) <= 4
    network.simulation.restart(MEMBER)
    network.simulation.wait_until_final(session_id, [MEMBER])
    wait_until_resolved(network, session_id)
    with pytest.raises(ConflictError, match="cannot tell which submission"):
        get_owner(network).prepare_contribution_report(session_id)()
    assert get_used_counts(network) == [2]
