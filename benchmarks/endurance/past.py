"""Writes the store of a member that has finished many protected sessions, with valid certificates.

The statistics run for one cycle of periods, in which costs and volumes drift and 1% of the lanes are replaced
per period. All topics repeat that cycle. It is as long as a series of the archive, so that saves nothing.
"""

import asyncio
import dataclasses
import json
import random
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.node.archive.archiver import Archiver
from peermean.node.node import SOFTWARE_VERSION
from peermean.node.runtime.host import NodeHost
from peermean.node.runtime.scheduler import Scheduler
from peermean.owner.result_figures import STORED_PERIOD_COUNT, FigureCache
from peermean.protocol.chain.chain import NumberedDecision
from peermean.protocol.chain.checkpoint import Checkpoint, SequenceRange
from peermean.protocol.chain.values import Agenda, SlotValue
from peermean.protocol.consensus.decision import Decision, compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.core.frames import Close, encode
from peermean.protocol.core.quorum import QuorumCertificate, encode_bitmap
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_consensus_id
from peermean.protocol.instance.certificate import ResultCertificate, compute_result_statement
from peermean.protocol.instance.results import SessionOpening, SessionProgress
from peermean.protocol.sessions.announcement import sign_announcement, sign_close
from peermean.protocol.sessions.history import HistoryRecord, HistoryStore
from peermean.protocol.sessions.migration import LOCKS_MIGRATED_KEY
from peermean.protocol.sessions.outcome import Outcome, describe_outcome
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.spec import SessionSpec, decode_encoded_spec, decode_spec, encode_spec
from peermean.statistics.submission import Submission
from peermean.statistics.versions import FORMAT_VERSION
from peermean.storage.archive_file import SERIES_LENGTH
from peermean.storage.compression import Codec
from peermean.storage.migrations import open_database
from peermean.storage.store import Store
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic

TOPIC_COUNT = 40
CODEC_RESULT_COUNT = 3000
ABSENT_SHARE = 0.05
REPLACED_LANE_SHARE = 0.01


class Period(NamedTuple):
    spec: SessionSpec
    opening: SessionOpening
    previous_history: bytes
    history: bytes
    submission: bytes


def run_cycle(roster, lane_count, submitted_lane_count, period_count):
    member_count, generator = roster.member_count, random.Random(1)
    market = generate_market(member_count, lane_count, 1)
    member = max(range(member_count), key=lambda item: market.get_submission(item).present.sum())
    is_served = market.get_submission(member).present
    is_served &= is_served.cumsum() <= submitted_lane_count
    topic, names, periods = Topic(member_count), list(market.lane_names), []
    for index in range(period_count):
        market = market.advance_period()
        for lane in generator.sample(range(lane_count), int(REPLACED_LANE_SHARE * lane_count)):
            names[lane] = f"{generator.choice(market.lane_names)}-{index}{lane}"
        document = market.get_spec_document("", "", mode="protected")
        document["lanes"] = [
            lane | {"lane": name} for lane, name in zip(document["lanes"], names, strict=True)
        ]
        spec = decode_encoded_spec(encode_spec(decode_spec(json.dumps(document))))
        absent = sorted(generator.sample(range(member_count), int(ABSENT_SHARE * member_count)))
        submissions = [
            None if item in absent else market.get_submission(item) for item in range(member_count)
        ]
        previous_history, session = topic.history, topic.run_session(spec, submissions)
        opening = SessionOpening(
            generator.randbytes(32),
            encode_bitmap(np.array([item is not None for item in submissions])),
            tuple((member, "no input") for member in absent),
            session.totals.encode_total(session.plan.layout.position_groups),
            *(np.packbits(session.totals.opened_groups).tobytes(), b"", 0),
        )
        submission = market.get_submission(member)
        volumes = 1 + np.random.default_rng(index).poisson(submission.volumes)
        submission = dataclasses.replace(submission, present=is_served, volumes=volumes)
        periods.append(
            Period(
                spec,
                opening,
                previous_history,
                topic.history,
                submission.to_bytes(),
            )
        )
    return periods


