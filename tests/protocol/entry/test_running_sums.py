"""A running sum gives the same shares as a pass over the store, and reads only the differences."""

import random

import pytest

from peermean.crypto.field import expand_seed
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.opening import sum_shares
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.running_sums import RunningSums

SESSION_ID = bytes(32)
SHARE_INDEXES = (3, 40)


class StoredShares:
    def __init__(self, seed, sharing_count=30):
        self.random, self.shares, self.read_ids = random.Random(seed), {}, []
        self.sums = RunningSums(self.read_shares)
        for _ in range(sharing_count):
            role = self.random.choice([Role.INPUT, Role.MASK, Role.PACKED_LANE_MASK])
            shares = {index: expand_seed(self.random.randbytes(32), 12) for index in SHARE_INDEXES}
            self.shares[SharingId(self.random.randbytes(32), role)] = shares

    def read_shares(self, session_id, sharing_id):
        self.read_ids.append(sharing_id)
        return self.shares.get(sharing_id)

    def add_sharings(self, sharing_ids):
        for sharing_id in sharing_ids:
            self.sums.add_shares(0, sharing_id, {SESSION_ID: self.shares[sharing_id]})

    def check_sum(self, sharing_ids):
        actual = self.sums.compute_sum(SESSION_ID, sharing_ids)
        for index in SHARE_INDEXES:
            added = [self.shares[key][index] for key in sharing_ids if key.role is not Role.MASK]
            subtracted = [self.shares[key][index] for key in sharing_ids if key.role is Role.MASK]
            assert actual[index].tolist() == sum_shares(added, subtracted).tolist()


@pytest.mark.parametrize("seed", range(20))
def test_any_selection_has_its_sum_and_reads_the_fewest_shares(seed):
    store = StoredShares(seed)
    sharing_ids = list(store.shares)
    added_ids = store.random.choices(sharing_ids, k=store.random.randrange(90))
    store.add_sharings(added_ids)
    for selected_count in (1, 15, 28, 30):
        selected_ids, store.read_ids = store.random.sample(sharing_ids, selected_count), []
        store.check_sum(selected_ids)
        assert len(store.read_ids) == min(selected_count, len({*selected_ids} ^ {*added_ids}))


def test_an_unreadable_share_matters_only_if_it_is_selected_and_was_never_added():
    store = StoredShares(seed=0)
    replaced_id, *selected_ids, missing_id = store.shares
    store.add_sharings([replaced_id, *selected_ids])
    del store.shares[replaced_id], store.shares[missing_id]
    store.check_sum(selected_ids)
    assert store.sums.compute_sum(SESSION_ID, [*selected_ids, missing_id]) is None


def test_a_deleted_session_leaves_no_sum_in_memory():
    store = StoredShares(seed=0)
    sharing_ids = list(store.shares)
    store.add_sharings(sharing_ids)
    store.shares.clear()
    store.sums.delete_session(SESSION_ID)
    assert store.sums.compute_sum(SESSION_ID, sharing_ids) is None
