"""Runs `register_model` and the production register side by side, and compares them after each step."""

import itertools

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.records import LocalUsageError
from peermean.protocol.register.replies import Phase as ReplyPhase
from peermean.protocol.register.replies import Reply, Verdict
from peermean.protocol.register.resolver import TableResolver
from peermean.protocol.register.session_registers import TableState
from peermean.protocol.register.snapshots import SessionProposal, SnapshotProposal, verify_proposal
from peermean.protocol.register.versions import NO_VERSION, Entry, Rank
from tests.model.engine import register_model
from tests.model.engine.instances import (
    AUTOMATIC,
    NEW_KEY,
    NEW_KEY_AUTOMATIC,
    SHARD_OF_5,
    SUBMISSION,
    WITHDRAWAL,
)
from tests.model.engine.register_model import MAX_COUNTER, Phase, Register, RegisterModel
from tests.model.engine.state_search import replace_item
from tests.protocol.register.support import FIRST, HolderNode, WriterNode, create_shard

CALL_COUNT = 3
CHEATER_INDEX = SHARD_OF_5.honest_count
STEP_WEIGHTS = {
    "call": 3,
    "Receipt": 6,
    "certified": 30,
    "Registered": 6,
    "committed": 30,
    "repair": 1,
    "timeout or crash": 2,
    "freeze and report": 0.3,
}


def create_small_shard():
    return create_shard(
        range(SHARD_OF_5.index_count),
        session_ids=(FIRST,),
        read_quorum=SHARD_OF_5.report_quorum,
        write_quorum=SHARD_OF_5.write_quorum,
    )


def read_register(node, model_versions):
    """Return the model's view of `node`. `model_versions` maps production versions to the model's."""
    registers = node.core.get_registers(FIRST)
    promise = registers.get_promised(node.shard.members[0])
    return Register(
        model_versions[promise], model_versions[node.get_registered()], registers.state is TableState.FROZEN
    )


