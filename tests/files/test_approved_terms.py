"""Without approval, no field of an announcement lets its organizer search for a member's values."""

import asyncio
import hashlib
import itertools

import msgspec
import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.approved_terms import TermsStore, Upload
from peermean.files.costs.submissions import parse_file
from peermean.files.options import parse_read_options
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.markets import Market
from peermean.statistics.spec import Objective, SessionSpec, encode_spec
from peermean.testing.freight import generate_market

SESSION_ID = "5e" * 32
"""As a value of `approve_terms`, it stands for the ID of the session that is read."""
LANE_NAMES = ("CHI-ATL", "CHI-HOU", "DAL-ATL", "DAL-HOU")
SECRETS = (1300, 1500, 1700)
THRESHOLDS = (1200, 1300, 1400, 1500, 1600, 1700, 1800)
MARKETS = [{"market": "CHI", "locations": ["606"]}, {"market": "ATL", "locations": ["303"]}]


class MemoryStore(dict):
    read, write = dict.get, dict.__setitem__

    def list_keys(self, prefix):
        return [key for key in self if key.startswith(prefix)]


def create_spec(lane=(), objective=(), **fields):
    """`lane` replaces fields of the first lane."""
    lanes = [{"lane": name, "min": 400, "max": 6000} for name in LANE_NAMES]
    lanes[0].update(lane)
    document = {"topic": "van", "period": "2027-01", "lanes": lanes} | fields
    return msgspec.convert(document | {"objective": dict(objective) or None}, SessionSpec)


def compute_session_id(spec):
    return hashlib.sha256(encode_spec(spec)).hexdigest()


def read_file(store, text, spec, is_dry_run=False, **options):
    data = text.encode()

    async def read(terms, options, checks_limits):
        return parse_file(data, terms, options, None, None if checks_limits else terms.catalog.bounds)

    session_id = compute_session_id(spec)
    if options.get("approve_terms") in (SESSION_ID, SESSION_ID[:16], SESSION_ID[:15]):
        options["approve_terms"] = session_id[: len(options["approve_terms"])]
    upload = Upload(session_id, data, parse_read_options(options), is_dry_run=is_dry_run)
    return asyncio.run(TermsStore(store).read_input(spec, upload, read)).submission


def read_lanes(store, text, spec, **options):
    """Return what an organizer can see: the served lanes, or None after a rejection."""
    try:
        return np.flatnonzero(read_file(store, text, spec, **options).present).tolist()
    except InvalidInputError:
        return None


FILES = {
    "plain": (lambda secret: f"lane,cost\nCHI-ATL,{secret}\nDAL-HOU,820\n", {}, {}),
    "matrix": (lambda secret: f"Origin,ATL,HOU\nCHI,{secret},2710\nDAL,1350,820.00\n", {}, {}),
    "loads": (
        lambda secret: f"origin,destination,cost\nCHI,ATL,{secret}\nCHI,ATL,5600\n",
        {"duplicates": "mean"},
        {},
    ),
    "volumes": (
        lambda secret: f"lane,cost,volume\nCHI-ATL,1900.00,{secret}\n",
        {},
        {"mode": "exact", "statistics": ["weighted_mean"], "max_volume": 5000},
    ),
    "curve": (
        lambda secret: f"lane,price,cost\nCHI-ATL,400,{secret * 1100}\nCHI-ATL,1500,0\nCHI-ATL,6000,4500\n",
        {},
        {"mode": "exact", "objective": {"type": "curve", "max_slope": 5000}},
    ),
    "fleet": (
        lambda secret: f"lane,cost,price,volume,elasticity\nCHI-ATL,1000,{secret},10,2\n",
        {},
        {"objective": {"type": "profit"}, "max_volume": 100},
    ),
}
"""By format: the file with a secret value, its read options, and the fields that its session needs."""

