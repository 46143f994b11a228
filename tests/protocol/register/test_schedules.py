"""Seeded schedules with lost, late and repeated messages, crashes, restores, copies and a cheating holder."""

import random
from collections import Counter

import pytest

from peermean.errors import ConflictError
from peermean.protocol.register.attempts import Stage, WriteResult
from peermean.protocol.register.replies import Phase, Reply, Verdict
from peermean.protocol.register.session_registers import TableState
from peermean.protocol.register.versions import NO_VERSION, Entry, Rank
from tests.protocol.register.support import (
    FIRST,
    MEMBER,
    SECOND,
    Disk,
    WriterNode,
    close_session,
    create_shard,
)

SESSIONS = (FIRST, SECOND)
HOLDERS = (0, 1, 2, 3, 4, 5, 5)
"""Holder 0 cheats. As in production, two read quorums of 4 can lack a common honest index."""
SEED_COUNT = 300


class Schedule:
    def __init__(self, seed, marks, write_quorum=5):
        self.generator, self.marks = random.Random(seed), marks
        self.shard, self.holders = create_shard(HOLDERS, read_quorum=4, write_quorum=write_quorum)
        self.writers = [WriterNode(self.shard), WriterNode(self.shard)]
        self.writer_backups, self.holder_backups = [{}], [dict(self.holders[1].disk)]
        self.messages = []
        self.entries = {session_id: [] for session_id in SESSIONS}
        self.earlier_entries = {}
        """Per attempt: the entries that were certified when it began."""
        self.committed = dict.fromkeys(SESSIONS, NO_VERSION)

    def run_steps(self):
        weights = {
            self.deliver_message: 150,
            self.begin_write: 6,
            self.resend_requests: 3,
            self.detach_call: 1,
            self.restart_writer: 1,
            self.restore_writer: 1,
            self.restart_holder: 4,
            self.restore_holder: 0.2,
            self.freeze_holder: 0.7,
        }
        for step in self.generator.choices(list(weights), weights.values(), k=self.generator.randrange(600)):
            step()
        for session_id in SESSIONS:
            self.check_snapshot(session_id)

    def broadcast_request(self, writer, request):
        self.messages += [(writer, holder, request) for holder in self.holders]

    def begin_write(self):
        generator, writer = self.generator, self.generator.choice(self.writers)
        session_ids = generator.choice([(FIRST,), (SECOND,), SESSIONS])
        rank = generator.choice([*Rank, Rank.MANUAL])
        try:
            attempt = writer.begin_write(session_ids, rank, generator.random() < 0.4, generator.random())
        except ConflictError:
            self.marks["conflict"] += 1
            return
        self.earlier_entries[attempt.signed] = {key: list(entries) for key, entries in self.entries.items()}
        self.broadcast_request(writer, attempt.signed)

    def deliver_message(self):
        if not self.messages:
            self.begin_write()
            return
        index = self.generator.randrange(len(self.messages))
        writer, holder, message = self.messages[index]
        if self.generator.random() < 0.9:
            del self.messages[index]
        if self.generator.random() < 0.05:
            return
        if not isinstance(message, Reply):
            reply = holder.handle_request(message) if holder.index else self.forge_reply(message)
            self.messages.append((writer, holder, reply))
            return
        effects = writer.core.handle_reply(holder.index, message)
        writer.apply_effects(effects)
        for attempt, session_id, result in effects.results:
            self.marks[result] += 1
            if result is WriteResult.COMMITTED:
                self.check_commit(attempt.signed, session_id)
        attempt = writer.core.find_attempt(message.version_digest)
        if attempt and attempt.is_promised:
            writer.certify_attempt(attempt)
            for session_id in attempt.session_ids:
                self.entries[session_id].append(attempt.entry)
            self.writer_backups.append(dict(writer.disk))
            self.broadcast_request(writer, attempt.entry)

    def forge_reply(self, request):
        phase, signed = (
            (Phase.REGISTER, request.signed) if isinstance(request, Entry) else (Phase.PREPARE, request)
        )
        verdict = Verdict.ACCEPTED if self.generator.random() < 0.8 else self.generator.choice(list(Verdict))
        return Reply(phase, signed.version.digest, (verdict,) * len(signed.session_ids))

    def resend_requests(self):
        writer = self.generator.choice(self.writers)
        for attempt in writer.core.attempts:
            request = attempt.entry if attempt.stage is Stage.REGISTERING else attempt.signed
            self.messages += [
                (writer, self.holders[index], request) for index in attempt.list_unanswered_holders()
            ]

    def detach_call(self):
        writer = self.generator.choice(self.writers)
        if writer.core.attempts:
            writer.core.detach_call(self.generator.choice(writer.core.attempts))

    def restart_writer(self):
        writer = self.generator.choice(self.writers)
        expected = list(map(writer.core.get_input, SESSIONS))
        writer.restart_process()
        assert list(map(writer.core.get_input, SESSIONS)) == expected

    def restore_writer(self):
        writer = self.generator.choice(self.writers)
        writer.disk = Disk(self.generator.choice(self.writer_backups))
        writer.restart_process()
        self.marks["restored pending entry"] += len(writer.core.attempts)

    def restart_holder(self):
        holder = self.generator.choice(self.holders)
        expected = describe_holder(holder)
        holder.restart_process()
        assert describe_holder(holder) == expected
        self.holder_backups.append(dict(self.holders[1].disk))

    def restore_holder(self):
        holder = self.holders[1]
        holder.disk = Disk(self.generator.choice(self.holder_backups))
        holder.restart_process()
        holder.disk.apply_writes(holder.core.abstain_from_sessions(SESSIONS))
        self.marks["restored holder"] += 1

    def freeze_holder(self):
        self.generator.choice(self.holders[1:]).freeze_sessions([self.generator.choice(SESSIONS)])

    def check_commit(self, signed, session_id):
        for entry in self.earlier_entries[signed][session_id]:
            assert entry.signed.version < signed.version, "an earlier entry can replace a committed write"
        self.committed[session_id] = max(self.committed[session_id], signed.version)

    def check_snapshot(self, session_id):
        """Merge the quorum with the lowest versions, and then let the remaining messages arrive."""
        if self.entries[session_id] and self.generator.random() < 0.3:
            self.holders[0].adopt_entry(self.generator.choice(self.entries[session_id]))
        reporters = []
        for holder in sorted(self.holders, key=lambda holder: holder.get_registered(session_id)):
            is_needed = (
                self.shard.count_share_indexes(node.index for node in reporters) < self.shard.read_quorum
            )
            if is_needed and holder.core.get_registers(session_id).state is not TableState.ABSTAINING:
                reporters.append(holder)
        version = close_session(self.shard, reporters, self.generator.choice(self.holders), session_id)
        while self.messages:
            self.deliver_message()
        assert version >= self.committed[session_id], "the snapshot lacks a committed write"
        assert version in [NO_VERSION, *(entry.signed.version for entry in self.entries[session_id])]
        self.marks["pending entry counted"] += version > self.committed[session_id]


