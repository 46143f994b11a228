"""Archived values come back bit for bit, and similar numbers take less space than under zstd alone."""

from unittest import mock

import msgspec
import numpy as np
import pytest

from peermean.node.archive import archive_tables
from peermean.owner.result_figures import describe_figures, extract_figures
from peermean.protocol.sessions.history import HistoryRecord
from peermean.statistics.plan import PassTotals
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import decode_spec
from peermean.storage import compression
from peermean.storage.compression import Similarity, Table, TabularValue, compress_value, decompress_value
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic

NO_BASE = TabularValue(b"")
SPECIAL_FLOATS = [np.nan, np.inf, -np.inf, -0.0, 1e30, 1e-30]
SESSION_KINDS = [
    {},
    {"statistics": ["mean", "median"]},
    {"statistics": ["weighted_mean", "quartiles"], "max_volume": 50},
    {"objective": {"type": "quadratic"}, "max_volume": 50},
]
ARRAY_LISTERS = [
    archive_tables.list_history_arrays,
    archive_tables.list_submission_arrays,
    archive_tables.list_summary_arrays,
    archive_tables.list_outcome_arrays,
]


def generate_column(generator, column_type, count):
    bits = np.frombuffer(generator.bytes(8 * count + 8), column_type)[: count + 1]
    costs = generator.integers(-500, 5000, count) / 10 ** generator.integers(4)
    columns = [bits[:count], bits[generator.integers(count // 4 + 1, size=count)], np.abs(costs) % 200]
    if column_type.kind == "f":
        columns += [costs, np.where(generator.random(count) < 0.02, generator.choice(SPECIAL_FLOATS), costs)]
    with np.errstate(over="ignore"):
        return columns[generator.integers(len(columns))].astype(column_type)


def generate_value(generator):
    data, tables = generator.bytes(generator.integers(9)), []
    for column_types in [("<u8", "<f4", "<f2", "|u1", "<f8"), ("<i8",), ("<u4",)]:
        table = Table(len(data), 0, column_types, Similarity(generator.integers(3)))
        rows = np.zeros(generator.choice([0, 1, 70]), table.row_type)
        for name in rows.dtype.names:
            rows[name] = generate_column(generator, rows.dtype[name], len(rows))
        tables.append(table._replace(size=rows.nbytes))
        data += rows.tobytes() + generator.bytes(generator.integers(3))
    return TabularValue(data, tuple(tables))


def test_column_encoding_is_lossless_for_any_value_and_base():
    generator, base = np.random.default_rng(1), NO_BASE
    for _ in range(600):
        value = generate_value(generator)
        assert decompress_value(compression._compress_columns(value, base), base) == value
        assert decompress_value(compress_value(value, base), base) == value
        base = value


def test_defect_of_the_column_encoding_loses_nothing(monkeypatch):
    value = TabularValue(np.linspace(1, 2, 99).tobytes(), (Table(0, 8 * 99, ("<f8",)),))
    monkeypatch.setattr(compression, "_find_scale", lambda _: 1)
    assert decompress_value(compress_value(value, NO_BASE), NO_BASE) == value


def run_period(topic, market, **fields):
    spec = decode_spec(msgspec.json.encode(market.get_spec_document("van", "1", **fields)))
    return topic.run_session(spec, [market.get_submission(index) for index in range(topic.member_count)])


@pytest.mark.parametrize(
    ("kind", "max_share"), [(0, 0.75), (1, 0.9), (2, 0.6)], ids=["history", "submission", "summary"]
)
def test_tables_of_real_values_are_located_and_save_space(kind, max_share):
    topic, market, values = Topic(12), generate_market(12, 1000, 1, dense=True), []
    for index in range(2):
        session, submission = run_period(topic, market, mode="protected"), market.get_submission(index)
        history, summary = (
            HistoryRecord(summary=topic.history),
            summarize_submission(session.plan.spec, submission),
        )
        data = [msgspec.msgpack.encode(history), submission.to_bytes(), summary][kind]
        values.append(TabularValue(data, archive_tables.locate_tables(data, ARRAY_LISTERS[kind])))
        market = market.advance_period()
    base, value = values
    assert len(compress_value(value, base)) < max_share * len(compress_value(TabularValue(value.data), base))
    assert len(compress_value(value, value)) < 200


@pytest.mark.parametrize("list_arrays", ARRAY_LISTERS)
@pytest.mark.parametrize("value", [b"", b"withdrawn", b"\xc1\x90", b"\x93\x01\x02\xc4\x00"])
def test_value_in_another_format_has_no_table(list_arrays, value):
    assert archive_tables.locate_tables(value, list_arrays) == ()


@pytest.mark.parametrize("mode", ["exact", "protected"])
@pytest.mark.parametrize("fields", SESSION_KINDS)
def test_outcome_keeps_no_mask_of_a_withheld_lane_and_gives_the_same_result_and_figures(mode, fields):
    topic, market = Topic(10), generate_market(10, 200, 1)
    for _ in range(2):
        session = run_period(topic, market, mode=mode, **fields)
        groups, is_opened = session.plan.layout.position_groups, session.totals.opened_groups
        total = np.frombuffer(session.totals.encode_total(groups), "<u4").copy()
        is_masked = np.isin(groups, np.flatnonzero(~is_opened))
        assert is_opened.any()
        assert session.totals.total[is_masked].any()
        assert not total[is_masked].any()
        assert session.plan.decode_lanes(PassTotals(total, is_opened), topic.byzantine_bound) == session.lanes
        statistics = [session.plan.layout.decode_statistics(total, is_opened)]
        assert (
            session.plan.summarize_history(PassTotals(total, is_opened), 10, b"", statistics.append)
            == topic.history
        )
        part = mock.Mock(plan=session.plan, totals=session.totals, opening=mock.Mock(prices=b""))
        result = SessionResult(
            "", "van", "1", [], {}, session.lanes, session.plan.describe_protections(session.totals)
        )
        assert [describe_figures(part, item) for item in statistics] == 2 * [
            extract_figures(result, session.plan.spec)
        ]
