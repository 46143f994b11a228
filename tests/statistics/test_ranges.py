import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.statistics.ranges import propose_ranges
from peermean.statistics.validation import validate_spec
from tests.statistics.support import create_spec


@pytest.mark.parametrize(
    ("periods", "expected"),
    [
        ([{"mean": 1873.25}], (936, 3750)),
        ([{"mean": 1000.0}, {"mean": 1500.0}, {"mean": None}], (500, 3000)),
        ([{"mean": 9000.0, "trimmed_mean": 1000.0}], (500, 2000)),
        ([{"median": 1000.0, "first_quartile": 800.0, "third_quartile": 1200.0}], (250, 4000)),
        ([{"mean": 0.013}], (0, 0.03)),
        ([{"mean": None}], (0, 80_000)),
        ([], (0, 80_000)),
    ],
)
def test_ranges_cover_every_period_and_are_rounded_outward(periods, expected):
    spec = create_spec([(0, 80_000), (-5, 5)], closes_at=1.0)
    results = [{"lanes": [{"lane": "L0", **figures}, {"lane": "L1", "mean": 1.0}]} for figures in periods]
    proposal = propose_ranges(spec, results)
    validate_spec(proposal, 1000)
    assert [(lane.min, lane.max) for lane in proposal.lanes] == [expected, (-5, 5)]
    assert proposal.closes_at is None


@pytest.mark.parametrize(("default_price", "expected"), [(500.5, (500, 4000)), (9001.0, (1000, 9010))])
def test_range_includes_the_default_price(default_price, expected):
    spec = create_spec([(0, 80_000)])
    spec = replace(spec, lanes=[replace(spec.lanes[0], default_price=default_price)])
    proposal = propose_ranges(spec, [{"lanes": [{"lane": "L0", "mean": 2000.0}]}])
    assert (proposal.lanes[0].min, proposal.lanes[0].max) == expected


@pytest.mark.parametrize(("results", "ratio"), [([{}], 2), ([{"lanes": [1]}], 2), ([], 1)])
def test_invalid_arguments(results, ratio):
    with pytest.raises(InvalidInputError):
        propose_ranges(create_spec([(0, 1)]), results, ratio)