def describe_holder(holder):
    return [
        (registers.state, registers.retained, registers.get_promised(MEMBER), registers.get_table().data)
        for registers in map(holder.core.get_registers, SESSIONS)
    ]


def test_latest_committed_write_counts_and_the_outcome_deletes_every_record():
    marks = Counter()
    for seed in range(SEED_COUNT):
        schedule = Schedule(seed, marks)
        schedule.run_steps()
        for session_id in SESSIONS:
            for holder in schedule.holders:
                holder.disk.apply_writes(holder.core.finish_session(session_id))
            for writer in schedule.writers:
                writer.apply_effects(writer.core.finish_session(session_id))
        assert not any(node.disk for node in schedule.holders + schedule.writers), f"seed {seed}"
    expected = set(WriteResult) - {WriteResult.OVER_BUDGET, WriteResult.UNAVAILABLE, WriteResult.FRAUDULENT}
    expected |= {"conflict", "restored pending entry", "restored holder", "pending entry counted"}
    assert expected <= set(+marks)


def test_schedules_find_a_write_quorum_that_is_too_small():
    def run_schedules():
        for seed in range(SEED_COUNT):
            Schedule(seed, Counter(), write_quorum=4).run_steps()

    with pytest.raises(AssertionError, match="a committed write"):
        run_schedules()


def test_live_call_commits_once_the_faults_stop():
    for seed in range(50):
        schedule = Schedule(seed, Counter())
        for _ in range(20):
            for step in (schedule.begin_write, *[schedule.deliver_message] * 15, schedule.restore_writer):
                step()
        writer, honest = schedule.writers[0], schedule.holders[1:]
        for nonce in range(len(honest) + 1):  # Each retry passes the promise of at least one more holder.
            attempt = writer.run_write(honest, honest, nonce=nonce)
        assert writer.results[FIRST] is WriteResult.COMMITTED
        assert close_session(schedule.shard, schedule.holders[:4], honest[-1]) == attempt.signed.version