PROBES = {
    SessionSpec: {
        "topic": ["reefer"],
        "period": ["2027-02", "week 1"],
        "lanes": [
            [{"lane": name, "min": 400, "max": maximum}, {"lane": "DAL-HOU", "min": 400, "max": 6000}]
            for name, maximum in zip(itertools.cycle(["chi atl", "CHI>ATL"]), THRESHOLDS, strict=False)
        ],
        "decimals": [0, 3],
        "statistics": [["median"], ["weighted_mean"]],
        "closes_at": THRESHOLDS,
        "max_volume": THRESHOLDS,
        "objective": [{"type": "quadratic"}],
        "noise": [0.1],
        "trim_count": THRESHOLDS,
        "bucket_count": THRESHOLDS,
        "mode": ["exact", "protected"],
        "grace_seconds": THRESHOLDS,
        "currency": ["USD", "EUR"],
        "cost_includes": ["fuel"],
        "markets": [MARKETS],
        "later_pass": [
            {"first_session": "", "previous_session": "", "number": 2, "min_input_count": 5, "members": []}
        ],
    },
    LaneSpec: {
        "lane": ["chi atl", "P1-ATL"],
        "min": THRESHOLDS,
        "max": THRESHOLDS,
        "attributes": [{name: value} for name in ("miles", "KM", "weight") for value in THRESHOLDS],
        "default_price": THRESHOLDS,
    },
    Objective: {
        "type": ["quadratic", "curve", "profit"],
        "below_cost_penalty": THRESHOLDS,
        "max_slope": THRESHOLDS,
        "grid_size": [4, 24],
        "couplings": [[{"lane": "CHI-ATL", "terms": {"DAL-HOU": value}}] for value in THRESHOLDS],
        "constraints": [[{"terms": {"CHI-ATL": 1}, "max": value}] for value in THRESHOLDS],
        "pass_count": [3],
        "pass_seconds": THRESHOLDS,
    },
    Market: {"market": ["DAL", "P1"], "locations": [["CHI"], ["ATL"]]},
}
"""Each field of an announcement, with the values that an organizer would try against `SECRETS`."""


def create_probe(base, struct, field, value):
    if struct is LaneSpec:
        return base | {"lane": {field: value}}
    if struct is Objective:
        return base | {"objective": base.get("objective", {"type": "quadratic"}) | {field: value}}
    if struct is Market:
        return base | {"markets": [MARKETS[0] | {field: value}]}
    return base | {field: value}


@pytest.mark.parametrize("struct", PROBES)
def test_every_field_of_an_announcement_has_probes(struct):
    assert set(PROBES[struct]) == set(struct.__struct_fields__)


@pytest.mark.parametrize("file_format", FILES)
@pytest.mark.parametrize(
    ("struct", "field"), [(struct, field) for struct in PROBES for field in PROBES[struct]]
)
def test_field_does_not_distinguish_values_between_two_powers_of_two(struct, field, file_format):
    """Each session has its own topic and a file with new bytes. The first one has a harmless limit."""
    create_file, options, base = FILES[file_format]
    first_spec = create_spec({"attributes": {"miles": 700}}, **base)
    transcripts = []
    for secret in SECRETS:
        store = MemoryStore()
        assert read_lanes(store, create_file(secret), first_spec, **options)
        transcript = []
        for index, value in enumerate(PROBES[struct][field], 1):
            spec = create_spec(**create_probe(base | {"topic": f"topic {index}"}, struct, field, value))
            transcript.append(read_lanes(store, create_file(secret) + "\n" * index, spec, **options))
        transcripts.append(transcript)
    assert transcripts == transcripts[:1] * len(SECRETS)


@pytest.mark.parametrize(
    ("file_format", "struct", "field"),
    [
        ("plain", LaneSpec, "min"),
        ("plain", LaneSpec, "max"),
        ("loads", LaneSpec, "min"),
        ("matrix", LaneSpec, "max"),
        ("volumes", SessionSpec, "max_volume"),
        ("curve", Objective, "max_slope"),
        ("fleet", LaneSpec, "max"),
    ],
)
def test_probes_distinguish_the_values_of_a_member_that_approves_everything(file_format, struct, field):
    create_file, options, base = FILES[file_format]
    specs = [create_spec(**create_probe(base, struct, field, value)) for value in PROBES[struct][field]]
    transcripts = set()
    for secret in SECRETS:
        store, text = MemoryStore(), create_file(secret)
        lanes = [read_lanes(store, text, spec, approve_terms=SESSION_ID, **options) for spec in specs]
        transcripts.add(str(lanes))
    assert len(transcripts) == len(SECRETS)


@pytest.mark.parametrize("maximums", [THRESHOLDS[1:], THRESHOLDS[::-1]])
def test_scan_without_a_harmless_first_session_gets_one_answer(maximums):
    store = MemoryStore()
    answers = [
        read_lanes(store, f"lane,cost\nCHI-ATL,{1450 + index}\n", create_spec({"max": maximum}))
        for index, maximum in enumerate(maximums)
    ]
    assert answers[1:] == [None] * (len(maximums) - 1)


def test_first_limit_is_recorded_although_another_one_has_changed():
    store, text = MemoryStore(), "lane,cost,volume\nCHI-ATL,1900.00,1450\n"
    read_file(store, text, create_spec())
    base = FILES["volumes"][2]
    specs = [create_spec({"max": 5000}, **base | {"max_volume": value}) for value in (1800, 1700, 1400)]
    assert [read_lanes(store, text, spec) for spec in specs] == [[0], None, None]


