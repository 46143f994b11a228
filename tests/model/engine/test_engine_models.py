"""The models of the sharded engine hold, and each of their rules and bounds is necessary."""

import pytest

from tests.model.engine.instances import (
    EXCEEDED_BOUNDS,
    MUTATIONS,
    SAFE_INSTANCES,
    SHARD_OF_5,
    SHARD_OF_8,
    SHARD_OF_64,
)


@pytest.mark.parametrize("name", SAFE_INSTANCES)
def test_instance_is_safe_and_makes_progress(name):
    instance = SAFE_INSTANCES[name]
    result = instance.run_search(instance.model)
    assert result.violation is None, result.trace


@pytest.mark.parametrize("name", MUTATIONS | EXCEEDED_BOUNDS)
def test_removed_rule_or_exceeded_bound_has_a_counterexample(name):
    instance = (MUTATIONS | EXCEEDED_BOUNDS)[name]
    assert instance.run_search(instance.model).violation == instance.expected_violation


def test_tight_quorums_of_64_indexes_are_36_and_45():
    assert (SHARD_OF_64.report_quorum, SHARD_OF_64.write_quorum) == (36, 45)


@pytest.mark.parametrize("quorums", [SHARD_OF_5, SHARD_OF_8, SHARD_OF_64])
def test_read_shares_one_honest_index_with_a_write_and_none_with_a_read(quorums):
    assert quorums.report_quorum + quorums.write_quorum - quorums.index_count == quorums.cheater_count + 1
    assert 2 * quorums.report_quorum - quorums.index_count <= quorums.cheater_count
