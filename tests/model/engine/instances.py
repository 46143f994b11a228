"""The checked instances, and the violation that each must have. journal/model-check.md explains them.

`python -m tests.model.engine.instances [--large] [PATTERN]` prints state counts and counterexamples.
"""

import argparse
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from tests.model.engine.batch_model import BatchModel, BatchRule
from tests.model.engine.close_model import FALSE_SUM, HALF_COUNTED, TWO_OPENINGS, CloseModel, CloseRule
from tests.model.engine.handover_model import HandoverModel, HandoverRule
from tests.model.engine.linked_model import LinkedModel, LinkRule
from tests.model.engine.lost_share_model import FALSE_SHARE, BlindedShareModel, LostShareModel, LostShareRule
from tests.model.engine.migration_model import MigrationModel, MigrationRule
from tests.model.engine.period_model import COUNTED_TWICE, STALE_ROSTER, PeriodModel, PeriodRule
from tests.model.engine.register_model import (
    FALSE_CLOSED,
    FALSE_SUPERSEDED,
    LOST_REQUEST,
    RegisterModel,
    RegisterRule,
    Request,
)
from tests.model.engine.repair_model import RepairModel, RepairRule
from tests.model.engine.state_search import NO_PROGRESS, CheckResult, Model, Quorums, check_model
from tests.model.engine.storage_model import StorageModel, StorageRule
from tests.model.engine.successor_model import SuccessorModel, SuccessorRule
from tests.model.search import search_model

OPENED_TWICE = "a session or period is opened twice"

SHARD_OF_3 = Quorums.create_tight(index_count=3, cheater_count=1, threshold=1)
SHARD_OF_4 = Quorums.create_tight(index_count=4, cheater_count=1, threshold=2)
SHARD_OF_5 = Quorums.create_tight(index_count=5, cheater_count=1, threshold=2)
SHARD_OF_8 = Quorums.create_tight(index_count=8, cheater_count=2, threshold=3)
SHARD_OF_64 = Quorums.create_tight(index_count=64, cheater_count=16, threshold=20)

SUBMISSION, WITHDRAWAL, AUTOMATIC = Request(), Request(is_withdrawal=True), Request(is_manual=False)
STOLEN_KEY, NEW_KEY = Request(exhausts_counter=True), Request(key_generation=1)
NEW_KEY_AUTOMATIC = Request(is_manual=False, key_generation=1)
ONE_CALL, TWO_CALLS = (SUBMISSION,), (WITHDRAWAL, SUBMISSION)
THREE_CALLS = (WITHDRAWAL, SUBMISSION, WITHDRAWAL)


def check_votes(model, member_count=4, quorum=3):
    """Search over certificates, with one cheater. Progress here means that some run reaches the goal."""
    result = search_model(model, member_count, quorum)
    if result.counterexample:
        return CheckResult(
            OPENED_TWICE, tuple(("vote", vote) for vote in result.counterexample), result.state_count
        )
    has_goal = any(map(model.is_goal, result.certificate_sets))
    return CheckResult(None if has_goal else NO_PROGRESS, (), result.state_count)


class Instance(NamedTuple):
    model: Model
    expected_violation: str | None = None
    run_search: Callable = check_model


def remove_cheaters(quorums):
    return quorums._replace(cheater_count=0)


