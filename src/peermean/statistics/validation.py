"""The rules and limits that a session specification must satisfy. Every node applies the same ones."""

import math
import re
from collections import Counter
from contextlib import suppress

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from peermean.decoding import check_value_count
from peermean.errors import InvalidInputError, LimitExceededError
from peermean.membership.policy import MAX_GRACE_SECONDS
from peermean.statistics.catalog import is_printable
from peermean.statistics.exact.ranks import list_edge_elements
from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.markets import MAX_LOCATION_COUNT
from peermean.statistics.names import normalize_location, normalize_name
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import (
    DEFAULT_PASS_COUNT,
    DEFAULT_PASS_SECONDS,
    MAX_PASS_COUNT,
    STATISTIC_NAMES,
    LaterPass,
    Objective,
    SessionSpec,
    decode_encoded_spec,
    encode_spec,
)

MAX_LANE_COUNT = 50_000
MAX_NAME_LENGTH = 200
MAX_DESCRIPTION_LENGTH = 1_000
MAX_ENCODED_SPEC_BYTES = 128 * 2**20
"""Admits the most lanes, attributes and constraint terms with the longest names in any script."""
MAX_DECIMALS = 9
MAX_MAGNITUDE_UNITS = 2**44
MAX_VOLUME = 10**7
MAX_MEMBER_COUNT = 100_000
MAX_TABLE_SIZE = 64
# A lane-mask dealing has about 90 bytes per group and must fit in one frame of 16 MiB.
MAX_GROUP_COUNT = 120_000
MAX_PENALTY = 100
MAX_PASS_SECONDS = 3600
MAX_TERM_COUNT = 100_000
MAX_COEFFICIENT = 1e6
_MAX_VALUES_PER_TERM = 9  # The encoding of a constraint with one term and both bounds.


def validate_spec(spec: SessionSpec, member_count: int) -> None:
    """Raise InvalidInputError or LimitExceededError at the first rule that `spec` violates."""
    if member_count > MAX_MEMBER_COUNT:
        raise LimitExceededError(f"{member_count} members exceed the limit of {MAX_MEMBER_COUNT}")
    _check_name("topic", spec.topic)
    _check_name("period", spec.period)
    _check_interval("decimals", spec.decimals, 0, MAX_DECIMALS)
    _check_interval("noise", spec.noise, 0, 1)
    _check_interval("grace_seconds", spec.grace_seconds, 0, MAX_GRACE_SECONDS)
    if spec.closes_at is not None:
        _check_interval("closes_at (Unix seconds)", spec.closes_at, 0, 10**11)
    _check_lane_names(spec)
    _check_ranges(spec)
    _check_attributes(spec)
    _check_cost_definition(spec)
    _check_markets(spec)
    _check_statistics(spec)
    if spec.objective is not None:
        _check_objective(spec, spec.objective)
        _check_exposure(spec, spec.objective)
        _check_price_bounds(spec)
    if spec.later_pass is not None:
        _check_later_pass(spec.later_pass)
    _check_group_count(spec, member_count)


def verify_encoded_spec(data: bytes, member_count: int) -> SessionSpec:
    """Decode `data` and apply `validate_spec`. Raise ValueError if it is malformed or not canonical."""
    if len(data) > MAX_ENCODED_SPEC_BYTES:
        raise LimitExceededError(
            f"the encoded session has {len(data):,} bytes, and the limit is {MAX_ENCODED_SPEC_BYTES:,}"
        )
    try:
        check_value_count(data, _MAX_VALUES_PER_TERM * MAX_TERM_COUNT)
        spec = decode_encoded_spec(data)
        validate_spec(spec, member_count)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ValueError(f"malformed session encoding: {error}") from error
    if encode_spec(spec) != data or not get_lane_text(spec.catalog).is_canonical:
        raise ValueError(f"the session encoding is not canonical for version {spec.encoding_version}")
    return spec


def check_combination(spec: SessionSpec) -> None:
    """Raise InvalidInputError if the valid `spec` may be neither announced nor given an input.

    `validate_spec` omits these rules, because stored sessions of release 0.3.0 can violate them.
    """
    if exposes_highest_cost(spec):
        raise InvalidInputError(
            "weighted_mean or a price can equal the mean, which beside trimmed_mean with trim_count 1 would "
            "expose the highest cost on a lane; the session needs a trim_count of at least 2"
        )
    if spec.needs_curves and spec.needs_volumes:
        raise InvalidInputError(
            "weighted_mean needs volumes, and the files of a curve objective have none; "
            "announce weighted_mean in a session of its own"
        )