class PastWriter:
    def __init__(self, plan, store):
        roster = self._roster = plan.roster
        self._store = store
        self._identities = [plan.get_identity(index) for index in range(plan.node_count)]
        host = self._host = NodeHost(roster, store, Scheduler(lambda: None, store), send_frame=None)
        self._registry = Registry(roster, host)
        self._histories = HistoryStore(host, roster.version)
        self._outcomes = OutcomeStore(roster, host, self._registry, self._histories)
        self._figures = FigureCache(None, store, SOFTWARE_VERSION)
        self._submissions = SubmissionStore(host, roster)
        host.write(LOCKS_MIGRATED_KEY, b"1")

    def write_slot(self, number, period, stores_figures):
        """Write one session of each topic."""
        roster, consensus_id = self._roster, compute_consensus_id(self._roster, number)
        period_name = str(np.datetime64("2020-01-01") + number)
        sessions = [
            self._announce_session(replace(period.spec, topic=f"topic-{index}", period=period_name), period)
            for index in range(TOPIC_COUNT)
        ]
        digests = tuple(progress.compute_digest() for *_, progress in sessions)
        quorum = self._sign_statement(compute_result_statement(roster, consensus_id, digests))
        certificate = ResultCertificate(consensus_id, digests, quorum)
        for record, announcement, progress in sessions:
            verified = describe_outcome(
                roster, Outcome(roster.roster_id, announcement, progress, certificate)
            )
            record.signed_close = sign_close(self._identities[0], Close(record.session_id))
            record.has_input, record.is_closed, record.is_counted, record.slot_number = (
                True,
                True,
                True,
                number,
            )
            self._registry.finish_session(record, refusal=None)
            self._outcomes.add_outcome(record, verified)
            if stores_figures:
                verified.compute_summary(roster, listener=self._figures.create_writer)
            self._histories.add_history(
                record.topic, HistoryRecord(verified.find_history_rank(roster), period.history)
            )

    def write_decision(self, number):
        """End the chain with an empty slot whose checkpoint has consumed every session."""
        roster, checkpoint = self._roster, Checkpoint((SequenceRange(0, 0, number * TOPIC_COUNT),))
        value = encode(
            SlotValue(
                coordinator=0,
                agenda=Agenda(),
                openings=(),
                refusals=(),
                checkpoint=checkpoint,
                admissions=(),
                consents=(),
            )
        )
        consensus_id, digest = compute_consensus_id(roster, number), compute_value_digest(value)
        quorum = self._sign_statement(
            compute_vote_statement(consensus_id, MANIFEST_ROLE, 0, Phase.COMMIT, digest)
        )
        self._host.write(
            f"decision/{number:020d}", encode(NumberedDecision(number, Decision(value, 0, quorum)))
        )

    def _announce_session(self, spec, period):
        sequence, history_id = (
            self._registry.announcement_counts.get(0, 0),
            self._histories.get_latest_id(spec.topic),
        )
        announcement = sign_announcement(self._roster, self._identities[0], sequence, encode_spec(spec))
        record = self._registry.add_announcement(announcement, spec, history_id)
        # The keys of an accepted upload, without its checks, which would refuse the repeated costs.
        self._store.write(f"node/checked-files/{record.session_id[:16].hex()}", record.session_id[16:])
        self._store.write(f"node/approved-terms/{spec.topic:32}/{record.session_id[:16].hex()}", b"1")
        self._host.write(f"submission/{record.session_id.hex()}", period.submission)
        # Equal summaries would compress in the repeat filters, so each topic has the costs on other lanes.
        submission = Submission.from_bytes(period.submission)
        submission.costs[submission.present] = np.roll(
            submission.costs[submission.present], sequence % TOPIC_COUNT
        )
        summary = summarize_submission(spec, submission)
        self._submissions.locks.write_lock(record, summary, allow_repeat=False)
        history = history_id * bool(period.previous_history), period.previous_history, sequence // TOPIC_COUNT
        return (
            record,
            announcement,
            SessionProgress(record.session_id, *history, period.opening, None, FORMAT_VERSION),
        )

    def _sign_statement(self, digest):
        signature = aggregate_signatures(identity.sign_vote(digest) for identity in self._identities)
        return QuorumCertificate(encode_bitmap(np.ones(len(self._identities), bool)), signature)


def write_past(plan, directory: Path, session_count, lane_count, submitted_lane_count):
    """Return the last period."""
    slot_count = session_count // TOPIC_COUNT
    periods = run_cycle(plan.roster, lane_count, submitted_lane_count, min(slot_count, SERIES_LENGTH))

    async def write_slots():
        store = Store(open_database(directory), on_corruption=print)
        writer, archiver = PastWriter(plan, store), Archiver(store)
        for number in range(slot_count):
            writer.write_slot(
                number, periods[number % len(periods)], number >= slot_count - STORED_PERIOD_COUNT
            )
            store.call_when_durable((is_durable := asyncio.Event()).set)
            await is_durable.wait()
            await archiver.archive_sessions([plan.roster])
        writer.write_decision(slot_count)
        await store.close()

    # The topics have equal values, so one codec for all commits saves time.
    with mock.patch("peermean.storage.archive.Codec", return_value=Codec(CODEC_RESULT_COUNT)):
        asyncio.run(write_slots())
    return periods[(slot_count - 1) % len(periods)]


def archive_all_sessions(plan, directory: Path):
    async def run_archiver():
        store = Store(open_database(directory), on_corruption=print)
        await Archiver(store).archive_sessions([plan.roster], retained_count=0)
        await store.close()

    asyncio.run(run_archiver())