SAFE_INSTANCES = {
    "register: 5 indexes, 2 calls, freeze": Instance(
        RegisterModel(SHARD_OF_5, TWO_CALLS, 2, has_freeze=True)
    ),
    "register: 5 indexes, 2 calls, copies": Instance(
        RegisterModel(SHARD_OF_5, TWO_CALLS, 2, has_copies=True)
    ),
    "register: 4 indexes, 2 calls, retry": Instance(RegisterModel(SHARD_OF_4, TWO_CALLS, 3)),
    "register: 4 indexes, 3 calls": Instance(RegisterModel(SHARD_OF_4, THREE_CALLS, 3)),
    "register: 5 indexes, automatic writers": Instance(
        RegisterModel(SHARD_OF_5, (AUTOMATIC, WITHDRAWAL, NEW_KEY_AUTOMATIC), 3)
    ),
    "register: 5 indexes, stolen key": Instance(
        RegisterModel(SHARD_OF_5, (STOLEN_KEY, NEW_KEY), 3, has_copies=True)
    ),
    "storage: 3 indexes, 1 call": Instance(StorageModel(SHARD_OF_3, ONE_CALL)),
    "storage: 3 indexes, 1 call, every answer witnessed": Instance(
        StorageModel(SHARD_OF_3, ONE_CALL, rollback_limit=2, witnesses_every_answer=True)
    ),
    "batch: 5 indexes, 2 sessions": Instance(BatchModel(SHARD_OF_5, 2)),
    "close: 4 indexes": Instance(CloseModel(SHARD_OF_4)),
    "repair: 16 cheaters, 12 failures": Instance(RepairModel(SHARD_OF_64, 12, has_cheating_dealer=False)),
    "repair: 28 failures": Instance(RepairModel(remove_cheaters(SHARD_OF_64), 28, has_cheating_dealer=False)),
    "repair: cheating dealer, 16 cheaters": Instance(RepairModel(SHARD_OF_64, 0, has_cheating_dealer=True)),
    "repair: cheating dealer, 16 failures": Instance(
        RepairModel(remove_cheaters(SHARD_OF_64), 16, has_cheating_dealer=True)
    ),
    "lost shares: 16 cheaters": Instance(LostShareModel(SHARD_OF_64, 36)),
    "lost shares: no cheater": Instance(LostShareModel(remove_cheaters(SHARD_OF_64), 36)),
    "lost shares: cheating dealer and helper": Instance(BlindedShareModel()),
    "period: 3 sessions, 2 amendments": Instance(PeriodModel(3, 2)),
    "linked: 4 sessions in 3 chains": Instance(LinkedModel((0, 0, 1, 2))),
    "linked: 4 sessions in 2 chains": Instance(LinkedModel((0, 0, 1, 1))),
    "handover: 4 members, 3 slots": Instance(HandoverModel(3), run_search=check_votes),
    "successor: 4 members, 4 slots": Instance(SuccessorModel(4), run_search=check_votes),
    "migration": Instance(MigrationModel()),
}

LARGE_INSTANCES = {
    "register: 8 indexes, 2 calls, copies": Instance(
        RegisterModel(SHARD_OF_8, TWO_CALLS, 2, has_copies=True)
    ),
    "register: 5 indexes, 2 calls, copies, freeze": Instance(
        RegisterModel(SHARD_OF_5, TWO_CALLS, 2, has_freeze=True, has_copies=True)
    ),
    "register: 5 indexes, 2 calls, copies, retry": Instance(
        RegisterModel(SHARD_OF_5, TWO_CALLS, 3, has_copies=True)
    ),
    "register: 4 indexes, 2 calls, freeze, retry": Instance(
        RegisterModel(SHARD_OF_4, TWO_CALLS, 3, has_freeze=True)
    ),
    "register: 5 indexes, 3 calls": Instance(RegisterModel(SHARD_OF_5, THREE_CALLS, 3)),
    "register: 4 indexes, 3 calls, copies": Instance(
        RegisterModel(SHARD_OF_4, THREE_CALLS, 3, has_copies=True)
    ),
    "storage: 4 indexes, 1 call": Instance(StorageModel(SHARD_OF_4, ONE_CALL)),
    "storage: 3 indexes, 1 call, a rollback instead of the cheater": Instance(
        StorageModel(remove_cheaters(SHARD_OF_3), ONE_CALL, rollback_limit=1)
    ),
    "storage: 3 indexes, 2 calls": Instance(StorageModel(SHARD_OF_3, TWO_CALLS)),
    "batch: 5 indexes, 3 sessions": Instance(BatchModel(SHARD_OF_5, 3)),
    "close: 5 indexes": Instance(CloseModel(SHARD_OF_5)),
    "handover: 5 members, 4 slots": Instance(
        HandoverModel(4), run_search=partial(check_votes, member_count=5, quorum=4)
    ),
    "successor: 5 members, 5 slots": Instance(
        SuccessorModel(5), run_search=partial(check_votes, member_count=5, quorum=4)
    ),
}

