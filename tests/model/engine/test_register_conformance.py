"""`protocol.register` follows `register_model`, so a change to either one is noticed."""

import itertools
import random
from collections import Counter

import pytest

from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import NO_VERSION
from tests.model.engine import register_model
from tests.model.engine.lockstep_run import CHEATER_INDEX, LockstepRun, create_small_shard, read_register
from tests.model.engine.register_model import HolderRules, Phase, Register
from tests.protocol.register.support import FIRST, Disk, create_entry


def apply_operation(node, operation, entry):
    """Return whether `node` answers `Receipt` or `Registered`."""
    if operation in ("Receipt", "Registered"):
        return node.handle_request(entry.signed if operation == "Receipt" else entry).is_accepted
    if operation == "repair":
        node.adopt_entry(entry)
    else:
        node.freeze_sessions([FIRST])
    return False


def predict_operation(register, operation, version):
    rules = HolderRules()
    if operation == "Receipt":
        return rules.handle_share(register, version)
    if operation == "Registered":  # A production holder also adopts an entry that it refuses.
        return rules.handle_register(rules.handle_repair(register, version), version)
    if operation == "repair":
        return rules.handle_repair(register, version), False
    return register._replace(is_frozen=True), False


@pytest.mark.parametrize("withdrawal_flags", list(itertools.product((False, True), repeat=3)))
def test_holder_equals_the_model_on_every_reachable_disk(withdrawal_flags):
    entries = {
        (number,): create_entry(number, is_withdrawal=flag) for number, flag in enumerate(withdrawal_flags, 1)
    }
    model_versions = {entry.signed.version: version for version, entry in entries.items()}
    model_versions[NO_VERSION] = register_model.NO_VERSION
    _, (node, *_) = create_small_shard()
    registers = {frozenset(node.disk.items()): Register()}
    stack = list(registers)
    while stack:
        disk = stack.pop()
        for operation, version in itertools.product(("Receipt", "Registered", "repair", "freeze"), entries):
            node.disk = Disk(disk)
            node.restart_process()
            expected_register, expected_answer = predict_operation(registers[disk], operation, version)
            assert apply_operation(node, operation, entries[version]) == expected_answer
            assert read_register(node, model_versions) == expected_register
            node.restart_process()
            assert read_register(node, model_versions) == expected_register
            next_disk = frozenset(node.disk.items())
            if next_disk not in registers:
                registers[next_disk] = expected_register
                stack.append(next_disk)
    assert len(set(registers.values())) == 20, "every entry <= promise among 4 values, open and frozen"


def iterate_frozen_runs(step_limit):
    generator = random.Random(0)
    for _ in range(500):
        run = LockstepRun(generator)
        for _ in range(generator.randrange(step_limit)):
            run.run_random_step()
        run.freeze_holders()
        yield run


def test_writers_and_snapshots_equal_the_model_on_random_paths():
    phase_counts = Counter()
    for run in iterate_frozen_runs(step_limit=50):
        assert run.list_countable_calls() == run.model.list_countable_calls(run.state)
        assert run.model.find_violation(run.state) is None
        phase_counts.update(attempt.phase for attempt in run.state.attempts)
    assert all(phase_counts[phase] > 50 for phase in Phase)


def test_refusals_give_a_retry_only_to_a_live_call_and_closed_only_if_it_cannot_count():
    result_counts = Counter()
    for run in iterate_frozen_runs(step_limit=25):
        for call_index, (writer, attempt) in enumerate(run.writes.values()):
            writer.send_request(
                attempt.entry if attempt.can_count else attempt.signed, run.nodes[:CHEATER_INDEX]
            )
            result = writer.results.get(FIRST)
            result_counts[result] += 1
            if run.state.calls[call_index].is_live:
                assert result is not None or attempt.is_promised
            else:
                assert result is not WriteResult.RETRY
            if result is WriteResult.CLOSED:
                assert call_index not in run.model.list_countable_calls(run.state)
    assert all(
        result_counts[result] > 10
        for result in (WriteResult.RETRY, WriteResult.CLOSED, WriteResult.UNDECIDED)
    )
