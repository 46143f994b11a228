"""Reports, snapshots, the manifest and the opening, with a cheating proposer and coordinator.

One member has an acknowledged version and a certified, pending correction. The search starts from every
distribution of their shares and entries over the home shard that the quorums permit. The mask shard starts
with the fewest shares. A group's certificate is reduced to the check of one honest signer, and the consensus
to a prepared manifest that may change and a final one that may not. `repair_model` checks how shares arrive.

Cheaters can fit a false polynomial through their own shares and `threshold - 1` honest ones.
"""

import itertools
from collections import Counter
from enum import Enum, auto
from typing import NamedTuple

from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.state_search import Model, Transition, insert_sorted, iterate_distinct, replace_item

NO_ENTRY, ACKNOWLEDGED, PENDING, UNCERTIFIED = range(4)
CERTIFIED_VERSIONS = (ACKNOWLEDGED, PENDING)
HOME_SHARD, MASK_SHARD = range(2)
TWO_OPENINGS = "honest holders of one shard open different sums"
HALF_COUNTED = "an input and its mask are of different versions"
FALSE_SUM = "a replica accepts a false polynomial"


class CloseRule(Enum):
    SIGNER_RECOMPUTES_THE_MERGE = auto()
    REPORTS_ARE_OF_DISTINCT_INDEXES = auto()
    REPORT_BINDS_ITS_SESSION_AND_SHARD = auto()
    REPORTED_ENTRY_NEEDS_A_CERTIFICATE = auto()
    UNPROVEN_ENTRY_INVALIDATES_ITS_REPORT = auto()
    ENTRY_STAYS_VALID_AFTER_AN_AMENDMENT = auto()
    SIGNER_RECOMPUTES_THE_MASK_LISTS = auto()
    OPENING_NEEDS_THE_FINAL_MANIFEST = auto()
    OPENING_FOLLOWS_THE_SNAPSHOT = auto()
    OPENING_NEEDS_EVERY_SHARE = auto()
    LOWER_VERSIONS_KEEP_THEIR_SHARES = auto()
    FROZEN_HOLDER_REPAIRS_SHARES = auto()
    FROZEN_HOLDER_ACCEPTS_LANE_MASKS = auto()


class Holder(NamedTuple):
    shares: tuple
    entry: int = NO_ENTRY
    is_frozen: bool = False
    openings: tuple = ()
    has_deleted_share: bool = False


class State(NamedTuple):
    """A snapshot has the version that the home shard adds, and the one that the mask shard subtracts."""

    shards: tuple
    has_lane_masks: bool = False
    prepared_snapshot: tuple = ()
    is_final: bool = False