def exposes_highest_cost(spec: SessionSpec) -> bool:
    has_average = "weighted_mean" in spec.statistics or spec.objective is not None
    return spec.mode == "exact" and spec.trim_count < 2 and "trimmed_mean" in spec.statistics and has_average


def _check_name(field: str, name: str, max_length: int = MAX_NAME_LENGTH) -> None:
    if not name.strip() or not is_printable(name):
        raise InvalidInputError(f"{field} {name[:MAX_NAME_LENGTH]!r} is empty or has unprintable characters")
    if len(name) > max_length:
        raise LimitExceededError(f"{field} {name[:40]!r}... is longer than {max_length} characters")


def _check_interval(field: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise InvalidInputError(f"{field} must be between {minimum} and {maximum}, not {value}")


def _check_lane_names(spec: SessionSpec) -> None:
    if not spec.lanes:
        raise InvalidInputError("lanes must list at least one lane")
    if spec.lane_count > MAX_LANE_COUNT:
        raise LimitExceededError(f"{spec.lane_count} lanes exceed the limit of {MAX_LANE_COUNT}")
    with suppress(ValueError):  # The checks below name the fault.
        text = get_lane_text(spec.catalog)
        if text.is_plain and text.max_plain_length <= MAX_NAME_LENGTH and text.has_distinct_keys():
            return
    shared = spec.catalog.shared_names
    if not shared.are_printable or shared.max_length > MAX_NAME_LENGTH:
        for name in shared.names:
            _check_name("lane", name)
    if len(set(shared.names)) < spec.lane_count:
        name, count = Counter(spec.lane_names).most_common(1)[0]
        raise InvalidInputError(f"lane {name!r} is listed {count} times")


def _check_ranges(spec: SessionSpec) -> None:
    bounds = spec.catalog.bounds

    def describe_first(is_invalid: ArrayLike) -> str:
        lane = spec.lanes[int(np.argmax(is_invalid))]
        return f"lane {lane.lane!r}: the range from min {lane.min} to max {lane.max}"

    if (is_invalid := ~(np.isfinite(bounds).all(axis=0) & (bounds[0] <= bounds[1]))).any():
        raise InvalidInputError(f"{describe_first(is_invalid)} is empty or not finite")
    limit = MAX_MAGNITUDE_UNITS / spec.scale
    if (is_invalid := (np.abs(bounds) > limit).any(axis=0)).any():
        raise LimitExceededError(f"{describe_first(is_invalid)} exceeds {limit} at {spec.decimals} decimals")
    units = bounds * spec.scale
    tolerances = 1e-6 + 1e-15 * np.abs(units)
    if (is_invalid := (np.abs(units - np.rint(units)) > tolerances).any(axis=0)).any():
        raise InvalidInputError(f"{describe_first(is_invalid)} has more than {spec.decimals} decimals")
    prices = spec.catalog.default_prices
    margins = 2 * tolerances / spec.scale  # The encoding rounds a range, but not a price at its end.
    if (is_invalid := (prices < bounds[0] - margins[0]) | (prices > bounds[1] + margins[1])).any():
        raise InvalidInputError(
            f"{describe_first(is_invalid)} excludes default_price {prices[is_invalid][0]}"
        )


def _check_attributes(spec: SessionSpec) -> None:
    for name, column in spec.catalog.attributes.items():
        _check_name("attribute", name)
        for value in set(column):
            if isinstance(value, str):
                _check_name(f"attribute {name!r}: the value", value)
            elif value is not None:
                _check_interval(f"attribute {name!r}", value, -MAX_MAGNITUDE_UNITS, MAX_MAGNITUDE_UNITS)


def _check_cost_definition(spec: SessionSpec) -> None:
    if spec.currency is not None and not re.fullmatch("[A-Z]{3}", spec.currency):
        raise InvalidInputError(f"currency is {spec.currency[:40]!r}, expected an ISO 4217 code such as USD")
    if spec.cost_includes is not None:
        _check_name("cost_includes", spec.cost_includes, MAX_DESCRIPTION_LENGTH)


def _check_markets(spec: SessionSpec) -> None:
    if (count := sum(1 + len(item.locations) for item in spec.markets)) > MAX_LOCATION_COUNT:
        raise LimitExceededError(
            f"{count:,} markets and locations exceed the limit of {MAX_LOCATION_COUNT:,}"
        )
    markets_by_location: dict[str, str] = {}
    for item in spec.markets:
        _check_name("market", item.market)
        market = normalize_name(item.market)
        for location in (item.market, *item.locations):
            _check_name(f"market {item.market!r}: the location", location)
            if re.fullmatch("[0-9]{1,2}", location.strip()) and location != item.market:
                raise InvalidInputError(
                    f"market {item.market!r}: the location {location!r} is no ZIP prefix; "
                    "write three digits, with their leading zeros"
                )
            if (other := markets_by_location.setdefault(normalize_location(location), market)) != market:
                raise InvalidInputError(f"location {location!r} is in the markets {other!r} and {market!r}")


def _check_statistics(spec: SessionSpec) -> None:
    for name in spec.statistics:
        if name not in STATISTIC_NAMES:
            raise InvalidInputError(f"unknown statistic {name!r}; choose from {', '.join(STATISTIC_NAMES)}")
    if len(set(spec.statistics)) < len(spec.statistics):
        raise InvalidInputError(f"statistics {list(spec.statistics)} lists a name twice")
    if not spec.statistics and spec.objective is None:
        raise InvalidInputError("the session needs at least one statistic or an objective")
    if spec.max_volume is not None:
        _check_interval("max_volume", spec.max_volume, 1, MAX_VOLUME)
    elif "weighted_mean" in spec.statistics:
        raise InvalidInputError("weighted_mean needs max_volume, the public cap on a member's volume")
    _check_interval("trim_count", spec.trim_count, 1, MAX_MEMBER_COUNT)
    _check_interval("bucket_count", spec.bucket_count, 2, MAX_TABLE_SIZE)
    if spec.trim_count < 2 and {"mean", "trimmed_mean"} <= set(spec.statistics):
        raise InvalidInputError(
            "mean and trimmed_mean with trim_count 1 would expose the highest cost on a lane, because their "
            "difference depends on two costs only; use a trim_count of at least 2 or drop mean"
        )


def count_sums(spec: SessionSpec, member_count: int) -> int:
    """Return how many sums the session opens separately. Its vector has a few elements for each."""
    slot_count = 1
    if spec.needs_buckets:
        slot_count += int(list_edge_elements(spec, member_count)[-1]) + 1
    if spec.objective is not None and spec.objective.is_tabulated:
        slot_count += spec.objective.grid_size
    return spec.lane_count * slot_count


def _check_group_count(spec: SessionSpec, member_count: int) -> None:
    group_count = count_sums(spec, member_count)
    if group_count > MAX_GROUP_COUNT:
        raise LimitExceededError(
            f"{spec.lane_count} lanes with these statistics have {group_count} separately opened sums, "
            f"and the limit is {MAX_GROUP_COUNT}; split the catalog, or reduce grid_size or bucket_count"
        )


def _check_objective(spec: SessionSpec, objective: Objective) -> None:
    _check_interval("below_cost_penalty", objective.below_cost_penalty, 1 / MAX_PENALTY, MAX_PENALTY)
    _check_interval("grid_size", objective.grid_size, 2, MAX_TABLE_SIZE)
    if objective.type == "curve":
        if objective.max_slope is None:
            raise InvalidInputError("a curve objective needs max_slope, the public cap on a curve's slope")
        _check_interval("max_slope", objective.max_slope, 1e-12, 1e18)
        if objective.below_cost_penalty != 1 or spec.noise:
            raise InvalidInputError("below_cost_penalty and noise do not apply to a curve objective")
    elif objective.max_slope is not None:
        raise InvalidInputError("max_slope applies only to a curve objective; use max_volume")
    _check_linear_terms(spec, objective)
    if objective.type == "profit":
        _check_profit_objective(spec, objective)
    elif (objective.pass_count, objective.pass_seconds) != (DEFAULT_PASS_COUNT, DEFAULT_PASS_SECONDS):
        raise InvalidInputError("pass_count and pass_seconds apply only to a profit objective")


def _check_profit_objective(spec: SessionSpec, objective: Objective) -> None:
    _check_interval("pass_count", objective.pass_count, 1, MAX_PASS_COUNT)
    _check_interval("pass_seconds", objective.pass_seconds, 1, MAX_PASS_SECONDS)
    if spec.mode == "exact" or objective.below_cost_penalty != 1:
        raise InvalidInputError("a profit objective needs a protected session without below_cost_penalty")
    if not spec.needs_volumes:
        raise InvalidInputError("a profit objective needs max_volume, the cap on volume times elasticity")
    if objective.couplings or any(len(constraint.terms) > 1 for constraint in objective.constraints):
        raise InvalidInputError("a profit objective allows no couplings, and constraints only on one lane")
    for index in np.flatnonzero(spec.minimums <= 0)[:1]:
        raise InvalidInputError(f"lane {spec.lane_names[index]!r}: a profit objective needs a positive min")


def _check_later_pass(later_pass: LaterPass) -> None:
    """A node also compares the whole specification with the one that it derives, before it answers."""
    if not all(re.fullmatch("[0-9a-f]{64}", item) for item in msgspec.structs.astuple(later_pass)[:2]):
        raise InvalidInputError("first_session and previous_session of later_pass must be session ids")
    _check_interval("the number of later_pass", later_pass.number, 2, MAX_PASS_COUNT)
    _check_interval("min_input_count of later_pass", later_pass.min_input_count, 1, MAX_MEMBER_COUNT)
    _check_interval("the number of members of later_pass", len(later_pass.members), 1, MAX_MEMBER_COUNT)
    for name in later_pass.members:
        _check_name("a member of later_pass", name)


def _check_linear_terms(spec: SessionSpec, objective: Objective) -> None:
    rows = [(f"constraints[{index}]", row.terms) for index, row in enumerate(objective.constraints)]
    rows += [(f"couplings[{index}]", row.terms) for index, row in enumerate(objective.couplings)]
    if (term_count := sum(len(terms) for _, terms in rows)) > MAX_TERM_COUNT:
        raise LimitExceededError(f"{term_count} constraint terms exceed the limit of {MAX_TERM_COUNT}")
    for label, terms in rows:
        if not terms:
            raise InvalidInputError(f"{label} has no terms")
        for name, coefficient in terms.items():
            if name not in spec.lane_indexes:
                raise InvalidInputError(f"{label} names the unknown lane {name!r}")
            field = f"{label}: the absolute coefficient of lane {name!r}"
            _check_interval(field, abs(coefficient), 1 / MAX_COEFFICIENT, MAX_COEFFICIENT)
    for index, constraint in enumerate(objective.constraints):
        limits = [limit for limit in (constraint.min, constraint.max) if limit is not None]
        if not limits or not all(math.isfinite(limit) and abs(limit) < 1e24 for limit in limits):
            raise InvalidInputError(f"constraints[{index}] needs a finite min or max")
    for index, coupling in enumerate(objective.couplings):
        if coupling.lane not in spec.lane_indexes or coupling.lane in coupling.terms:
            raise InvalidInputError(
                f"couplings[{index}]: lane {coupling.lane!r} must be in the catalog and not among its terms"
            )


def _check_exposure(spec: SessionSpec, objective: Objective) -> None:
    """Refuse an asymmetric price beside the average with the same weights.

    Their difference is a sum over the members above the price only, and that can be one member.
    """
    averages = {"weighted_mean"} if spec.needs_volumes else {"mean", "weighted_mean"}
    exposing = sorted(averages.intersection(spec.statistics))
    if objective.below_cost_penalty != 1 and exposing:
        raise InvalidInputError(
            f"{exposing[0]} and a price with below_cost_penalty {objective.below_cost_penalty} would expose "
            f"the cost of a member that is alone on its side of the price; drop {exposing[0]} from statistics"
            + ("" if spec.needs_volumes else " or set max_volume")
        )


def _check_price_bounds(spec: SessionSpec) -> None:
    constraints = PriceConstraints(spec)
    for index in np.flatnonzero(constraints.min_prices > constraints.max_prices)[:1]:
        lower, upper = constraints.min_prices[index], constraints.max_prices[index]
        raise InvalidInputError(
            f"the constraints are infeasible: the price of lane {spec.lane_names[index]!r} must be at least "
            f"{lower / spec.scale} and at most {upper / spec.scale}"
        )
