"""Cheating proposers, reporters and signers in the home shard of member 0."""

from functools import partial
from itertools import permutations

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import encode
from peermean.protocol.entry.certificates import SignatureCollector
from peermean.protocol.entry.frames import Register
from peermean.protocol.register.reports import Report, TaggedReport, compute_report_statement
from peermean.protocol.register.snapshots import SessionProposal
from peermean.protocol.register.versions import NO_VERSION, Rank, Version
from peermean.protocol.repair.exchange import FetchReply, Kind
from peermean.protocol.snapshot.certificates import (
    SnapshotCertificate,
    compute_snapshot_statement,
    summarize_snapshot,
    verify_certificate,
)
from peermean.protocol.snapshot.component import MAX_SESSIONS_PER_ROUND
from peermean.protocol.snapshot.frames import PackedReports, SnapshotOffer, SnapshotReport, SnapshotSignature
from peermean.protocol.snapshot.reporter import list_proposers
from peermean.protocol.snapshot.signer import MAX_SNAPSHOTS_PER_PROPOSER
from tests.protocol.closing.network import create_session


class Scenario:
    def __init__(self, member_count=20):
        self.network, self.session_id, self.requests = create_session(member_count)
        self.shard_index = self.network.assignment.placements[0].home_shard_index
        self.proposers = list_proposers(self.network.roster, self.shard_index)
        self.old_version = self.network.find_committed_version(0, self.session_id)
        self.requests[:1] = self.network.commit_inputs(self.session_id, [0])
        self.network.simulation.run_for(0.1)
        tables = self.get_roles(self.proposers[0]).tables
        self.shard = tables.shard
        self.table = tables.holder.get_registers(self.session_id).get_table()

    def get_roles(self, member):
        return self.network.get_engine(member).snapshots.shards[self.shard_index]

    def alter_frames(self, members, frame_type, alter):
        def alter_in_shard(peer, frame):
            return alter(frame) if frame.shard_index == self.shard_index else frame

        return self.network.alter_frames(members, frame_type, alter_in_shard)

    def capture_offer(self):
        """Close the session, and return an honest offer with its lane masks. No signer gets any."""
        offers = []
        self.alter_frames(self.network.members, SnapshotOffer, offers.append)
        self.network.close_sessions(self.session_id)
        self.network.simulation.run_until(lambda: any(offer.lane_masks for offer in offers))
        return next(offer for offer in offers if offer.lane_masks)

    def collect_signatures(self, offers):
        """Send `offers` to all holders as the first proposer. Return each signer with its frame."""
        network, signatures = self.network, []
        for signer in self.proposers[1:]:
            self.alter_frames(
                [signer], SnapshotSignature, lambda frame, signer=signer: signatures.append((signer, frame))
            )
            for offer in offers:
                network.simulation.transmit(self.proposers[0], signer, encode(offer))
        network.simulation.run_for(1)
        return signatures

    def create_table(self, cheater, version):
        """Return a table with `version` for member 0, which `cheater` then serves."""
        table = self.table.replace_rows({0: version})
        self.get_roles(cheater).tables.resolvers[self.session_id]._tables[table.digest] = table
        return table

    def sign_report(self, holder, table, signer):
        digests = {self.session_id: table.digest}
        statement = compute_report_statement(self.shard, digests)
        return Report(holder, digests, self.network.simulation.identities[signer].sign(statement))

    def check_close(self):
        self.network.check_close(self.session_id, self.requests)


def replace_snapshot(scenario, offer, version, has_delta=True):
    table = scenario.create_table(scenario.proposers[0], version)
    deltas = (scenario.table.compute_delta(table),) if has_delta else ()
    sessions = {scenario.session_id: SessionProposal(table.summary, deltas)}
    return replace(offer, sessions=sessions)


def replace_reports(offer, reports):
    return replace(offer, reports=PackedReports.pack_reports(reports))


def forge_reports(scenario, offer):
    cheater = scenario.proposers[0]
    table = scenario.create_table(cheater, NO_VERSION)
    reports = [
        scenario.sign_report(report.holder, table, cheater) for report in offer.reports.unpack_reports()
    ]
    return replace_reports(replace_snapshot(scenario, offer, NO_VERSION, has_delta=False), reports)


def replace_lane_masks(scenario, offer, lane_masks):
    digests = tuple(lane_mask.header.digest for lane_mask in lane_masks)
    return replace(offer, lane_mask_digests={scenario.session_id: digests}, lane_masks=tuple(lane_masks))


def use_foreign_lane_masks(scenario, offer, session_id, shard_index):
    network = scenario.network
    network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    lane_masks = network.get_component(network.assignment.shards[shard_index].holders[0]).lane_masks
    return replace_lane_masks(scenario, offer, lane_masks.find_selection(session_id, shard_index))


