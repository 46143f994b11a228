"""The close of 40 full sessions in one shard, without signatures: `python -m benchmarks.replay.snapshots`.

Each member has submitted each session separately. Each entry in flight at the freeze is in half the tables.
"""

import random
import time
from contextlib import contextmanager

import msgspec

from peermean.protocol.register.reports import Report, TaggedReport, compute_report_statement
from peermean.protocol.register.resolver import TableResolver
from peermean.protocol.register.snapshots import SnapshotMerger, verify_proposal
from tests.protocol.register.support import SESSION_IDS, create_entry, create_shard, sign_statement


@contextmanager
def print_cpu_time(label):
    started_at_seconds = time.process_time()
    yield
    print(f"  {label}: {(time.process_time() - started_at_seconds) * 1000:.1f} ms")


def build_report(shard, index, holder, in_flight):
    generator, summaries = random.Random(index), {}
    for session_id, entries in in_flight.items():
        arrived = [entry.signed for entry in entries if generator.random() < 0.5]
        rows = {shard.get_row_index(signed.member): signed.version for signed in arrived}
        summaries[session_id] = holder.get_registers(session_id).get_table().replace_rows(rows).summary
    digests = {session_id: summary.digest for session_id, summary in summaries.items()}
    report = Report(index, digests, sign_statement(index, compute_report_statement(shard, digests)))
    return TaggedReport(report, tuple(summary.tags for summary in summaries.values()))


def measure_close(shard, node, in_flight_count):
    in_flight = {}
    for session_id in SESSION_IDS:
        members = shard.members[:in_flight_count]
        in_flight[session_id] = [create_entry(2, (session_id,), member=member) for member in members]
        for entry in in_flight[session_id]:
            node.adopt_entry(entry)
    reports = [build_report(shard, index, node.core, in_flight) for index in range(shard.read_quorum)]
    print(f" {in_flight_count} entries in flight per session")
    with print_cpu_time("merge"):
        merger = SnapshotMerger(shard, node.core, SESSION_IDS)
        for report in reports:
            merger.add_report(report)
        _, proposal = merger.build_proposal(SESSION_IDS)
    with print_cpu_time("verification"):
        resolvers = {session_id: TableResolver(shard, node.core, session_id) for session_id in SESSION_IDS}
        assert verify_proposal(shard, proposal, resolvers)
    report_size, proposal_size = (len(msgspec.msgpack.encode(value)) for value in (reports[0], proposal))
    print(f"  report: {report_size} bytes; proposal: {proposal_size} bytes")


def main():
    for member_count in (167, 1700):
        print(f"{member_count} members")
        shard, [node, *_] = create_shard(member_count=member_count, session_ids=SESSION_IDS)
        for session_id in SESSION_IDS:
            for member in shard.members:
                node.adopt_entry(create_entry(1, (session_id,), member=member))
        with print_cpu_time("recovery"):
            node.restart_process()
        with print_cpu_time("freeze and report"):
            node.freeze_sessions(SESSION_IDS)
        for in_flight_count in (0, 1, 6):
            measure_close(shard, node, in_flight_count)


if __name__ == "__main__":
    main()
