import io
import random
import re
import zipfile

import openpyxl
import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.costs.plain import read_plain_submission
from peermean.files.costs.submissions import build_preview, describe_submission, parse_file, read_submission
from peermean.files.options import ReadOptions, get_option_descriptions, parse_read_options
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import Objective, SessionSpec

LANE_NAMES = ("CHI-ATL", "DAL-LAX", "São Paulo-Rio", "1001-2002")
SPEC = SessionSpec("dry-van", "2027-01", tuple(LaneSpec(name, 400, 6000) for name in LANE_NAMES))
WEIGHTED_SPEC = replace(SPEC, statistics=("weighted_mean",), max_volume=5000, mode="exact")
EXPECTED_COSTS = {"CHI-ATL": 1873.25, "DAL-LAX": 950.0}


def read_costs(data, spec=SPEC, **options):
    data = data.encode() if isinstance(data, str) else data
    submission = read_submission(data, spec, ReadOptions(**options))
    return {lane.lane: lane.cost for lane in describe_submission(spec, submission)}


def create_workbook(**worksheets):
    workbook = openpyxl.Workbook(write_only=True)
    for title, rows in worksheets.items():
        worksheet = workbook.create_sheet(title)
        for row in rows:
            worksheet.append(row)
    stream = io.BytesIO()
    workbook.save(stream)
    return stream.getvalue()


@pytest.mark.parametrize(
    "text",
    [
        "lane,cost\nCHI-ATL,1873.25\nDAL-LAX,950\n",
        "\ufefflane,cost\r\nCHI-ATL,1873.25\r\nDAL-LAX,950.00",
        "lane,cost\rCHI-ATL,1873.25\rDAL-LAX,950\r",
        "sep=;\nlane;cost\nCHI-ATL;1.873,25 €\nDAL-LAX;950\n",
        "lane\tcost\nCHI-ATL\t1,873.25\nDAL-LAX\t950\n",
        'Rates, January\n\n Cost ,Note,LANE\n" $1,873.25 ","a, b", chi-atl \n,,\n\n$950.00,,Dal-Lax\n',
        "lane,cost,volume\nCHI-ATL,1873.25,\nDAL-LAX,950\n1001-2002,,\nRETIRED,,\n",
    ],
)
def test_spreadsheet_variants_give_the_same_costs(text):
    assert read_costs(text) == EXPECTED_COSTS


@pytest.mark.parametrize(
    "text",
    [
        "lane,cost\n",
        "lane,cost,min,max\nCHI-ATL,,400,6000\nDAL-LAX,,400,6000\n",
        "lane,cost\nNYC-BOS,900\n",
        "lane,cost\nCHI-ATL,N/A\nTotal,0\n",
    ],
)
def test_file_without_any_cost_is_rejected(text):
    with pytest.raises(InvalidInputError, match="no cost for any lane"):
        read_costs(text, unknown_lanes="skip")


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("NYC-BOS,900", "row 3, lane 'NYC-BOS', cost '900': the lane is not in the session's catalog"),
        (",900", "row 3, lane '', cost '900': lane is empty"),
        ("DAL-LAX,6000.01", "row 3, lane 'DAL-LAX': cost 6000.01 is outside the range 400.00 to 6000.00"),
        ("DAL-LAX,399.99", "row 3, lane 'DAL-LAX': cost 399.99 is outside the range"),
        ("DAL-LAX,1e30", "row 3, lane 'DAL-LAX': cost 1000000000000000000000000000000 is outside the range"),
        ("DAL-LAX,NaN", "row 3, lane 'DAL-LAX': cost 'NaN' is not a number"),
        ("DAL-LAX,950.1234", "row 3, lane 'DAL-LAX': cost 950.1234 has more than 2 decimals"),
        ("DAL-LAX,1,950.50", "row 3: the header has 2 fields, this row 3 ('DAL-LAX', '1', '950.50'); quote"),
        ("DAL-LAX", "row 3: the header has 2 fields, this row 1 ('DAL-LAX')"),
        ('DAL-LAX,"950', "row 3: malformed quoting"),
        ("chi-atl,900", "rows 2, 3, lane 'CHI-ATL': duplicate lane, with cost 1873.25, 900"),
    ],
)
def test_error_names_row_lane_and_value(row, message):
    with pytest.raises(InvalidInputError, match=re.escape(message)):
        read_costs(f"lane,cost\nCHI-ATL,1873.25\n{row}\n")


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "the file is empty"),
        (b"lane;rate\nCHI-ATL;900\n", "no header row has the column 'cost'; row 1 has 'lane', 'rate'"),
        (b"lane,cost,Cost\nCHI-ATL,900,901\n", "the header has column 'cost' more than once"),
        (b"lane,cost\n\x81\x8d,900\n\x90", "set encoding"),
        (b"\xd0\xcf\x11\xe0", "xls or password-protected"),
        (b"PK\x03\x04 truncated", "not a readable xlsx workbook"),
    ],
)
def test_unreadable_file_names_the_cause(data, message):
    with pytest.raises(InvalidInputError, match=re.escape(message)):
        read_costs(data)


