"""A session's markets let ZIP codes and towns match its lanes, and its currency is checked."""

import asyncio
import pickle
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from peermean.api.documents import AnnouncementQuery
from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.markets import read_markets
from peermean.node.http.announcements import read_announcement
from peermean.statistics.markets import Market
from peermean.statistics.projection import are_parameters_approved
from peermean.statistics.spec import decode_encoded_spec, encode_spec
from peermean.statistics.validation import validate_spec, verify_encoded_spec
from tests.files.support import create_spec, create_workbook, read_costs

MARKETS = (
    Market("ATL", ("300", "30501", "Marietta, GA")),
    Market("CHI", ("606", "Winthrop-Harbor, IL")),
    Market("BOS", ("021", "30099")),
    Market("PDX", ("Portland",)),
)
PLAIN_SPEC = create_spec("ATL-CHI", "CHI-ATL", "BOS-CHI", "PDX-CHI")
SPEC = verify_encoded_spec(encode_spec(replace(PLAIN_SPEC, markets=MARKETS)), 9)


@pytest.mark.parametrize(
    ("origin", "destination", "expected"),
    [
        ("30060", "60601", "ATL-CHI"),
        ("60601-1234", "30501-0001", "CHI-ATL"),
        ("606011234", "30060.0", "CHI-ATL"),
        ("MARIETTA GA", "chi", "ATL-CHI"),
        ("Smyrna, GA 30080", "Winthrop-Harbor, IL", "ATL-CHI"),
        ("Marietta, GA 31111", "606", "ATL-CHI"),
        ("02134", "60601", "BOS-CHI"),
        ("2134", "60601", "BOS-CHI"),
        ("30099", "60601", "BOS-CHI"),
        ("Marietta, GA 30099", "60601", "BOS-CHI"),
        ("Smyrna, Georgia 30080", "Carol-Stream, IL. 60601-1234", "ATL-CHI"),
        ("Boston, MA 2134", "USA, 60601", "BOS-CHI"),
        ("Portland 30060", "60601", "PDX-CHI"),
    ],
)
def test_locations_match_the_lane_of_their_markets(origin, destination, expected):
    assert read_costs(f'origin,destination,cost\n"{origin}","{destination}",900\n', SPEC) == {expected: 900}
    assert read_costs(f'lane,cost\n"{origin} -> {destination}",900\n', SPEC) == {expected: 900}


@pytest.mark.parametrize(
    ("origin", "destination"),
    [("30502", "60601"), ("30060", "00606"), ("Portland, ME", "Chicago, IL 60601"), ("30060", "02134")],
)
def test_unlisted_location_or_pair_of_markets_is_an_unknown_lane(origin, destination):
    with pytest.raises(InvalidInputError, match="not in the session's catalog"):
        read_costs(f'origin,destination,cost\n"{origin}","{destination}",900\n', SPEC)


@pytest.mark.parametrize(
    "data",
    [
        "origin,destination,cost\n60601-2134,7001,900\n",
        "lane,cost\n60601-2134,900\n",
        "lane,cost\n60601-2134-7001,900\n",
        "origin,destination,cost\n60601,Acme DC 2134,900\n",
        "origin,destination,cost\n60601,Store 30060,900\n",
        'origin,destination,cost\n30060,"Cuautla, MOR 60601",900\n',
        "origin country,origin zip,dest country,dest zip,cost\nUS,30060,MX,60601,900\n",
        'lane,cost\n"Marietta, GA > Dallas, TX > Chicago, IL 60601",900\n',
        'lane,cost\n"Marietta, GA-Dallas, TX-Chicago, IL 60601",900\n',
        'lane,cost\n"ATL-BOS-Chicago, IL 60601",900\n',
    ],
)
def test_zip_suffix_other_number_or_further_stop_matches_no_lane(data):
    spec = replace(create_spec("ATL-CHI", "CHI-ATL", "CHI-BOS"), markets=MARKETS)
    with pytest.raises(InvalidInputError, match="not in the session's catalog"):
        read_costs(data, spec)


@pytest.mark.parametrize(
    "data",
    [
        "origin,destination,cost\n60601,2134,900\n",
        "lane,cost\n60601-1234-2134,900\n",
        "Origin ZIP,Destination ZIP,cost\n60601-1234,2134,900\n",
        "origin_zip,origin_country,dest_zip,dest_country,cost\n60601,US,02134,USA,900\n",
    ],
)
def test_destination_without_its_leading_zero_or_in_a_zip_column_matches(data):
    assert read_costs(data, replace(create_spec("CHI-BOS"), markets=MARKETS)) == {"CHI-BOS": 900}


def test_foreign_postal_code_without_its_town_matches_no_lane():
    data = "origin,destination,destination country,cost\n30060,60601,MX,900\n60601,30060,US,800\n"
    assert read_costs(data, SPEC, unknown_lanes="skip") == {"CHI-ATL": 800}


def test_loads_of_several_zip_codes_give_the_mean_of_their_lane():
    rows = [("origin", "destination", "cost"), (30060, 60601, 900), (30501, 60614, 1100), (2134, 60601, 1500)]
    assert read_costs(create_workbook(rows), SPEC, duplicates="mean") == {"ATL-CHI": 1000, "BOS-CHI": 1500}


def test_load_with_zip_codes_above_the_header_is_not_ignored():
    with pytest.raises(InvalidInputError, match="row 1"):
        read_costs("60601,30060,800\norigin,destination,cost\n30060,60601,900\n", SPEC)


