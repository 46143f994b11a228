"""Sessions with real layouts over 4 shards yield the exact sum."""

from collections import defaultdict

import numpy as np

from benchmarks.batch_vector import KINDS, create_session
from peermean.crypto.field import expand_seed, subtract_vectors, sum_vectors
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.fingerprints import Statement
from peermean.crypto.sharing.lane_masks import deal_lane_mask, verify_lane_mask
from peermean.crypto.sharing.layout import PADDING_POSITION, BatchCircuit
from peermean.crypto.sharing.opening import sum_shares
from peermean.statistics.plan import Plan
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic
from tests.crypto.sharing.harness import SEED, Shard, open_shares, submit_input

LANE_COUNT = 37
BATCHES = [(0, 1, 2), (2, 0), (1,), (0,), (2, 1), (2,)]
"""The sessions that each member submits together."""


def create_layout(session):
    return Plan(session.spec, 1000, 5, session.history, Topic.persistent_noise).layout


def record_shares(table, shard, session_numbers, shares):
    for index, parts in shares.items():
        for session_index, part in parts.items():
            table[session_numbers[session_index], shard.number, index].append(part)


def open_with_false_shares(shard, shares, row_count):
    for index in shard.draw_indexes():
        shares[index] = expand_seed(shard.generator.randbytes(32), len(shares[index]))
    return open_shares(shares, row_count)


def test_inputs_from_different_batches_add_up_exactly():
    sessions = [create_session(kind, LANE_COUNT, seed) for seed, kind in enumerate(KINDS)]
    layouts, references = list(map(create_layout, sessions)), list(map(create_layout, sessions))
    markets = [generate_market(8, LANE_COUNT, seed, dense=True) for seed in range(3)]
    shards = [Shard(0), Shard(1, member_count=9), Shard(2, removed=(0, 7, 63)), Shard(3)]
    added, subtracted, lane_masks, outputs = (defaultdict(list) for _ in range(4))
    for member, numbers in enumerate(BATCHES):
        home, mask_shard = shards[member % 4], shards[(member + 1) % 4]
        witnesses = [
            layouts[number].build_witness(markets[number].get_submission(member), SEED, SEED)
            for number in numbers
        ]
        batch = BatchCircuit([layouts[number].circuit for number in numbers])
        input_shares, mask_shares = submit_input(home, mask_shard, batch, witnesses, bytes([member]))
        record_shares(added, home, numbers, input_shares)
        record_shares(subtracted, mask_shard, numbers, mask_shares)
        for number, witness in zip(numbers, witnesses, strict=True):
            outputs[number].append(references[number].circuit.compute_output(witness))

    batch, lane_shard = BatchCircuit([layout.circuit for layout in layouts]), shards[0]
    for shard in shards:
        contexts = (
            shard.create_context(batch, Role.PACKED_LANE_MASK),
            lane_shard.create_context(batch, Role.UNPACKED_LANE_MASK),
        )
        indexes = shard.draw_indexes(), lane_shard.draw_indexes()
        dealers = deal_lane_mask(contexts, batch, indexes, shard.generator.randbytes(32))
        statement = Statement(b"header", (dealers[0].digest, dealers[1].digest))
        packed, packed_shares = shard.distribute_shares(dealers[0], batch, statement)
        unpacked, unpacked_shares = lane_shard.distribute_shares(dealers[1], batch, statement)
        verify_lane_mask(packed, unpacked)
        record_shares(added, shard, range(3), packed_shares)
        record_shares(lane_masks, lane_shard, range(3), unpacked_shares)

    for number in range(3):
        shard_sums = []
        for shard in shards:
            keys = {index: (number, shard.number, index) for index in shard.keys}
            shares = {index: sum_shares(added[key], subtracted[key]) for index, key in keys.items()}
            shard_sums.append(open_with_false_shares(shard, shares, 4))
        total, expected = sum_vectors(shard_sums), sum_vectors(outputs[number])
        positions = np.flatnonzero(batch.list_source_positions(number) != PADDING_POSITION)
        for stage in (positions[::2], positions[1::2]):
            assert (total[stage] != expected[batch.list_source_positions(number)[stage]]).all()
            shares = {index: sum_shares(lane_masks[number, 0, index])[stage] for index in lane_shard.keys}
            total[stage] = subtract_vectors(total[stage], open_with_false_shares(lane_shard, shares, 1))
        assert expected.any()
        assert batch.restore_vector(number, total).tolist() == expected.tolist()