class LockstepRun:
    """A random path of the model, applied to production writers and holders.

    Each call runs on its own copy of the member. The cheater accepts everything, and reports an empty table.
    """

    def __init__(self, generator):
        self.generator = generator
        self.requests = generator.choices(
            [SUBMISSION, WITHDRAWAL, AUTOMATIC, NEW_KEY, NEW_KEY_AUTOMATIC], k=CALL_COUNT
        )
        self.model = RegisterModel(SHARD_OF_5, self.requests, CALL_COUNT, has_freeze=True, has_copies=True)
        (self.state,) = self.model.list_initial_states()
        self.shard, self.nodes = create_small_shard()
        self.writes = {}
        self.model_versions = {NO_VERSION: register_model.NO_VERSION}

    def run_random_step(self):
        steps = [(None, transition) for transition in self.model.iterate_writer_steps(self.state)]
        for index, holder in enumerate(self.state.holders):
            transitions = self.model.iterate_holder_steps(self.state, holder, ())
            steps += [(index, transition) for transition in transitions if transition.state != holder]
        if steps:
            weights = [STEP_WEIGHTS[transition.label[0]] for _, transition in steps]
            self._apply_step(*self.generator.choices(steps, weights)[0])

    def freeze_holders(self):
        for index, holder in enumerate(self.state.holders):
            *_, freeze = self.model.iterate_holder_steps(self.state, holder, ())
            self._apply_step(index, freeze)

    def list_countable_calls(self):
        """Return the calls, or None for no entry, that a signer accepts with some set of reports."""
        signer = HolderNode(self.shard, 0, (FIRST,))
        attempts = {None: None} | {index: attempt for index, (_, attempt) in enumerate(self.writes.values())}
        report_counts = (SHARD_OF_5.report_quorum - 1, SHARD_OF_5.report_quorum)
        reporter_sets = [
            nodes for count in report_counts for nodes in itertools.combinations(self.nodes, count)
        ]
        return [
            index
            for index, attempt in attempts.items()
            if any(is_snapshot_accepted(signer, nodes, attempt) for nodes in reporter_sets)
        ]

    def _apply_step(self, holder_index, transition):
        operation, version = transition.label[0], transition.label[-1]
        if holder_index is None:
            self.state = transition.state
            self._apply_writer_step(*transition.label)
        else:
            self.state = self.state._replace(
                holders=replace_item(self.state.holders, holder_index, transition.state)
            )
            self._apply_holder_step(self.nodes[holder_index], operation, version)
            assert read_register(self.nodes[holder_index], self.model_versions) == transition.state.register
        self._compare_writers()

    def _apply_holder_step(self, node, operation, version):
        if operation == "freeze and report":
            node.freeze_sessions([FIRST])
            return
        writer, attempt = self.writes[version]
        if operation == "repair":
            node.adopt_entry(attempt.entry)
        else:
            writer.send_request(attempt.signed if operation == "Receipt" else attempt.entry, [node, node])

    def _apply_writer_step(self, operation, *arguments):
        if operation == "call":
            self._begin_call(*arguments)
        elif operation == "timeout or crash":
            writer, attempt = list(self.writes.values())[arguments[0]]
            writer.core.detach_call(attempt)
        elif operation == "certified":
            writer, attempt = self.writes[arguments[0]]
            writer.certify_attempt(attempt)
            send_false_answer(writer, attempt, ReplyPhase.REGISTER)

    def _begin_call(self, call_index, version):
        request = self.requests[call_index]
        writer = WriterNode(self.shard, key_generation=request.key_generation)
        rank = Rank.MANUAL if request.is_manual else Rank.STANDING
        for _ in range(version[-1] * 2**CALL_COUNT // MAX_COUNTER):  # Each unsent attempt uses one number.
            attempt = writer.begin_write(rank=rank, is_withdrawal=request.is_withdrawal, nonce=call_index)
        writer.results.clear()
        self.writes[version] = writer, attempt
        self.model_versions[attempt.signed.version] = version
        send_false_answer(writer, attempt, ReplyPhase.PREPARE)

    def _compare_writers(self):
        labels = {transition.label for transition in self.model.iterate_writer_steps(self.state)}
        for _, version, phase, _ in self.state.attempts:
            writer, attempt = self.writes[version]
            assert attempt.is_promised == (("certified", version) in labels)
            if not attempt.is_promised:
                with pytest.raises(LocalUsageError):
                    writer.certify_attempt(attempt)
            is_committed = phase is Phase.COMMITTED or ("committed", version) in labels
            assert (writer.results.get(FIRST) is WriteResult.COMMITTED) == is_committed


def send_false_answer(writer, attempt, phase):
    reply = Reply(phase, attempt.signed.version.digest, (Verdict.ACCEPTED,))
    writer.apply_effects(writer.core.handle_reply(CHEATER_INDEX, reply))


def is_snapshot_accepted(signer, reporters, attempt):
    """Propose the version of `attempt`, or an empty row, with the best evidence that a cheater has."""
    resolver = TableResolver(signer.shard, signer.core, FIRST)
    snapshot = resolver.base.replace_rows({0: attempt.signed.version} if attempt else {})
    deltas = tuple(node.core.get_registers(FIRST).get_table().compute_delta(snapshot) for node in reporters)
    reports = tuple(node.freeze_sessions([FIRST]).report for node in reporters)
    proposal = SnapshotProposal({FIRST: SessionProposal(snapshot.summary, deltas)}, reports)
    resolver.add_buckets(
        snapshot.digest, snapshot.find_different_buckets(resolver.base.compute_bucket_digests())
    )
    try:
        if attempt:
            resolver.add_entry(
                attempt.entry if attempt.can_count else Entry(attempt.signed, attempt.signed.signature)
            )
        return verify_proposal(signer.shard, proposal, {FIRST: resolver}) is not None
    except ProtocolViolationError:
        return False