def test_only_a_session_with_the_new_fields_has_encoding_version_3():
    assert encode_spec(PLAIN_SPEC)[1] == 2
    for fields in ({"markets": MARKETS}, {"currency": "USD"}, {"cost_includes": "fuel"}):
        spec = replace(PLAIN_SPEC, **fields)
        data = encode_spec(spec)
        assert data[1] == 3
        assert pickle.loads(pickle.dumps(verify_encoded_spec(data, 9))) == spec
        assert not are_parameters_approved(PLAIN_SPEC, decode_encoded_spec(data))
        with pytest.raises(ValueError, match="not canonical"):
            verify_encoded_spec(data[:1] + b"\x02" + data[2:], 9)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"markets": (*MARKETS, Market("SAV", ("marietta ga",)))}, "is in the markets"),
        ({"markets": (*MARKETS, Market("SAV", ("ATL",)))}, "is in the markets"),
        ({"markets": (Market("BOS", ("21",)),)}, "leading zeros"),
        ({"markets": (Market("BOS", ("a\x1b",)),)}, "unprintable"),
        ({"markets": (Market("BOS", ("x",) * 100_000),)}, "exceed the limit"),
        ({"currency": "dollars"}, "ISO 4217"),
        ({"cost_includes": "x" * 1001}, "longer than 1000"),
    ],
)
def test_invalid_markets_and_cost_definitions_are_rejected(fields, message):
    with pytest.raises((InvalidInputError, LimitExceededError), match=message):
        validate_spec(replace(PLAIN_SPEC, **fields), 9)


def test_table_of_locations_publishes_only_its_two_columns():
    expected = [Market("ATL", ("300", "Marietta, GA")), Market("CHI", ("606",))]
    data = '\ufeffLocation;Market;Our rate\n300;ATL;2\n606;CHI;3\n\n"Marietta, GA";ATL;4\n300;ATL;5\n'
    assert read_markets(data.encode()) == expected
    rows = [("City", "State", "Market"), ("Marietta", "GA", "ATL")]
    assert read_markets(create_workbook(rows)) == [Market("ATL", ("Marietta, GA",))]


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ("zip,area\n300,ATL\n", "no header row"),
        ("zip,market\n300,\n", "row 2: market is empty"),
        ("location,market\n300,ATL\nMarietta, GA,ATL\n", "row 3 has 3 fields"),
        ("zip,market\n", "no rows"),
        ("zip,market\n300-303,ATL\n", "row 2: '300-303' is a range"),
        ("zip,market\n606xx,CHI\n", "row 2: '606xx' is a range or pattern"),
        ("zip,market\n501,NYC\n2134,BOS\n50101,DSM\n", "may be the ZIP code 00501"),
    ],
)
def test_invalid_table_of_locations_names_the_cause(data, message):
    with pytest.raises(InvalidInputError, match=message):
        read_markets(data.encode())


@pytest.mark.parametrize(
    ("currency", "header", "cell", "is_accepted"),
    [
        ("USD", "cost", "$900", True),
        ("CAD", "cost", "$900", True),
        ("EUR", "cost", "900", True),
        ("EUR", "cost", "$900", False),
        ("USD", "cost", "C$900", False),
        ("USD", "cost (CAD)", "$900", False),
        ("USD", "cost,currency", "900,MXN", False),
    ],
)
def test_file_must_be_in_the_currency_of_the_session(currency, header, cell, is_accepted):
    data, spec = f"lane,{header}\nATL-CHI,{cell}\n", replace(PLAIN_SPEC, currency=currency)
    if is_accepted:
        assert read_costs(data, spec) == {"ATL-CHI": 900}
    else:
        with pytest.raises(InvalidInputError, match=f"the session's currency is {currency}"):
            read_costs(data, spec)


@pytest.mark.parametrize("title", ["All amounts in CAD", "Currency:,CAD", "Lane costs (CAD)"])
def test_title_must_state_the_currency_of_the_session(title):
    data = f"{title}\nlane,cost\nATL-CHI,900\n"
    assert read_costs(data, replace(PLAIN_SPEC, currency="CAD")) == {"ATL-CHI": 900}
    with pytest.raises(InvalidInputError, match="row 1 states the currency CAD"):
        read_costs(data, replace(PLAIN_SPEC, currency="USD"))


@pytest.mark.parametrize(
    ("data", "currency", "message"),
    [
        ("lane,min,max\nATL-CHI,400,6000\n", "UDS", "expected an ISO 4217 code"),
        ("lane,min,max\nATL-CHI,\u20ac400,\u20ac6000\n", "USD", "the session's currency is USD"),
        (
            '{"lanes": [{"lane": "ATL-CHI", "min": 400, "max": 6000}],'
            '"markets": [{"market": "Atlanta", "locations": ["300"]}]}',
            None,
            "no market is an origin or destination",
        ),
    ],
)
def test_announcement_rejects_a_currency_or_markets_that_do_not_fit(data, currency, message):
    async def run_in_worker(function):
        return function()

    uploads = SimpleNamespace(run_in_worker=run_in_worker)
    sessions = SimpleNamespace(announcement_lock=asyncio.Lock(), uploads=uploads)
    query = AnnouncementQuery(topic="van", period="2027-01", currency=currency)
    with pytest.raises(InvalidInputError, match=message):
        asyncio.run(read_announcement(data.encode(), query, sessions))


def test_session_without_the_new_fields_keeps_the_map_header_of_its_release():
    assert encode_spec(PLAIN_SPEC).startswith(b"\x95\x02\x84\xa5topic")
