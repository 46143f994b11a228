import msgspec
import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import read_submission
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.repeats.differencing import is_repeat, summarize_submission
from peermean.statistics.repeats.repeat_filter import RepeatFilter, decode_filter
from peermean.statistics.spec import Objective
from peermean.statistics.submission import Submission, validate_submission
from tests.statistics.support import create_spec, create_submissions

WEIGHTED_SPEC = create_spec([(1, 9)] * 2, statistics=("weighted_mean",), max_volume=50)
CURVE_SPEC = create_spec([(0, 100)] * 2, objective=Objective("curve", max_slope=10, grid_size=4))


def test_encoding_keeps_served_lanes_only():
    present = np.array([True, False, True])
    submission = Submission(present, np.array([-5, 77, 2**40]), np.array([1, 2, 3]), np.eye(3))
    decoded = Submission.from_bytes(submission.to_bytes())
    assert decoded == submission
    assert decoded.costs.tolist() == [-5, 0, 2**40]
    assert decoded.slopes.tolist() == [[1, 0, 0], [0, 0, 0], [0, 0, 1]]
    assert repr(decoded) == "Submission(lane_count=3)"


@pytest.mark.parametrize(
    "fields",
    [
        [1, b"\x80", b"", None, None, 0],
        [9, b"\x80", bytes(8), None, None, 0],
        [1, b"\x00", b"", None, b"", 2**40],
        [-1, b"\x00", b"", None, None, 0],
        ["text"],
    ],
)
def test_malformed_encodings_raise_value_error(fields):
    with pytest.raises(ValueError, match=r"malformed|reshape"):
        Submission.from_bytes(msgspec.msgpack.encode(fields))