EXCEEDED_BOUNDS = {
    "one receipt fewer": Instance(
        RegisterModel(SHARD_OF_5._replace(receipt_quorum=2), TWO_CALLS, 2), LOST_REQUEST
    ),
    "one Registered fewer": Instance(
        RegisterModel(SHARD_OF_5._replace(write_quorum=3), ONE_CALL, 1, has_freeze=True), LOST_REQUEST
    ),
    "one report fewer": Instance(CloseModel(SHARD_OF_4._replace(report_quorum=2)), LOST_REQUEST),
    "one opened share fewer": Instance(CloseModel(SHARD_OF_4._replace(opening_quorum=2)), FALSE_SUM),
    "one cheater more": Instance(
        RegisterModel(SHARD_OF_5._replace(cheater_count=2), ONE_CALL, 1, has_freeze=True), LOST_REQUEST
    ),
    "all cheaters and an undetected rollback": Instance(
        StorageModel(SHARD_OF_3, ONE_CALL, rollback_limit=1), LOST_REQUEST
    ),
    "cheating dealer, 35 receipts": Instance(
        RepairModel(SHARD_OF_64._replace(receipt_quorum=35), 0, has_cheating_dealer=True), NO_PROGRESS
    ),
    "cheating dealer, 16 cheaters, 1 failure": Instance(
        RepairModel(SHARD_OF_64, 1, has_cheating_dealer=True), NO_PROGRESS
    ),
    "cheating dealer, 17 failures": Instance(
        RepairModel(remove_cheaters(SHARD_OF_64), 17, has_cheating_dealer=True), NO_PROGRESS
    ),
    "16 cheaters, 13 failures": Instance(
        RepairModel(SHARD_OF_64, 13, has_cheating_dealer=False), NO_PROGRESS
    ),
    "35 shares of one sharing": Instance(LostShareModel(SHARD_OF_64, 35), NO_PROGRESS),
    "4 failed signers": Instance(
        RepairModel(SHARD_OF_64, 0, has_cheating_dealer=False, verifier_failure_limit=4), NO_PROGRESS
    ),
    "5 signatures": Instance(
        RepairModel(SHARD_OF_64, 0, has_cheating_dealer=False, signature_quorum=5), NO_PROGRESS
    ),
    "one approval fewer": Instance(HandoverModel(2), OPENED_TWICE, partial(check_votes, quorum=2)),
    "one vote fewer for a successor": Instance(
        SuccessorModel(2), OPENED_TWICE, partial(check_votes, quorum=2)
    ),
}

_create_freezing_model = partial(RegisterModel, SHARD_OF_5, ONE_CALL, 1, has_freeze=True)

