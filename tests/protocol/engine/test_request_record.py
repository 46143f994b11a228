"""Planted defects that the checks of a request record must report."""

import numpy as np
import pytest

from peermean.protocol.chain.counted_members import CountedMembers
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.register.session_registers import SessionRegisters
from peermean.protocol.register.versions import NO_VERSION
from peermean.protocol.summation.lane_stages import LaneStages
from peermean.testing.recorded_network import RecordedNetwork

MEMBERS = range(9)
MEMBER = 5


@pytest.fixture
def network():
    return RecordedNetwork(len(MEMBERS), seed=1, organizer_count=2)


def open_session(network, submitters=MEMBERS, organizer=0):
    session_ids = []
    network.start_announcement("may", organizer, session_ids.append)
    network.simulation.run_until(lambda: network.client.poll() or session_ids)
    network.wait_until_known(session_ids[0], MEMBERS)
    for call in [network.send_request(member, session_ids[0]) for member in submitters]:
        network.wait_for_acknowledgement(call)
    return session_ids[0]


def list_failed_checks(network):
    network.read_input_states()
    for session_id in network.records:
        network.close_session(session_id)
        network.simulation.wait_until_final(session_id, MEMBERS)
    return sorted({violation.check for violation in network.find_violations(MEMBERS)})


def omit_latest_version(network, monkeypatch):
    """Make every holder report the version of `MEMBER` before its latest one."""
    get_table = SessionRegisters.get_table
    placements = network.roster.shard_assignment.placements
    home_indexes = [placement.home_shard_index for placement in placements]
    row_index = home_indexes[:MEMBER].count(home_indexes[MEMBER])

    def get_stale_table(registers):
        versions = [NO_VERSION, *sorted(registers.list_certified(MEMBER))]
        return get_table(registers).replace_rows({row_index: versions[-2]} if len(versions) > 1 else {})

    monkeypatch.setattr(SessionRegisters, "get_table", get_stale_table)


@pytest.mark.parametrize("is_planted", [False, True])
@pytest.mark.parametrize("request_kind", ["submission", "correction", "withdrawal"])
def test_omitted_request_is_reported(network, monkeypatch, request_kind, is_planted):
    session_id = open_session(network)
    if request_kind != "submission":
        call = network.send_request(MEMBER, session_id, is_withdrawal=request_kind == "withdrawal")
        network.wait_for_acknowledgement(call)
    if is_planted:
        omit_latest_version(network, monkeypatch)
    assert list_failed_checks(network) == (["request", "status"] if is_planted else [])


@pytest.mark.parametrize("is_planted", [False, True])
def test_member_that_counts_twice_is_reported(network, monkeypatch, is_planted):
    monkeypatch.setattr(OwnerApi, "_restore_period_locks", lambda *_: None)
    open_session(network, MEMBERS[: MEMBER + 1])
    for member in (MEMBER - 1, MEMBER):
        network.replace_disk(member, {})
    open_session(network, MEMBERS[MEMBER - 1 :], organizer=1)
    if is_planted:
        monkeypatch.setattr(CountedMembers, "find_counted_mask", lambda *_: np.zeros(len(MEMBERS), np.bool_))
    assert list_failed_checks(network) == (["differencing"] if is_planted else [])


def test_shifted_sum_is_reported(network, monkeypatch):
    open_stage = LaneStages.open_stage

    def open_shifted_stage(stages, values):
        shifted_values = values.copy()
        shifted_values[-1] += stages.stage
        return open_stage(stages, shifted_values)

    open_session(network)
    monkeypatch.setattr(LaneStages, "open_stage", open_shifted_stage)
    assert list_failed_checks(network) == ["exactness"]
