"""A history of release 0.3.0 names no roster version, but an earlier version must not choose it."""

from itertools import permutations

import pytest

from peermean.protocol.sessions.history import HistoryRank, HistoryRecord, HistoryStore
from tests.protocol.chain_support import create_simulation

RECORD = HistoryRecord(HistoryRank(1, 1, bytes(32)), b"summary")


@pytest.fixture
def stores():
    """Return the stores of versions 1 to 3. The simulator's host has no namespace per version."""
    host = create_simulation().nodes[0].host
    return [HistoryStore(host, version) for version in (1, 2, 3)]


def list_visibility(stores):
    return [store.get_latest_id("topic") == RECORD.rank.session_id for store in stores]


@pytest.mark.parametrize("is_own_session", [True, False])
def test_index_of_an_upgraded_store_moves_to_the_version_of_its_session(stores, is_own_session):
    stores[0].add_history("topic", RECORD)  # Version 1 writes the keys of release 0.3.0.
    stores[1].migrate_indexes(lambda _: is_own_session)
    assert list_visibility(stores) == [not is_own_session, True, True]
    assert stores[0].read_history("topic", RECORD.rank.session_id) == RECORD  # Stored outcomes may need it.


def test_fetched_outcome_of_a_later_version_is_no_history_of_an_earlier_one(stores):
    stores[1].add_history("topic", RECORD)
    assert list_visibility(stores) == [False, True, True]


def test_late_result_of_an_earlier_version_does_not_displace_the_migrated_history(stores):
    stores[0].add_history("topic", RECORD)
    stores[1].migrate_indexes(lambda _: True)
    late_rank = HistoryRank(1, 0, b"1" * 32, roster_version=1)
    stores[0].add_history("topic", HistoryRecord(late_rank, b"late summary"))
    assert stores[1].list_latest_ids("topic") == [RECORD.rank.session_id, late_rank.session_id]


@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_outcomes_that_are_fetched_after_a_lost_disk_rank_like_migrated_ones(stores, order):
    newest = HistoryRecord(HistoryRank(2, 2, b"2" * 32), b"newest summary")
    late = HistoryRecord(HistoryRank(1, 0, b"1" * 32, roster_version=1), b"late summary")
    additions = (stores[1], RECORD), (stores[1], newest), (stores[0], late)
    for store, record in (additions[index] for index in order):
        store.add_history("topic", record)
    assert stores[1].list_latest_ids("topic") == [newest.rank.session_id, late.rank.session_id]


@pytest.mark.parametrize("versions", list(permutations(range(3))))
@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_newest_fetched_outcome_is_the_history_whatever_its_version(stores, versions, order):
    records = [
        HistoryRecord(HistoryRank(index + 1, 0, bytes([index]) * 32), b"summary") for index in range(3)
    ]
    for index in order:
        stores[versions[index]].add_history("topic", records[index])
    for store in stores[versions[-1] :]:
        assert store.list_latest_ids("topic") == [records[-1].rank.session_id]
