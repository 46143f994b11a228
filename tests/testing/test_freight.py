import csv
import json
from decimal import Decimal

import numpy as np

from peermean.files.costs.submissions import read_submission
from peermean.statistics.spec import decode_spec
from peermean.statistics.validation import validate_spec
from peermean.testing.freight import MAX_VOLUME, generate_market


def test_one_seed_gives_one_market():
    first, second, other = (generate_market(12, 100, seed).get_csv(3) for seed in (1, 1, 2))
    assert first == second != other


def test_csv_and_submission_hold_the_same_data():
    market = generate_market(24, 500, seed=1)
    document = market.get_spec_document("a", "b", statistics=["weighted_mean"], max_volume=MAX_VOLUME)
    spec = decode_spec(json.dumps(document))
    validate_spec(spec, 24)
    for member_index in range(24):
        assert read_submission(market.get_csv(member_index), spec) == market.get_submission(member_index)


def test_expected_totals_equal_the_sums_over_the_files():
    market = generate_market(12, 50, seed=2)
    costs = {name: [maximum] for name, maximum in zip(market.lane_names, market.maximum_costs, strict=True)}
    for member_index in (0, 1, 2):
        for row in csv.DictReader(market.get_csv(member_index).decode().splitlines()):
            costs[row["lane"]].append(int(Decimal(row["cost"]) * 100))
    expected = market.compute_expected([0, 1, 2, 7], max_input_indexes=[7, 9])
    assert expected.counts.tolist() == [len(values) for values in costs.values()]
    assert expected.sums.tolist() == [sum(values) for values in costs.values()]
    assert expected.get_mean(0) == sum(costs["CHI-ATL"]) / (100 * len(costs["CHI-ATL"]))


def test_large_market_is_sparse_and_uneven():
    market = generate_market(1000, 2000, seed=3)
    counts = market.compute_expected(range(1000)).counts
    lane_counts = [market.get_submission(index).present.sum() for index in range(1000)]
    assert 15 <= np.median(counts) <= 30 < 500 < counts.max()
    assert max(lane_counts) > 10 * np.median(lane_counts)
    assert market.maximum_costs.max() == 8_000_000


def test_dense_market_serves_every_lane_of_a_large_catalog():
    market = generate_market(5, 20_000, seed=4, dense=True)
    assert len(set(market.lane_names)) == 20_000
    assert market.get_submission(4).present.all()