def test_all_errors_are_reported_up_to_a_limit():
    with pytest.raises(InvalidInputError) as raised:
        read_costs("lane,cost\n" + "NYC-BOS,900\n" * 25)
    lines = str(raised.value).splitlines()
    assert lines[19].startswith("row 21,")
    assert lines[20:] == ["and 5 more errors"]


def test_encoding_option():
    data = "lane,cost\nSão Paulo-Rio,900\n".encode("cp1252")
    assert read_costs(data, encoding="cp1252") == {"São Paulo-Rio": 900}
    with pytest.raises(InvalidInputError, match="encoding 'latin-99' is not a known"):
        read_costs(data, encoding="latin-99")


def test_lanes_that_differ_only_in_case_must_match_exactly():
    spec = replace(SPEC, lanes=(LaneSpec("ab", 0, 9), LaneSpec("AB", 0, 9)))
    assert read_costs("lane,cost\nAB,1\nab,2\n", spec) == {"AB": 1, "ab": 2}
    with pytest.raises(InvalidInputError, match="lane 'Ab'"):
        read_costs("lane,cost\nAb,1\n", spec)


EXPORT = b"""Carrier,From,To,Rate,Loads
A,CHI,ATL, $1000.00 ,1
B,CHI,ATL, $9999.00 ,1
A,CHI,ATL, $2000.01 ,6
A,CHI,ATL, $500.00 ,1
A,CHI,ATL, $700.00 ,2
A,NYC,BOS, $700.00 ,2
"""
EXPORT_OPTIONS = ReadOptions(
    origin_column="from",
    destination_column="to",
    cost_column="rate",
    volume_column="loads",
    filter_column="carrier",
    filter_value="a",
    unknown_lanes="skip",
)


@pytest.mark.parametrize(
    ("rule", "cost", "volume"),
    [
        ("mean", 1050.0, 10),
        ("weighted-mean", 1490.01, 10),
        ("min", 500.0, 1),
        ("max", 2000.01, 6),
        ("first", 1000.0, 1),
        ("last", 700.0, 2),
    ],
)
def test_column_mapping_and_duplicate_rules(rule, cost, volume):
    preview = build_preview(
        WEIGHTED_SPEC, parse_file(EXPORT, WEIGHTED_SPEC, replace(EXPORT_OPTIONS, duplicates=rule))
    )
    assert [(lane.lane, lane.cost, lane.volume) for lane in preview.lanes] == [("CHI-ATL", cost, volume)]
    assert (preview.row_count, preview.skipped_row_count, preview.merged_row_count) == (5, 1, 3)


def test_filter_without_a_matching_row_is_rejected():
    with pytest.raises(InvalidInputError, match="no row has filter_value 'C' in column 'carrier'"):
        read_submission(EXPORT, SPEC, replace(EXPORT_OPTIONS, filter_value="C"))


def test_rounding_option_rounds_ties_to_even():
    text = "lane,cost\nCHI-ATL,1873.255\nDAL-LAX,1950.005\n"
    assert read_costs(text, rounding="nearest") == {"CHI-ATL": 1873.26, "DAL-LAX": 1950.0}


@pytest.mark.parametrize(
    ("volume", "message"),
    [
        ("", "volume '' is not a number"),
        ("0", "volume 0 is outside the range 1 to 5000"),
        ("5001", "volume 5001 is outside the range 1 to 5000"),
        ("2.5", "volume 2.5 has more than 0 decimals"),
    ],
)
def test_invalid_volume_is_rejected(volume, message):
    with pytest.raises(InvalidInputError, match=f"row 2, lane 'CHI-ATL': {message}"):
        read_costs(f"lane,cost,volume\nCHI-ATL,900,{volume}\n", WEIGHTED_SPEC)


def test_workbook_with_title_notes_and_binary_rounding_error():
    rows = [
        ["Rates"],
        [],
        [None, "Lane", "Cost"],
        [None, "CHI-ATL", 1873.2500000000002],
        [1, "DAL-LAX", "$950"],
    ]
    assert read_costs(create_workbook(Notes=[["Confidential"]], Rates=rows)) == EXPECTED_COSTS


def test_workbook_with_numeric_origin_and_destination():
    data = create_workbook(Rates=[["from", "to", "cost"], [1001, 2002.0, 900]])
    assert read_costs(data, origin_column="from", destination_column="to") == {"1001-2002": 900}