@pytest.mark.parametrize(
    ("cost", "lane"),
    [
        (5900, {"max": 7000}),
        (450, {"min": 0}),
        (1900, {"min": 900, "max": 2100}),
        (5900, {"attributes": {"miles": 5900}}),
    ],
)
def test_plain_file_needs_no_approval_of_wider_or_distant_limits(cost, lane):
    store, text = MemoryStore(), f"lane,cost\nCHI-ATL,{cost}\n"
    read_file(store, text, create_spec({"attributes": {"miles": 700}}))
    assert read_file(store, text, create_spec(lane)).costs[0] == 100 * cost


def test_other_costs_need_no_approval_of_other_limits():
    store = MemoryStore()
    read_file(store, "lane,cost\nCHI-ATL,1500\n", create_spec())
    assert read_lanes(store, "lane,cost\nCHI-ATL,2400\n", create_spec({"max": 2400}, topic="reefer")) == [0]


def test_refusal_names_the_change_and_an_approval_lasts():
    store, text, spec = MemoryStore(), "lane,cost\nCHI-ATL,1500\n", create_spec({"max": 1800})
    read_file(store, text, create_spec())
    for options in ({}, {"approve_terms": "6f" * 32}, {"approve_terms": SESSION_ID[:15]}):
        pattern = f"max of lane 'CHI-ATL'.*approve_terms to {compute_session_id(spec)[:16]}$"
        with pytest.raises(InvalidInputError, match=pattern):
            read_file(store, text, spec, **options)
    assert read_lanes(store, text, spec, approve_terms=SESSION_ID[:16]) == [0]
    assert read_lanes(store, text, create_spec({"max": 1800}, topic="reefer", period="2027-02")) == [0]


CHANGED_TERMS = [
    ("lane,cost\nCHI-ATL,1500\n", create_spec({"max": 1800})),
    ("from,to,cost\n60601,30303,1500\n", create_spec(markets=MARKETS)),
]


@pytest.mark.parametrize(("text", "spec"), CHANGED_TERMS)
def test_dry_run_approves_nothing(text, spec):
    store = MemoryStore()
    read_file(store, "lane,cost\nCHI-ATL,1500\n", create_spec())
    assert read_lanes(store, text, spec, is_dry_run=True, approve_terms=SESSION_ID) == [0]
    assert read_lanes(store, text, spec, is_dry_run=True) is None
    assert read_lanes(store, text, spec) is None


def test_dry_run_of_other_costs_does_not_approve_a_range():
    store, text, spec = MemoryStore(), *CHANGED_TERMS[0]
    read_file(store, text, create_spec())
    assert read_lanes(store, "lane,cost\nCHI-ATL,500\n", spec, is_dry_run=True) == [0]
    assert read_lanes(store, text, spec) is None


def test_limits_of_a_dry_run_cannot_be_varied_afterward():
    store, text, spec = MemoryStore(), *CHANGED_TERMS[0]
    read_file(store, text, create_spec(), is_dry_run=True)
    assert read_lanes(store, text, spec) is None


@pytest.mark.parametrize(("text", "spec"), CHANGED_TERMS)
def test_approval_of_a_session_covers_only_its_terms(text, spec):
    store = MemoryStore()
    read_file(store, "lane,cost\nCHI-ATL,1500\n", create_spec())
    TermsStore(store).approve_session(compute_session_id(spec), spec)
    other_spec = create_spec({"max": 1700}, markets=[MARKETS[0] | {"locations": ["607"]}])
    assert read_lanes(store, text, other_spec) is None
    assert read_lanes(store, text, spec) == [0]


@pytest.mark.parametrize("options", [{}, {"approve_terms": SESSION_ID}])
def test_typo_is_an_error_under_every_range(options):
    store = MemoryStore()
    for maximum in (6000, 7000, 6000):
        with pytest.raises(InvalidInputError, match=f"cost 18730 is outside the range 400.00 to {maximum}"):
            read_file(store, "lane,cost\nCHI-ATL,18730\n", create_spec({"max": maximum}), **options)