INVENTED_VERSION = Version(Rank.MANUAL, 0, 9, bytes(range(32)), True)
FORGERIES = {
    "omitted input": lambda scenario, offer: replace_snapshot(scenario, offer, NO_VERSION),
    "omitted input without deltas": lambda scenario, offer: replace_snapshot(
        scenario, offer, NO_VERSION, False
    ),
    "replaced version": lambda scenario, offer: replace_snapshot(scenario, offer, scenario.old_version),
    "invalid table index": lambda scenario, offer: replace(offer, reports=replace(offer.reports, tables=())),
    "forged reports": forge_reports,
    "too few reports": lambda scenario, offer: replace_reports(offer, offer.reports.unpack_reports()[:-1]),
    "repeated report": lambda scenario, offer: replace_reports(
        offer, offer.reports.unpack_reports()[:1] * 36
    ),
    "two lane masks": lambda scenario, offer: replace_lane_masks(scenario, offer, offer.lane_masks[:2]),
    "one lane mask thrice": lambda scenario, offer: replace_lane_masks(
        scenario, offer, offer.lane_masks[:1] * 3
    ),
    "four lane masks": lambda scenario, offer: replace_lane_masks(
        scenario, offer, (offer.lane_masks * 2)[:4]
    ),
    "uncertified lane masks": lambda scenario, offer: replace_lane_masks(
        scenario, offer, [replace(item, certificate=b"") for item in offer.lane_masks]
    ),
    "lane masks of another shard": lambda scenario, offer: use_foreign_lane_masks(
        scenario, offer, scenario.session_id, scenario.shard_index ^ 1
    ),
    "lane masks of another session": lambda scenario, offer: use_foreign_lane_masks(
        scenario, offer, scenario.network.open_session(), scenario.shard_index
    ),
}


@pytest.mark.parametrize("forgery", FORGERIES)
def test_invalid_offer_gets_no_signature(forgery):
    scenario = Scenario(9)
    offer = scenario.capture_offer()
    assert not scenario.collect_signatures([FORGERIES[forgery](scenario, offer)])
    assert scenario.network.sum_counter("protocol_violations") == len(scenario.proposers) - 1


@pytest.mark.parametrize("forgery", ["two lane masks", "one lane mask thrice", "four lane masks"])
def test_abridged_offer_with_an_invalid_selection_gets_no_signature(forgery):
    scenario = Scenario(9)
    offer = FORGERIES[forgery](scenario, scenario.capture_offer())
    assert not scenario.collect_signatures([replace(offer, lane_masks=())])
    assert scenario.network.sum_counter("protocol_violations") == len(scenario.proposers) - 1


@pytest.mark.parametrize("forgery", [None, "lane masks of another shard", "lane masks of another session"])
def test_abridged_offer_gets_signatures_only_for_the_known_lane_masks_of_its_sessions(forgery):
    scenario = Scenario(9)
    offer = scenario.capture_offer()
    offer = FORGERIES[forgery](scenario, offer) if forgery else offer
    signatures = scenario.collect_signatures([replace(offer, lane_masks=())])
    assert len(signatures) == (0 if forgery else len(scenario.proposers) - 1)


def test_offer_is_repeated_with_the_lane_masks_that_its_signers_lack():
    scenario = Scenario()
    for member in scenario.proposers[2:]:
        scenario.network.get_component(member).lane_masks._masks.clear()
    scenario.check_close()
    assert scenario.network.sum_counter("snapshot_unknown_lane_masks") > 0


def test_offer_with_an_invented_withdrawal_gets_no_signature():
    scenario = Scenario(9)
    offer = replace_snapshot(scenario, scenario.capture_offer(), INVENTED_VERSION)
    assert not scenario.collect_signatures([offer])
    assert scenario.network.sum_counter("fetched_table") == len(scenario.proposers) - 1


def test_signers_store_few_snapshots_of_one_proposer_and_throttle_its_flood():
    scenario = Scenario(9)
    offer = scenario.capture_offer()
    offers = [replace_lane_masks(scenario, offer, order) for order in permutations(offer.lane_masks)]
    signatures = scenario.collect_signatures(offers + [offer] * MAX_SESSIONS_PER_ROUND)
    assert len({frame.statement for _, frame in signatures}) == MAX_SNAPSHOTS_PER_PROPOSER < len(offers)
    assert scenario.network.sum_counter("snapshot_throttled_frames") > 0


@pytest.mark.parametrize("decided_index", range(2))
def test_holders_add_the_decided_one_of_an_equivocating_proposers_snapshots(decided_index):
    scenario = Scenario()
    network, session_id, shard_index = scenario.network, scenario.session_id, scenario.shard_index
    entries = []
    network.alter_frames([0], Register, lambda peer, frame: entries.append(frame.entry))
    correction = network.submit_input(0, session_id)
    network.simulation.run_until(lambda: bool(entries))
    offer, version = scenario.capture_offer(), entries[0].signed.version
    network.run_on_engines(
        lambda engine: engine.repair.shares.adopt_entry(shard_index, entries[0]), scenario.proposers[:1]
    )
    signatures = scenario.collect_signatures([offer, replace_snapshot(scenario, offer, version)])
    for table in (scenario.table, scenario.table.replace_rows({0: version})):
        summary, _ = summarize_snapshot(
            network.roster, shard_index, table, offer.lane_mask_digests[session_id]
        )
        statement = compute_snapshot_statement(network.roster, shard_index, {session_id: summary})
        collector = SignatureCollector(network.roster, shard_index, statement)
        for signer, frame in signatures:
            if frame.statement == statement:
                collector.add_signature(signer, frame.signature)
        network.flood_certificate(
            SnapshotCertificate(shard_index, {session_id: summary}, collector.certificate)
        )
    network.simulation.run_for(0.1)
    certificates = network.wait_for_certificates(session_id)
    certificates[shard_index] = network.list_certificates(session_id, shard_index)[decided_index]
    network.decide_manifest(session_id, certificates)
    network.check_total(
        session_id, [(scenario.requests[0], correction)[decided_index], *scenario.requests[1:]]
    )