class CloseModel(Model):
    def __init__(self, quorums, removed_rule=None):
        super().__init__(removed_rule)
        self._quorums = quorums

    def list_initial_states(self):
        quorums = self._quorums
        share_count = quorums.receipt_quorum - quorums.cheater_count
        entry_count = quorums.write_quorum - quorums.cheater_count
        mask_shard = (Holder(()),) * (quorums.honest_count - share_count)
        mask_shard += (Holder(CERTIFIED_VERSIONS),) * share_count
        share_sets = ((), (ACKNOWLEDGED,), (PENDING,), CERTIFIED_VERSIONS)
        holders = sorted(
            Holder(shares, entry) for shares in share_sets for entry in (NO_ENTRY, *CERTIFIED_VERSIONS)
        )
        return [
            State((shard, mask_shard))
            for shard in itertools.combinations_with_replacement(holders, quorums.honest_count)
            if sum(holder.entry >= ACKNOWLEDGED for holder in shard) >= entry_count
            and all(
                sum(item in holder.shares for holder in shard) >= share_count for item in CERTIFIED_VERSIONS
            )
        ]

    def iterate_transitions(self, state):
        for shard_index, shard in enumerate(state.shards):
            for holder, others in iterate_distinct(shard):
                for label, successor in self._iterate_holder_steps(state, shard_index, holder):
                    shards = replace_item(state.shards, shard_index, insert_sorted(others, successor))
                    yield Transition((*label, "in shard", shard_index), state._replace(shards=shards))
        receipt_count = sum(
            self.enforces(CloseRule.FROZEN_HOLDER_ACCEPTS_LANE_MASKS) or not holder.is_frozen
            for holder in state.shards[HOME_SHARD]
        )
        if receipt_count >= self._quorums.receipt_quorum:
            yield Transition(("certify the lane masks",), state._replace(has_lane_masks=True))
        if state.has_lane_masks and not state.is_final:
            for snapshot, is_honest in self._iterate_snapshots(state):
                yield Transition(("prepare", snapshot), state._replace(prepared_snapshot=snapshot), is_honest)
        if state.prepared_snapshot:
            yield Transition(("commit",), state._replace(is_final=True))

    def find_violation(self, state):
        quorums, opened_versions = self._quorums, set()
        for shard in state.shards:
            counts = Counter(version for holder in shard for version in holder.openings)
            if len(counts) > 1:
                return TWO_OPENINGS
            if min(counts.total(), quorums.threshold - 1) + quorums.cheater_count >= quorums.opening_quorum:
                return FALSE_SUM
            if counts.total() + quorums.cheater_count >= quorums.opening_quorum:
                opened_versions.update(counts)
        if len(opened_versions) > 1:
            return HALF_COUNTED
        return LOST_REQUEST if state.is_final and state.prepared_snapshot[HOME_SHARD] == NO_ENTRY else None

    def is_goal(self, state):
        opening_counts = (sum(bool(holder.openings) for holder in shard) for shard in state.shards)
        return min(opening_counts) >= self._quorums.opening_quorum

    def _iterate_holder_steps(self, state, shard_index, holder):
        if shard_index == HOME_SHARD and not holder.is_frozen:
            yield ("freeze and report", holder.entry), holder._replace(is_frozen=True)
            for version in CERTIFIED_VERSIONS:
                yield ("register", version), holder._replace(entry=max(holder.entry, version))
        if self.enforces(CloseRule.FROZEN_HOLDER_REPAIRS_SHARES) or not holder.is_frozen:
            # The verifiers have no offset for an index that gave a receipt, so a deleted share is lost.
            for version in (PENDING,) if holder.has_deleted_share else CERTIFIED_VERSIONS:
                yield ("repair", version), holder._replace(shares=tuple(sorted({*holder.shares, version})))
        is_corrected = holder.entry == PENDING and holder.shares == CERTIFIED_VERSIONS
        if is_corrected and self.allows(CloseRule.LOWER_VERSIONS_KEEP_THEIR_SHARES):
            yield ("delete the lower share",), holder._replace(shares=(PENDING,), has_deleted_share=True)
        if state.prepared_snapshot and self.allows(
            CloseRule.OPENING_NEEDS_THE_FINAL_MANIFEST, state.is_final
        ):
            version = state.prepared_snapshot[shard_index]
            if shard_index == HOME_SHARD and self.allows(CloseRule.OPENING_FOLLOWS_THE_SNAPSHOT):
                version = max(version, holder.entry)
            if version not in holder.shares and self.allows(CloseRule.OPENING_NEEDS_EVERY_SHARE):
                version = NO_ENTRY
            if version in (NO_ENTRY, *holder.shares):
                yield ("open", version), holder._replace(openings=tuple(sorted({*holder.openings, version})))

    def _iterate_snapshots(self, state):
        for version, is_honest in self._iterate_merges(state):
            yield (version, version), is_honest
            if self.allows(CloseRule.SIGNER_RECOMPUTES_THE_MERGE):
                yield (NO_ENTRY, NO_ENTRY), False
            if self.allows(CloseRule.SIGNER_RECOMPUTES_THE_MASK_LISTS):
                yield (version, ACKNOWLEDGED), False

    def _iterate_merges(self, state):
        reports = [holder.entry for holder in state.shards[HOME_SHARD] if holder.is_frozen]
        if self.allows(CloseRule.ENTRY_STAYS_VALID_AFTER_AN_AMENDMENT):
            reports = [entry for entry in reports if entry != PENDING]
        if self.allows(CloseRule.REPORTS_ARE_OF_DISTINCT_INDEXES):
            reports *= 2
        if self.allows(CloseRule.REPORT_BINDS_ITS_SESSION_AND_SHARD):
            reports += [NO_ENTRY] * (self._quorums.honest_count - len(reports))
        false_reports = [NO_ENTRY, *CERTIFIED_VERSIONS]
        if self.allows(CloseRule.REPORTED_ENTRY_NEEDS_A_CERTIFICATE):
            false_reports.append(UNCERTIFIED)
        for cheater_count in range(self._quorums.cheater_count + 1):
            for entries in set(itertools.combinations(reports, self._quorums.report_quorum - cheater_count)):
                for false_entries in itertools.combinations_with_replacement(false_reports, cheater_count):
                    yield max(entries + false_entries), cheater_count == 0
                if self.allows(CloseRule.UNPROVEN_ENTRY_INVALIDATES_ITS_REPORT):
                    # The proposer withholds the correction's certificate, and the signer skips that entry.
                    yield max((entry for entry in entries if entry != PENDING), default=NO_ENTRY), False
