"""Checks results against the members' data, in worker processes."""

import asyncio
import itertools
import math
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import msgspec
import numpy as np

from benchmarks.burst.workload import revise_market
from peermean.cluster.checks import find_session_failures
from peermean.cluster.plan import ClusterPlan
from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster, RosterDocument
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.statistics.results import SessionResult
from peermean.statistics.submission import Submission
from peermean.testing.freight import Market

MAX_WORKER_COUNT = 8
COMMON_LANE_CARRIER_COUNT = 8
"""Of full members, because a lane of light members alone may be withheld."""
MAX_WITHHELD_SHARE = 0.03
MAX_COMBINATION_COUNT = 16
"""Of the revisions of members whose last request was neither acknowledged nor refused."""
MIN_SAMPLE_SIZE = 200
"""Members omit themselves at random, so fewer common lanes than this get the same allowance."""
_FIGURES = ("mean", "weighted_mean", "trimmed_mean", "median", "price")

_plan: ClusterPlan


class ResultChecker(ProcessPoolExecutor):
    """Create it before any thread or socket: the workers are forked, to inherit the kernels."""

    def __init__(self, plan: ClusterPlan) -> None:
        worker_count = min(os.cpu_count() or 1, MAX_WORKER_COUNT)
        super().__init__(worker_count, multiprocessing.get_context("fork"), _set_plan, (plan,))
        self.submit(int).result()

    async def list_failures(
        self,
        market: Market,
        result: SessionResult,
        outcome: bytes,
        roster_file: bytes,
        strategies: dict[int, str],
        revisions: dict[int, list[int]],
    ) -> list[str]:
        """Return no failure if `result` is right for one of each member's `revisions`."""
        failures: list[str] = []
        for combination in itertools.islice(itertools.product(*revisions.values()), MAX_COMBINATION_COUNT):
            selected = dict(zip(revisions, combination, strict=True))
            future = self.submit(_list_failures, market, result, outcome, roster_file, strategies, selected)
            if not (failures := await asyncio.wrap_future(future)):
                break
        combination_count = math.prod(map(len, revisions.values()))
        if failures and combination_count > MAX_COMBINATION_COUNT:
            limit = f"checked {MAX_COMBINATION_COUNT} of {combination_count} combinations of revisions"
            return [f"{failure} ({limit})" for failure in failures]
        return failures


def compute_outcome_digest(data: bytes) -> str:
    """Hash everything from which the result derives. Honest nodes may hold different certificates."""
    outcome = decode_outcome(data)
    return compute_digest("compared outcome", outcome.announcement, outcome.progress).hex()


def _set_plan(plan: ClusterPlan) -> None:
    global _plan
    _plan = plan


def _list_failures(
    market: Market,
    result: SessionResult,
    outcome: bytes,
    roster_file: bytes,
    strategies: dict[int, str],
    revisions: dict[int, int],
) -> list[str]:
    """`strategies` and `revisions` have the plan's indexes, which differ from those of a later roster."""
    roster = Roster(msgspec.json.decode(roster_file, type=RosterDocument))
    members = [_plan.get_any_index(member.name) for member in roster.all_members]

    def get_submission(index: int) -> Submission:
        return revise_market(market, revisions.get(members[index], 0)).get_submission(members[index])

    identities = dict(enumerate(map(_plan.get_any_identity, members)))
    cheaters = {index: strategies[member] for index, member in enumerate(members) if member in strategies}
    failures = find_session_failures(_plan, outcome, result, get_submission, roster, identities, cheaters)
    descriptions = [description for _, description in failures]
    counted = map(_plan.get_any_index, result.counted)
    counts = market.compute_expected(
        index for index in counted if index < _plan.node_count and strategies.get(index) != "max-input"
    ).counts
    is_withheld = np.array([not any(getattr(lane, name) for name in _FIGURES) for lane in result.lanes])
    is_common = counts >= COMMON_LANE_CARRIER_COUNT
    withheld_count = is_withheld[is_common].sum()
    if withheld_count > MAX_WITHHELD_SHARE * max(is_common.sum(), MIN_SAMPLE_SIZE):
        descriptions.append(f"{withheld_count} of {is_common.sum()} common lanes are withheld")
    return descriptions