@pytest.mark.parametrize("options", [{}, {"unknown_lanes": "skip"}])
@pytest.mark.parametrize("text", ["lane,cost\n60601-30303,1500\n", "from,to,cost\n60601,30303,1500\n"])
def test_markets_assign_rows_only_after_an_approval_of_that_table(text, options):
    store, spec = MemoryStore(), create_spec(markets=MARKETS)
    text += "DAL-HOU,820\n" if text.startswith("lane") else "DAL,HOU,820\n"
    assert read_lanes(store, "lane,cost\nDAL-HOU,820\n", spec) == [3]
    with pytest.raises(InvalidInputError, match="not approved the session's markets"):
        read_file(store, text, spec, **options)
    assert read_lanes(store, text, spec, approve_terms=SESSION_ID, **options) == [0, 3]
    assert read_lanes(store, text, create_spec(markets=MARKETS, topic="reefer"), **options) == [0, 3]
    other_spec = create_spec(markets=[MARKETS[0] | {"market": "DAL"}, MARKETS[1]])
    assert read_lanes(store, text, other_spec, **options) is None


def test_second_spelling_of_a_lane_does_not_hide_its_costs():
    store, answers = MemoryStore(), []
    for index, maximum in enumerate((6000, 1800, 1600, 1400)):
        lanes = [{"lane": name, "min": 400, "max": maximum} for name in ("chi atl", "CHI-ATL")]
        answers.append(read_lanes(store, f"lane,cost\nCHI-ATL,{1450 + index}\n", create_spec(lanes=lanes)))
    assert answers == [[1], None, None, None]


@pytest.mark.parametrize("skips_rows", [False, True])
def test_catalogs_that_share_one_lane_do_not_hide_its_cost(skips_rows):
    """An export skips the other lanes' rows. A program leaves them out, but repeats the cost exactly."""
    store, answers = MemoryStore(), []
    for index, maximum in enumerate((6000, 1800, 1600, 1400)):
        names = ["CHI-ATL", *(f"{letter}{index}" for letter in "ABC")]
        lanes = [{"lane": name, "min": 400, "max": maximum} for name in names]
        text = f"lane,cost\nCHI-ATL,{1450 + index * skips_rows}\n" + "".join(
            f"{name},900\n" for name in names[1:]
        )
        text += "SEA-PDX,700\n" * skips_rows
        answers.append(read_lanes(store, text, create_spec(lanes=lanes), unknown_lanes="skip"))
    assert answers == [[0, 1, 2, 3], None, None, None]


def test_unrelated_topics_on_the_same_lanes_need_no_approval():
    markets = [generate_market(1000, 2000, seed) for seed in range(20)]
    specs = [
        msgspec.convert(market.get_spec_document(str(market.seed), "1"), SessionSpec) for market in markets
    ]
    for member_index in range(10):
        store = MemoryStore()
        for market, spec in zip(markets, specs, strict=True):
            assert read_lanes(store, market.get_csv(member_index).decode(), spec)


NAME_PROBES = {
    "matrix": ("Cost\nOrigin,ATL,HOU\nCHI,{},\nDAL,,2500\n", {}, "CHI-{}"),
    "export": (
        "Lane,Linehaul,Fuel,Total,Revenue\nCHI-ATL,1000,{1},{0},2200\nDAL-HOU,5000,900,5900.50,5990\n",
        {"cost_column": ("Linehaul", "Fuel")},
        "{}",
    ),
}


def create_named_spec(names):
    return create_spec(lanes=[{"lane": name, "min": 400, "max": 6000} for name in (*LANE_NAMES, *names)])


@pytest.mark.parametrize("file_format", NAME_PROBES)
@pytest.mark.parametrize("first_values", [(), THRESHOLDS])
@pytest.mark.parametrize(("options", "expected_count"), [({}, 1), ({"approve_terms": SESSION_ID}, 3)])
def test_lanes_named_after_values_distinguish_them_only_after_approvals(
    file_format, first_values, options, expected_count
):
    template, file_options, pattern = NAME_PROBES[file_format]
    value_sets = [first_values, *([value] for value in THRESHOLDS)]
    specs = [create_named_spec(map(pattern.format, values)) for values in value_sets]
    transcripts = set()
    for secret in SECRETS:
        store, text = MemoryStore(), template.format(secret, secret - 1000)
        transcripts.add(str([read_lanes(store, text, spec, **file_options, **options) for spec in specs]))
    assert len(transcripts) == expected_count


@pytest.mark.parametrize(
    ("text", "name"), [("lane,cost\nCHI-ATL,1500\n", "606-303"), ("from,to,cost\nCHI,ATL,1500\n", "L0001")]
)
def test_new_lane_needs_no_approval_if_no_value_can_match_it(text, name):
    store = MemoryStore()
    assert [read_lanes(store, text, create_named_spec(names)) for names in ([], [name])] == [[0], [0]]