# In both tables, the row of a rule overrides that of its enumeration.
_MUTATED_MODELS = {
    RegisterRule: partial(RegisterModel, SHARD_OF_5, TWO_CALLS, 2),
    RegisterRule.FROZEN_HOLDER_ACKNOWLEDGES_ONLY_ITS_TABLE: _create_freezing_model,
    RegisterRule.REPAIR_KEEPS_A_FROZEN_TABLE: _create_freezing_model,
    RegisterRule.FREEZE_OUTLIVES_THE_OUTCOME: _create_freezing_model,
    RegisterRule.WITHDRAWAL_HAS_A_NONCE: partial(RegisterModel, SHARD_OF_4, THREE_CALLS, 3),
    RegisterRule.ONLY_A_LIVE_CALL_RAISES_ITS_VERSION: partial(RegisterModel, SHARD_OF_4, TWO_CALLS, 3),
    RegisterRule.REFUSAL_SHOWS_THE_PROMISE: partial(RegisterModel, SHARD_OF_4, TWO_CALLS, 3),
    RegisterRule.VERSION_HAS_A_RANK: partial(RegisterModel, SHARD_OF_5, (WITHDRAWAL, AUTOMATIC), 2),
    RegisterRule.VERSION_HAS_A_KEY_GENERATION: partial(RegisterModel, SHARD_OF_5, (STOLEN_KEY, NEW_KEY), 3),
    RegisterRule.RANK_PRECEDES_THE_KEY_GENERATION: partial(
        RegisterModel, SHARD_OF_5, (WITHDRAWAL, NEW_KEY_AUTOMATIC), 2
    ),
    RegisterRule.CLOSED_CONSIDERS_EVERY_ATTEMPT: partial(
        RegisterModel, SHARD_OF_4, TWO_CALLS, 3, has_freeze=True
    ),
    StorageRule: partial(StorageModel, SHARD_OF_3, ONE_CALL),
    BatchRule: partial(BatchModel, SHARD_OF_5, 2),
    CloseRule: partial(CloseModel, SHARD_OF_4),
    RepairRule: partial(RepairModel, SHARD_OF_64, 0, has_cheating_dealer=True),
    LostShareRule: BlindedShareModel,
    LostShareRule.LOST_SHARE_IS_RECOVERED: partial(LostShareModel, SHARD_OF_64, 36),
    PeriodRule: partial(PeriodModel, 2, 1),
    LinkRule: partial(LinkedModel, (0, 1, 1)),
    HandoverRule: partial(HandoverModel, 2),
    SuccessorRule: partial(SuccessorModel, 3),
    MigrationRule: MigrationModel,
}
_MUTATION_VIOLATIONS = {
    RegisterRule: LOST_REQUEST,
    RegisterRule.REFUSAL_SHOWS_THE_PROMISE: NO_PROGRESS,
    RegisterRule.VERSION_HAS_A_KEY_GENERATION: NO_PROGRESS,
    RegisterRule.CLOSED_CONSIDERS_EVERY_ATTEMPT: FALSE_CLOSED,
    RegisterRule.SUPERSEDED_NEEDS_A_COMMITTED_VERSION: FALSE_SUPERSEDED,
    StorageRule: LOST_REQUEST,
    BatchRule: LOST_REQUEST,
    BatchRule.FROZEN_SESSION_BLOCKS_NO_OTHER: NO_PROGRESS,
    CloseRule: LOST_REQUEST,
    CloseRule.REPORTED_ENTRY_NEEDS_A_CERTIFICATE: NO_PROGRESS,
    CloseRule.ENTRY_STAYS_VALID_AFTER_AN_AMENDMENT: NO_PROGRESS,
    CloseRule.SIGNER_RECOMPUTES_THE_MASK_LISTS: HALF_COUNTED,
    CloseRule.OPENING_NEEDS_THE_FINAL_MANIFEST: TWO_OPENINGS,
    CloseRule.OPENING_FOLLOWS_THE_SNAPSHOT: TWO_OPENINGS,
    CloseRule.OPENING_NEEDS_EVERY_SHARE: TWO_OPENINGS,
    CloseRule.LOWER_VERSIONS_KEEP_THEIR_SHARES: NO_PROGRESS,
    CloseRule.FROZEN_HOLDER_REPAIRS_SHARES: NO_PROGRESS,
    CloseRule.FROZEN_HOLDER_ACCEPTS_LANE_MASKS: NO_PROGRESS,
    RepairRule: NO_PROGRESS,
    LostShareRule: FALSE_SHARE,
    LostShareRule.LOST_SHARE_IS_RECOVERED: NO_PROGRESS,
    PeriodRule: COUNTED_TWICE,
    PeriodRule.RECEIPT_NEEDS_AN_ADMITTED_SESSION: LOST_REQUEST,
    PeriodRule.ADMISSION_NEEDS_THE_CURRENT_ROSTER: STALE_ROSTER,
    PeriodRule.MANIFEST_HAS_EVERY_SHARD: LOST_REQUEST,
    PeriodRule.VOTER_RECOMPUTES_THE_DROPPED_MEMBERS: LOST_REQUEST,
    PeriodRule.REFUSAL_RECORDS_NOBODY: LOST_REQUEST,
    LinkRule: COUNTED_TWICE,
    HandoverRule: OPENED_TWICE,
    SuccessorRule: OPENED_TWICE,
    MigrationRule: LOST_REQUEST,
    MigrationRule.BARRIER_HAS_A_TIMEOUT: NO_PROGRESS,
}
RULES = (
    *RegisterRule,
    *StorageRule,
    *BatchRule,
    *CloseRule,
    *RepairRule,
    *LostShareRule,
    *PeriodRule,
    *LinkRule,
    *HandoverRule,
    *SuccessorRule,
    *MigrationRule,
)


def create_mutation(rule):
    create_model = _MUTATED_MODELS.get(rule, _MUTATED_MODELS[type(rule)])
    violation = _MUTATION_VIOLATIONS.get(rule, _MUTATION_VIOLATIONS[type(rule)])
    run_search = check_votes if isinstance(rule, HandoverRule | SuccessorRule) else check_model
    return Instance(create_model(removed_rule=rule), violation, run_search)


MUTATIONS = {f"without {rule.name}": create_mutation(rule) for rule in RULES}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "pattern", nargs="?", default="", help="check only instances whose name contains this"
    )
    parser.add_argument("--large", action="store_true", help="check the instances that the tests leave out")
    arguments = parser.parse_args()
    instances = LARGE_INSTANCES if arguments.large else SAFE_INSTANCES | EXCEEDED_BOUNDS | MUTATIONS
    names = [name for name in instances if arguments.pattern in name]
    if not names:
        parser.error(f"no instance name contains {arguments.pattern!r}")
    unexpected_names = []
    for name in names:
        model, expected_violation, run_search = instances[name]
        start_seconds = time.process_time()
        violation, trace, state_count = run_search(model)
        cpu_seconds = time.process_time() - start_seconds
        print(
            f"{name}: {violation or 'holds'} ({state_count:,} states, {cpu_seconds:.1f} CPU seconds)",
            flush=True,
        )
        for label in trace:
            print("   ", *label)
        if violation != expected_violation:
            unexpected_names.append(name)
    if unexpected_names:
        sys.exit(f"unexpected results: {unexpected_names}")


if __name__ == "__main__":
    main()
