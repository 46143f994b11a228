"""Checks results against the members' data, in worker processes.

A failed check saves its input, which `python -m benchmarks.burst.checks FILE` checks again.
"""

import asyncio
import multiprocessing
import os
import pickle
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.burst.revisions import find_revisions
from benchmarks.burst.workload import revise_market
from peermean.cluster.checks import find_session_failures
from peermean.cluster.plan import ClusterPlan
from peermean.crypto.field import FieldVector, subtract_vectors
from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster, RosterDocument
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.statistics.results import SessionResult
from peermean.statistics.submission import Submission
from peermean.statistics.vector.threshold import PUBLIC_GROUP
from peermean.testing.freight import Market

MAX_WORKER_COUNT = 8
COMMON_LANE_CARRIER_COUNT = 8
"""Of full members, because a lane of light members alone may be withheld."""
MAX_WITHHELD_SHARE = 0.03
MIN_SAMPLE_SIZE = 200
"""Members omit themselves at random, so fewer common lanes than this get the same allowance."""
_FIGURES = ("mean", "weighted_mean", "trimmed_mean", "median", "price")


@dataclass
class ResultCheck:
    """Members have the indexes of `plan`, which differ from those of a later roster."""

    plan: ClusterPlan
    market: Market
    result: SessionResult
    outcome: bytes
    roster_file: bytes
    strategies: dict[int, str]
    revisions: dict[int, list[int]]
    """Per member, those that may count: the last acknowledged one, and later pending ones. Default: 0."""
    request_counts: dict[int, int]
    """Per member, the number of revisions that it has sent. Default: 1."""

    def list_failures(self) -> list[str]:
        """Return no failure if the result is right for one of each member's `revisions`."""
        revisions = {member: items[0] for member, items in self.revisions.items()}
        if any(len(items) > 1 for items in self.revisions.values()):
            revisions = self._find_revisions(self.revisions)
        if revisions is None:
            return [self._explain_totals()]
        if failures := self._list_figure_failures(revisions):
            return [f"{failures[0]}; {self._explain_totals()}", *failures[1:]]
        return self._list_withholding_failures()

    @cached_property
    def _roster(self) -> Roster:
        return Roster(msgspec.json.decode(self.roster_file, type=RosterDocument))

    @cached_property
    def _members(self) -> list[int]:
        """The plan's index for each index of `_roster`."""
        return [self.plan.get_any_index(member.name) for member in self._roster.all_members]

    @cached_property
    def _identities(self) -> dict[int, Identity]:
        return dict(enumerate(map(self.plan.get_any_identity, self._members)))

    @cached_property
    def _opened(self) -> OpenedSession:
        return OpenedSession(self._roster, self.outcome)

    def _get_submission(self, index: int, revision: int) -> Submission:
        return revise_market(self.market, revision).get_submission(self._members[index])

    def _compute_vector(self, index: int, revision: int) -> FieldVector:
        layout = self._opened.layout
        if self.strategies.get(self._members[index]) == "max-input":
            witness = layout.create_extreme_witness()
        else:
            secrets = derive_input_secrets(self._identities[index], bytes.fromhex(self.result.id))
            witness = layout.build_witness(self._get_submission(index, revision), *secrets)
        return (layout.light_circuit if self._roster.is_light(index) else layout.circuit).compute_output(
            witness
        )

    def _find_revisions(self, candidates: Mapping[int, Sequence[int]]) -> dict[int, int] | None:
        """Return the revision of each counted member of `candidates`, or None if none give the totals."""
        totals, groups = self._opened.part.totals, self._opened.layout.position_groups
        is_opened = np.isin(groups, [PUBLIC_GROUP, *np.flatnonzero(totals.opened_groups)])
        residual, vectors = totals.total, {}
        for index in self._opened.counted:
            if (member := self._members[index]) in candidates:
                vectors[member] = {
                    key: self._compute_vector(index, key)[is_opened] for key in candidates[member]
                }
            else:
                residual = subtract_vectors(residual, self._compute_vector(index, 0))
        return find_revisions(residual[is_opened], vectors)

    def _explain_totals(self) -> str:
        """Search all revisions that were sent, those that may count first."""
        candidates = {
            member: [*self.revisions.get(member, [0]), *range(count)]
            for member, count in self.request_counts.items()
        }
        if (revisions := self._find_revisions(candidates)) is None:
            return "the totals are no sum of revisions that the counted members have sent"
        descriptions = [
            f"revision {revision} of member {member} is counted, expected one of {expected}"
            for member, revision in sorted(revisions.items())
            if revision not in (expected := self.revisions.get(member, [0]))
        ]
        return ", ".join(descriptions) or "the totals are right"

    def _list_figure_failures(self, revisions: Mapping[int, int]) -> list[str]:
        strategies = {
            index: self.strategies[member]
            for index, member in enumerate(self._members)
            if member in self.strategies
        }
        failures = find_session_failures(
            self.plan,
            self.outcome,
            self.result,
            lambda index: self._get_submission(index, revisions.get(self._members[index], 0)),
            self._roster,
            self._identities,
            strategies,
        )
        return [description for _, description in failures]

    def _list_withholding_failures(self) -> list[str]:
        counts = self.market.compute_expected(
            member
            for member in map(self.plan.get_any_index, self.result.counted)
            if member < self.plan.node_count and self.strategies.get(member) != "max-input"
        ).counts
        is_withheld = np.array(
            [not any(getattr(lane, name) for name in _FIGURES) for lane in self.result.lanes]
        )
        is_common = counts >= COMMON_LANE_CARRIER_COUNT
        withheld_count = is_withheld[is_common].sum()
        if withheld_count > MAX_WITHHELD_SHARE * max(is_common.sum(), MIN_SAMPLE_SIZE):
            return [f"{withheld_count} of {is_common.sum()} common lanes are withheld"]
        return []


class ResultChecker(ProcessPoolExecutor):
    """Create it before any thread or socket: the workers are forked, to inherit the kernels."""

    def __init__(self, failure_directory: Path) -> None:
        super().__init__(min(os.cpu_count() or 1, MAX_WORKER_COUNT), multiprocessing.get_context("fork"))
        self._failure_directory = failure_directory
        self.submit(int).result()

    async def list_failures(self, check: ResultCheck) -> list[str]:
        """Each failure names the file to which `check` is saved."""
        if not (failures := await asyncio.wrap_future(self.submit(check.list_failures))):
            return []
        path = self._failure_directory.absolute() / f"failed-check-{check.result.id[:16]}.pickle"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(check))
        return [f"{failure} (saved to {path} on host {os.uname().nodename})" for failure in failures]


def compute_outcome_digest(data: bytes) -> str:
    """Hash everything from which the result derives. Honest nodes may hold different certificates."""
    outcome = decode_outcome(data)
    return compute_digest("compared outcome", outcome.announcement, outcome.progress).hex()


if __name__ == "__main__":
    sys.exit("\n".join(pickle.loads(Path(sys.argv[1]).read_bytes()).list_failures()) or 0)
