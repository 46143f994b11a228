"""The merge against a plain reference, its size, and cheating reporters and proposers."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.resolver import MAX_GUESSED_ROW_COUNT, TableResolver
from peermean.protocol.register.snapshots import SessionProposal, SnapshotMerger, verify_proposal
from peermean.protocol.register.tables import Table, TableDelta, TableSummary
from peermean.protocol.register.versions import NO_VERSION, Entry, Rank, Version
from tests.protocol.register.support import (
    FIRST,
    MEMBER,
    SECOND,
    SESSION_IDS,
    create_entry,
    create_shard,
    fetch_table,
    merge_reports,
)

EMPTY = Table.create_empty(3)


@pytest.mark.parametrize("row_count", [0, 1, 8, 33, 167])
def test_tables_match_lists_of_versions(row_count):
    generator = random.Random(row_count)

    def draw_version():
        digest = bytes(generator.choices([0, 32, 255], k=2)).center(32, b"\0")
        number = generator.choice([1, 255, 256, 2**32 - 1])
        version = Version(generator.choice(list(Rank)), generator.randrange(2), number, digest, number == 255)
        return generator.choice([version, version, NO_VERSION])

    columns = [[draw_version() for _ in range(row_count)] for _ in range(30)]
    base, *others = [
        Table.create_empty(row_count).replace_rows(dict(enumerate(column))) for column in columns
    ]
    merged, expected = base.merge_tables(others), list(map(max, *columns))
    assert [merged.get_version(index) for index in range(row_count)] == expected
    assert merged.list_input_rows() == [index for index, row in enumerate(expected) if not row.is_withdrawal]
    for table in others:
        assert base.apply_delta(table.compute_delta(base)).data == table.data
        assert (
            base.replace_buckets(table.find_different_buckets(base.compute_bucket_digests())).data
            == table.data
        )
        assert table.find_different_tags(table.summary) == {}


def test_entries_in_flight_at_the_freeze_need_no_fetch_and_few_bytes():
    generator = random.Random(1)
    shard, holders = create_shard(member_count=1700, session_ids=SESSION_IDS)
    in_flight = []
    for member in generator.sample(shard.members, 8):
        earlier = create_entry(1, SESSION_IDS[:20], member=member)
        in_flight.append(create_entry(2, (generator.choice(SESSION_IDS),), member=member))
        for holder in holders:
            holder.adopt_entry(earlier)
        for holder in generator.sample(holders, 32):
            holder.adopt_entry(in_flight[-1])
    reports = [holder.freeze_sessions(SESSION_IDS) for holder in holders]
    for entry in in_flight:
        for holder in holders[:2]:
            holder.handle_request(entry)
    merger = SnapshotMerger(shard, holders[0].core, SESSION_IDS)
    for report in reports[28:]:
        merger.add_report(report)
    _, proposal = merger.build_proposal(SESSION_IDS)
    resolvers = {session_id: TableResolver(shard, holders[1].core, session_id) for session_id in SESSION_IDS}
    snapshots = verify_proposal(shard, proposal, resolvers)
    for signed in (entry.signed for entry in in_flight):
        assert (
            snapshots[signed.session_ids[0]].get_version(shard.get_row_index(signed.member)) == signed.version
        )
    assert len(msgspec.msgpack.encode(reports[0])) < 1700 * 40
    assert len(msgspec.msgpack.encode(proposal)) < 1700 * 40 * 3


@pytest.fixture
def closed_shard():
    """Only holder 0 of the reporters has the entry. Holder 63 verifies, and has it too."""
    shard, holders = create_shard()
    for holder in (holders[0], holders[63]):
        holder.adopt_entry(create_entry(1))
    snapshots, proposal = merge_reports(shard, holders[1], holders[:36], [FIRST]).build_proposal([FIRST])
    return shard, holders, snapshots[FIRST], proposal


def test_invalid_proposals_are_rejected(closed_shard):
    shard, holders, snapshot, proposal = closed_shard
    reports, [delta] = proposal.reports, proposal.sessions[FIRST].deltas

    def replace_session(summary, *deltas):
        return replace(proposal, sessions={FIRST: SessionProposal(summary, deltas)})

    forgeries = [
        (replace_session(EMPTY.summary), "reports of 35 share indexes"),
        (replace_session(EMPTY.summary, snapshot.compute_delta(EMPTY)), "lower version"),
        (replace_session(snapshot.summary, *[delta] * 37), "more than 36 deltas"),
        (replace_session(snapshot.summary, TableDelta(b"", b"\0", b"")), "row bitmap"),
        (replace_session(snapshot.summary, TableDelta(b"\0", b"\x80", b"")), "delta's rows"),
        (replace_session(TableSummary(bytes(32), b"")), "tags"),
        (replace(proposal, reports=(*reports[1:], reports[1])), "reports of 35 share indexes"),
        (replace(proposal, reports=(*reports[1:], replace(reports[1], holder=0))), "lacks the signature"),
        (replace(proposal, reports=(*reports[1:], holders[0].freeze_sessions([SECOND]).report)), "of 35"),
        (replace(proposal, reports=reports * 2), "more than 36 reports"),
        (replace(proposal, sessions={}), "expected sessions"),
    ]
    resolvers = {FIRST: TableResolver(shard, holders[63].core, FIRST)}
    for forgery, message in forgeries:
        with pytest.raises(ProtocolViolationError, match=message):
            verify_proposal(shard, forgery, resolvers)
    assert verify_proposal(shard, proposal, resolvers)[FIRST].data == snapshot.data


@pytest.mark.parametrize("entry", [create_entry(2, (SECOND,)), create_entry(2, member=MEMBER + 1)])
def test_entry_of_another_session_or_member_proves_no_row(closed_shard, entry):
    shard, holders, _, _ = closed_shard
    holders[63].adopt_entry(entry)
    resolver = TableResolver(shard, holders[63].core, FIRST)
    table = EMPTY.replace_rows({0: entry.signed.version})
    resolver.add_summary(table.summary)
    resolver.add_buckets(table.digest, {0: table.data})
    resolver.add_entry(entry)
    assert resolver.find_certified_table(table.digest) is None


def test_report_with_an_uncertified_row_does_not_count_at_all():
    shard, holders = create_shard()
    withdrawal = create_entry(2, is_withdrawal=True)
    holders[0].handle_request(withdrawal.signed)
    holders[1].adopt_entry(withdrawal)
    merger = SnapshotMerger(shard, holders[0].core, [FIRST])
    for holder in holders[:36]:
        merger.add_report(holder.freeze_sessions([FIRST]))
    table, resolver = holders[1].core.get_registers(FIRST).get_table(), merger.resolvers[FIRST]
    resolver.add_buckets(table.digest, {0: table.data})
    with pytest.raises(ProtocolViolationError, match="invalid certificate"):
        resolver.add_entry(Entry(withdrawal.signed, withdrawal.signed.signature))
    assert not merger.has_quorum(FIRST)
    merger.add_report(holders[36].freeze_sessions([FIRST]))
    assert merger.build_proposal([FIRST])[0][FIRST].data == EMPTY.data


def test_malformed_reports_and_buckets_are_rejected(closed_shard):
    shard, holders, _, _ = closed_shard
    merger = SnapshotMerger(shard, holders[1].core, [FIRST])
    tagged = holders[0].freeze_sessions([FIRST])
    for fields, message in [
        ({"holder": 64}, "holds no share index"),
        ({"table_digests": {FIRST: b""}}, "32 bytes"),
        ({"table_digests": {bytes([index]) * 32: FIRST for index in range(65)}}, "more than 64"),
        ({"table_digests": {FIRST: EMPTY.digest}}, "lacks the signature"),
    ]:
        with pytest.raises(ProtocolViolationError, match=message):
            merger.add_report(replace(tagged, report=replace(tagged.report, **fields)))
    with pytest.raises(ProtocolViolationError, match="tags"):
        merger.add_report(replace(tagged, tags=()))
    garbage = Table(b"\xff" * len(EMPTY.data))
    for buckets, message in [
        ({1: b""}, "index"),
        ({0: b""}, "bytes"),
        ({}, "give"),
        ({0: garbage.data}, "rank"),
    ]:
        with pytest.raises(ProtocolViolationError, match=message):
            merger.resolvers[FIRST].add_buckets(garbage.digest, buckets)


@pytest.mark.parametrize("is_proposer_frozen", [False, True])
def test_proposer_can_prove_a_withdrawal_that_was_superseded_after_the_merge(is_proposer_frozen):
    shard, [proposer, *holders] = create_shard()
    if is_proposer_frozen:
        proposer.freeze_sessions([FIRST])
    withdrawal = create_entry(1, is_withdrawal=True)
    for holder in (proposer, holders[0]):
        holder.adopt_entry(withdrawal)
    merger = merge_reports(shard, proposer, holders[:36], [FIRST])
    proposer.adopt_entry(create_entry(2, is_withdrawal=True))
    assert proposer.core.find_entry(withdrawal.signed.version) is None
    assert merger.resolvers[FIRST].find_entry(withdrawal.signed.version) == withdrawal


def test_summary_of_a_very_different_table_is_resolved_only_by_a_fetch():
    shard, [holder] = create_shard(range(1), member_count=MAX_GUESSED_ROW_COUNT + 1)
    for member in shard.members:
        holder.adopt_entry(create_entry(1, member=member))
    resolver, table = TableResolver(shard, holder.core, FIRST), Table.create_empty(len(shard.members))
    resolver.add_summary(table.summary)
    assert resolver.find_table(table.digest) is None
    fetch_table(resolver, table, holder.core)
    assert resolver.find_certified_table(table.digest).data == table.data