@pytest.mark.parametrize(
    ("costs", "volumes", "message"),
    [
        ([100, 901], [1, 1], "lane 'L1': cost 9.01 is outside the range 1.00 to 9.00"),
        ([99, 900], [1, 1], "lane 'L0': cost 0.99"),
        ([100, 900], [1, 51], "lane 'L1': volume 51 is outside the range 1 to 50"),
        ([100, 900], [0, 1], "lane 'L0': volume 0"),
        ([100, 900], None, "needs a volume column"),
        ([100, 900], [1.5, 1], "volumes must be"),
        ([100], [1], "shape"),
    ],
)
def test_invalid_submissions_name_the_lane_and_value(costs, volumes, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_submission(WEIGHTED_SPEC, *create_submissions([costs], volumes and [volumes]))


def test_points_and_functions_give_the_same_slopes():
    submission = tabulate_curves(
        CURVE_SPEC,
        {"L0": [(60, 30), (50, 0), (40, 20)], "L1": lambda price: max(100 - 2 * price, 3 * price - 150)},
    )
    assert submission.costs.tolist() == [5000, 5000]
    assert submission.slopes == pytest.approx(np.array([[-2, -2, -2, 3]] * 2))


def test_a_curve_file_has_a_row_per_point():
    submission = read_submission(b"lane,price,cost\nL1,40,20\nL1,50,0\nL1,60,30\n", CURVE_SPEC)
    assert submission == tabulate_curves(CURVE_SPEC, {"L1": [(40, 20), (50, 0), (60, 30)]})


@pytest.mark.parametrize(
    ("curve", "message"),
    [
        ([(1, 1)], "at least 2 points"),
        ([(1, 1), (1, 2)], "several points at price 1"),
        ([(0, 0), (1, 5), (2, 6)], "not convex: its slope falls from 5 to 1 at price 1"),
        ([(0, 0), (1, 11)], "slope reaches 11, beyond max_slope 10"),
        ([(0, 0), (1, float("nan"))], "not finite"),
        (lambda price: -price * price / 100, "not convex"),
        (lambda price: float("nan"), "not finite"),
    ],
)
def test_invalid_curves_name_the_lane(curve, message):
    with pytest.raises(InvalidInputError, match=f"lane 'L0'.*{message}"):
        tabulate_curves(CURVE_SPEC, {"L0": curve})


def summarize_costs(costs, present=None, decimals=2, is_reversed=False):
    spec = create_spec([(0, 10_000)] * len(costs), decimals=decimals)
    if is_reversed:
        spec = msgspec.structs.replace(spec, lanes=spec.lanes[::-1])
    return summarize_submission(spec, *create_submissions([costs], present=present and [present]))


@pytest.mark.parametrize(
    ("summary", "expected"),
    [
        (summarize_costs([100_000, 200_000, 0]), True),
        (summarize_costs([100_099, 199_801, 5]), True),
        (summarize_costs([100_101, 199_799, 0]), False),
        (summarize_costs([0, 2000, 1000], decimals=0, is_reversed=True), True),
        (summarize_costs([100_000, 200_000, 0, 1, 2, 3, 4, 5]), True),
        (summarize_costs([7, 200_000, 7], present=[False, True, False]), True),
        (summarize_costs([100_000, 200_000, 0, 9], present=[False, False, False, True]), False),
        (summarize_costs([100_000], present=[False]), False),
    ],
)
def test_a_repeat_has_mostly_the_same_costs_on_the_shared_lanes(summary, expected):
    assert is_repeat(summary, summarize_costs([100_000, 200_000, 0])) == expected


@pytest.mark.parametrize(
    ("cost", "decimals", "expected"),
    [(123_456, 2, True), (123_457, 2, False), (12_346, 1, True), (12_347, 1, False), (1234, 0, True)],
)
def test_single_shared_lane_is_a_repeat_only_with_the_same_cost_up_to_rounding(cost, decimals, expected):
    summary = summarize_costs([cost, 7, 7], [True, True, False], decimals)
    earlier_summary = summarize_costs([123_456, 9, 9], [True, False, True])
    assert is_repeat(summary, earlier_summary) == is_repeat(earlier_summary, summary) == expected


def test_fresh_files_with_few_lanes_are_rarely_repeats_and_their_parts_always_are():
    generator = np.random.default_rng(1)
    costs = generator.lognormal(12, 0.1, (300, 40)).astype(int).tolist()
    lanes = generator.random((300, 40)).argsort()
    summaries = [summarize_costs(row, (ranks < 3).tolist()) for row, ranks in zip(costs, lanes, strict=True)]
    assert sum(any(is_repeat(item, earlier) for earlier in summaries[:50]) for item in summaries[50:]) <= 1
    for row, ranks, summary in zip(costs, lanes, summaries, strict=True):
        assert is_repeat(summarize_costs(row, ((ranks == 0) | (ranks > 36)).tolist()), summary)


@pytest.mark.parametrize("seed", range(40))
def test_repeat_check_matches_a_direct_count(seed):
    generator = np.random.default_rng(seed)
    present, costs = generator.random((2, 60)) < generator.random(), generator.integers(100, 102, (2, 60))
    shared = present.all(axis=0)
    expected = 2 * np.count_nonzero(shared & (costs[0] == costs[1])) > np.count_nonzero(shared)
    summaries = [summarize_costs(costs[row].tolist(), present=present[row].tolist()) for row in range(2)]
    assert is_repeat(*summaries) == expected


@pytest.mark.parametrize("seed", range(10))
def test_repeat_filter_finds_every_repeat_and_few_other_summaries(seed):
    generator = np.random.default_rng(seed)
    base_costs = generator.integers(10**4, 10**6, 12) * generator.choice((-1, 0, 1, 1, 1), 12)
    repeat_filter, summaries, repeat_count, candidate_count = RepeatFilter(), {}, 0, 0
    for index in range(60):
        costs = (base_costs * generator.choice((0.999, 1, 1, 1.001, 1.1, 1.2, 2), 12)).astype(int)
        summary = summarize_costs(costs.tolist(), present=(generator.random(12) < index / 60).tolist())
        expected = {key for key, earlier in summaries.items() if is_repeat(summary, earlier)}
        candidates = repeat_filter.find_candidates(summary)
        assert expected.issubset(candidates)
        repeat_count, candidate_count = repeat_count + len(expected), candidate_count + len(candidates)
        summaries[str(index)] = summary
        repeat_filter.add_summary(str(index), summary)
        repeat_filter = decode_filter(msgspec.msgpack.encode(repeat_filter))
    assert 0 < candidate_count < 3 * repeat_count


def test_repeat_filter_covers_the_tolerance_across_every_bucket_boundary():
    for cost in range(100_000, 135_000, 40):
        repeat_filter = RepeatFilter()
        repeat_filter.add_summary("earlier", summarize_costs([cost]))
        for difference in (cost // 1000, -(cost // 1000)):
            assert repeat_filter.find_candidates(summarize_costs([cost + difference])) == ["earlier"]