@pytest.mark.parametrize("is_censoring", [False, True])
@pytest.mark.parametrize("cheater_count", [1, 2])
def test_one_cheating_proposer_costs_no_timeout_and_two_cost_one(cheater_count, is_censoring):
    scenario = Scenario()
    count_altered = scenario.alter_frames(
        scenario.proposers[:cheater_count],
        SnapshotOffer,
        lambda offer: replace_snapshot(scenario, offer, NO_VERSION) if is_censoring else None,
    )
    scenario.check_close()
    assert count_altered() > 0
    engines = map(scenario.network.get_engine, scenario.proposers)
    assert max(engine.counters["snapshot_proposer_timeouts"] for engine in engines) == cheater_count - 1


@pytest.mark.parametrize("version", [NO_VERSION, INVENTED_VERSION], ids=["omitted", "invented"])
def test_lying_reporters_remove_no_input(version):
    scenario = Scenario()
    network, liars = scenario.network, scenario.proposers[-2:]

    def falsify_report(frame):
        liar = frame.tagged.report.holder
        table = scenario.create_table(liar, version)
        return replace(
            frame, tagged=TaggedReport(scenario.sign_report(liar, table, liar), (table.summary.tags,))
        )

    count_altered = scenario.alter_frames(liars, SnapshotReport, falsify_report)
    prompt_holders = scenario.proposers[:-2]
    while scenario.shard.count_share_indexes(prompt_holders) >= scenario.shard.read_quorum:
        scenario.alter_frames(
            [prompt_holders.pop()], SnapshotReport, lambda frame: None if is_delayed else frame
        )
    is_delayed = True
    network.close_sessions(scenario.session_id)
    network.simulation.run_for(0.15)
    assert count_altered() > 0
    assert bool(network.list_certificates(scenario.session_id, scenario.shard_index)) == (
        version == NO_VERSION
    )
    assert bool(network.sum_counter("fetched_table")) == (version == INVENTED_VERSION)
    is_delayed = False
    scenario.check_close()


def test_other_groups_sign_if_the_first_two_send_invalid_signatures():
    scenario = Scenario(80)
    network, first_signers = scenario.network, set()
    deadline_seconds = network.simulation.now_seconds + 0.1

    def corrupt_signature(signer, frame):
        if network.simulation.now_seconds < deadline_seconds:
            first_signers.add(signer)
        return replace(frame, signature=bytes(64)) if signer in first_signers else frame

    for signer in scenario.proposers:
        scenario.alter_frames([signer], SnapshotSignature, partial(corrupt_signature, signer))
    scenario.alter_frames(scenario.proposers[1:], SnapshotOffer, lambda frame: None)
    scenario.check_close()
    assert network.sum_counter("protocol_violations") >= len(first_signers) > 0
    assert network.sum_counter("snapshot_signer_timeouts") > 0


def test_false_version_lists_are_rejected():
    scenario = Scenario(80)
    network, false_replies = scenario.network, []
    network.drop_frames([0], Register)
    network.submit_input(0, scenario.session_id)
    network.simulation.run_for(0.5)
    deadline_seconds = network.simulation.now_seconds + 0.15

    def falsify_lists(peer, frame):
        if (
            frame.items[0][0].kind is not Kind.VERSION_LIST
            or network.simulation.now_seconds > deadline_seconds
        ):
            return frame
        false_replies.append(frame)
        return FetchReply(tuple((key, data[:-8] + bytes(8)) for key, data in frame.items))

    network.alter_frames(network.members, FetchReply, falsify_lists)
    scenario.check_close()
    assert false_replies
    assert network.sum_counter("protocol_violations") > 0


def test_altered_certificate_is_rejected():
    network, session_id, _ = create_session(9)
    network.close_sessions(session_id)
    certificate = network.wait_for_certificates(session_id)[network.assignment.placements[0].home_shard_index]
    summary = certificate.snapshots[session_id]
    for changes in (
        {"shard_index": certificate.shard_index ^ 1},
        {"shard_index": certificate.shard_index - 4},
        {"snapshots": {bytes(32): summary}},
        {"snapshots": {session_id: replace(summary, input_bitmap=bytes(1))}},
        {"snapshots": {session_id: replace(summary, lane_mask_digests=())}},
        {"signatures": b""},
    ):
        with pytest.raises(ProtocolViolationError):
            verify_certificate(network.roster, replace(certificate, **changes))