def test_workbook_with_two_candidate_worksheets_needs_the_sheet_option():
    data = create_workbook(Old=[["lane", "cost"], ["CHI-ATL", 800]], New=[["lane", "cost"], ["CHI-ATL", 900]])
    with pytest.raises(InvalidInputError, match="worksheets 'Old', 'New' all have the columns; set sheet"):
        read_costs(data)
    assert read_costs(data, sheet="New") == {"CHI-ATL": 900}


def test_uncalculated_formula_is_not_read_as_an_empty_cell():
    with pytest.raises(InvalidInputError, match="row 2, lane 'CHI-ATL': cost '#UNCALCULATED_FORMULA'"):
        read_costs(create_workbook(Rates=[["lane", "cost"], ["CHI-ATL", "=450*2"]]))


def test_formulas_are_read_from_their_cached_results():
    data = create_workbook(Rates=[["lane", "cost"], ["CHI-ATL", "=450*2"], ["DAL-LAX", '=""']])
    stream = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(data)) as source, zipfile.ZipFile(stream, "w") as destination:
        for name in source.namelist():
            content = re.sub(rb"(450\*2</f>)<v ?/?>(</v>)?", rb"\1<v>900</v>", source.read(name))
            destination.writestr(name, content.replace(b'<c r="B3"', b'<c r="B3" t="str"'))
    assert read_costs(stream.getvalue()) == {"CHI-ATL": 900}


def test_corrupt_file_raises_only_input_errors():
    generator = random.Random(2)
    workbook = create_workbook(Rates=[["lane", "cost"], ["CHI-ATL", 900]])
    export_options = replace(EXPORT_OPTIONS, duplicates="weighted-mean")
    cases = [(EXPORT, WEIGHTED_SPEC, export_options)] * 2000 + [(workbook, SPEC, ReadOptions())] * 100
    rejected_count = 0
    for original, spec, options in cases:
        data = bytearray(original)
        data[generator.randrange(len(data))] = generator.choice(b'09.,;"-e(\0\r\n\xff')
        try:
            read_submission(bytes(data), spec, options)
        except (InvalidInputError, LimitExceededError):
            rejected_count += 1
    assert 1000 < rejected_count < 2000


def test_curve_session_reads_points_and_previews_the_minimizer():
    spec = replace(SPEC, objective=Objective("curve", max_slope=10))
    data = b"lane,price,cost\nCHI-ATL,500,900\nCHI-ATL,1500,100\nCHI-ATL,3000,700\n"
    assert read_costs(data, spec) == {"CHI-ATL": 1500}
    preview = build_preview(spec, parse_file(data, spec))
    assert (preview.row_count, preview.lanes[0].cost) == (3, 1500)


def test_options_from_query_parameters():
    assert parse_read_options({"duplicates": "min", "sheet": None}) == ReadOptions(duplicates="min")
    assert tuple(get_option_descriptions()) == ReadOptions.__struct_fields__
    for parameters in (
        {"duplicate": "min"},
        {"duplicates": "sum"},
        {"origin_column": "a"},
        {"delimiter": ";;"},
    ):
        with pytest.raises(InvalidInputError, match=next(iter(parameters))):
            parse_read_options(parameters)


@pytest.mark.parametrize("spec", [SPEC, WEIGHTED_SPEC, replace(SPEC, decimals=1), replace(SPEC, decimals=4)])
def test_fast_path_agrees_with_general_reader_on_mutated_files(spec):
    generator = random.Random(1)
    general_options = ReadOptions(delimiter=",")
    accepted_count = 0
    for _ in range(1500):
        data = bytearray(b"lane,cost,volume\nCHI-ATL,1873.2,12\nDAL-LAX,950,7\n1001-2002,4000.10,1\n")
        for _ in range(generator.randrange(3)):
            index = generator.randrange(len(data))
            data[index : index + generator.randrange(2)] = generator.choice(b'0159.,;" -\r\n\xff').to_bytes()
        submission = read_plain_submission(bytes(data), spec)
        try:
            expected = read_submission(bytes(data), spec, general_options)
        except InvalidInputError:
            expected = None
        assert submission is None or submission == expected
        accepted_count += submission is not None
    assert accepted_count > 500


def test_plain_csv_may_use_all_three_decimals_of_the_session():
    spec = replace(SPEC, decimals=3)
    assert read_costs("lane,cost\nCHI-ATL,500.123\n", spec) == {"CHI-ATL": 500.123}
    with pytest.raises(InvalidInputError, match="ambiguous"):
        read_costs("lane;cost\nCHI-ATL;500.123\n", spec)


@pytest.mark.parametrize("text", ["\ufefflane,cost\r\nCHI-ATL,900\r\n", "lane,cost\nCHI-ATL,900"])
def test_fast_path_takes_a_byte_order_mark_and_an_unterminated_line(text):
    assert read_plain_submission(text.encode(), SPEC).costs.tolist() == [90000, 0, 0, 0]
