"""Checks a `History` against the promises.

Expected values come from the recorded submissions. With bands or noise, they also need the members' keys and
the outcome (`contribution_checks`).

| Check | Violation |
|---|---|
| `agreement` | Two final answers for one session differ, on two members or at two times |
| `uniqueness` | A session has two certified openings or results, or an instance has two decisions |
| `finality` | A member withdraws a final status although it kept its disk |
| `identity` | A result has the ID, topic, period or lanes of another session |
| `membership` | `counted` and `excluded` do not partition the roster, or a counted member has no input |
| `accusation` | A result or an observation names an honest member as a cheater |
| `exactness` | A count or statistic differs from that of one whole submission per counted member |
| `contribution` | What a member contributed, or reads as its contribution, is not from its submission |
| `bound` | An interval does not contain the honest members' statistic, or differs from its formula |
| `threshold` | A result has too few inputs, or a figure on a lane with too few contributors |
| `durability` | An acknowledged submission or close is missing although the member kept its disk |
| `request` | A member's latest acknowledged request is an input, and no session of the period counts it |
| `differencing` | Without an override, a member is counted twice for one period or with the same data |
| `release` | A lock remains after its session was refused or excluded the member |
| `refusal` | A session is refused although it has enough acknowledged inputs and intact holders |
| `cancellation` | A session is cancelled without a request, or has a result after a timely cancellation |
| `protection` | A protected result lacks bands, is a second one without noise, or misuses its history |
| `delay` | A `delayed` or `refused` status has no reason |
| `equivocation` | An honest member sends two values where one is allowed, such as two votes in a view |
| `progress` | After the faults stop, an honest member has no final answer for a closed session |
"""

import heapq
import itertools
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator
from functools import cache, partial
from typing import Any

import numpy as np

from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.protocol.chain.refusals import CANCELLATION_REASON, LOST_SESSION_REASON
from peermean.protocol.chain.slot import REPEAT_REASON
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.protocol.sessions.registry import compute_period_digest
from peermean.statistics.contribution import Contribution
from peermean.statistics.submission import Submission, create_extreme_submission
from peermean.testing.cheaters import STRATEGY_ALIASES
from peermean.testing.contribution_checks import check_bias, check_figures, check_submission
from peermean.testing.history import History, SessionHistory, Violation, compute_report_digest
from peermean.testing.honest_bound_checks import check_honest_bounds
from peermean.testing.lane_checks import Failure, PublishedLanes, is_exact_session
from peermean.testing.previous_prices import find_previous_prices
from peermean.testing.protection_checks import (
    check_band_origin,
    check_band_sources,
    check_protections,
    is_usable_history,
)
from peermean.testing.reference import NO_ROWS, Rows, extract_rows

NO_INPUT_REASON = "no input"
ACCUSATION_PREFIX = "invalid contribution"
OPTIMISTIC_STRATEGIES = ("false-offsets", "false-repairs", "equivocating-versions", "request-flood", "flood")
"""Their nodes acknowledge a request at once, so any of their submissions may count."""
MAX_INPUT_COMBINATIONS = 20_000
SessionMap = Callable[[Callable[[str], list[Failure]], Collection[str]], Iterable[list[Failure]]]
"""`map` over session IDs, or a parallel equivalent."""


def find_violations(
    history: History, live_members: Collection[int] = (), map_sessions: SessionMap = map
) -> list[Violation]:
    """Check every promise. Each of `live_members` must have a final answer for every session."""
    violations = list(history.violations)
    lock_holders: dict[Hashable, str] = {}
    result_failures = map_sessions(partial(_list_result_failures, history), history.sessions)
    for (session_id, session), failures in zip(history.sessions.items(), result_failures, strict=True):
        failures = [*_check_agreement(session), *failures]
        counted: set[int] = set()
        for result in session.list_results():
            counted.update(
                history.member_indexes[name] for name in history.member_indexes.keys() & result["counted"]
            )
        failures += _check_locks(history, session_id, counted, lock_holders)
        failures += _check_refusal(history, session)
        failures += _check_cancellation(history, session)
        if pending_members := history.list_pending_members(session_id, live_members):
            failures.append(("progress", f"members {pending_members} have no final answer"))
        violations += [Violation(check, session_id, description) for check, description in failures]
    results = {key: result for key, session in history.sessions.items() for result in session.list_results()}
    protected_ids = [key for key in results if history.sessions[key].spec.mode == "protected"]
    for session_id, description in check_protections(history.roster, results, protected_ids):
        violations.append(Violation("protection", session_id, description))
    return violations


def _list_result_failures(history: History, session_id: str) -> list[Failure]:
    results = history.sessions[session_id].list_results()
    return [failure for result in results for failure in _check_result(history, session_id, result)]


def _check_refusal(history: History, session: SessionHistory) -> Iterator[Failure]:
    if session.organizer in history.strategies:
        return
    submitters = set(history.list_submitters(session))
    input_count = len(submitters - _find_period_members(history, session))
    policy = history.roster.policy
    # A protected session needs more inputs in a large alliance.
    history_input_count = policy.session_policy.min_history_share / 2 * history.roster.member_count
    required_count = max(policy.minimum_inputs, (session.spec.mode == "protected") * history_input_count)
    intact_members = [member for member in history.honest_members if not history.disk_generations[member]]
    index_count = min(
        shard.count_share_indexes(intact_members) for shard in history.roster.shard_assignment.shards
    )
    for reason in (body.decode() for status, body in session.answers if status == "refused"):
        if reason == LOST_SESSION_REASON:
            if index_count >= READ_QUORUM:
                yield "refusal", f"refused as lost, although each shard has {index_count} intact indexes"
        elif input_count >= required_count and reason != CANCELLATION_REASON:
            yield "refusal", f"refused with {input_count} acknowledged inputs: {reason}"


def _check_cancellation(history: History, session: SessionHistory) -> Iterator[Failure]:
    if session.organizer in history.strategies:
        return
    is_cancelled = ("refused", CANCELLATION_REASON.encode()) in session.answers
    if is_cancelled and not session.is_cancellation_requested:
        yield "cancellation", "the session is cancelled although its organizer never requested it"
    if (
        session.cancellation_generation == history.disk_generations[session.organizer]
        and session.list_results()
    ):
        yield "cancellation", "the session has a result although it was cancelled while open"


def _check_agreement(session: SessionHistory) -> Iterator[Failure]:
    if len(session.answers) > 1:
        groups = [f"{status} on {sorted(members)}" for (status, _), members in session.answers.items()]
        yield "agreement", f"the final answers differ: {'; '.join(sorted(groups, key=len))}"


def _check_result(history: History, session_id: str, result: dict[str, Any]) -> Iterator[Failure]:
    session = history.sessions[session_id]
    identity = result["id"], result["topic"], result["period"], [lane["lane"] for lane in result["lanes"]]
    if identity != (session_id, session.spec.topic, session.spec.period, list(session.spec.lane_names)):
        yield "identity", f"the result describes another session than the announced one: {identity[:3]}"
        return
    if sorted([*result["counted"], *result["excluded"]]) != sorted(history.member_indexes):
        yield "membership", "counted and excluded do not list each member exactly once"
        return
    if len(result["counted"]) < history.roster.policy.minimum_inputs:
        yield "threshold", f"the session was not refused with {len(result['counted'])} inputs"
    yield from _check_exclusions(history, session, result["excluded"])
    counted = [history.member_indexes[name] for name in result["counted"]]
    candidates = {member: _list_possible_inputs(history, session, member) for member in counted}
    if members := [member for member in counted if not candidates[member]]:
        yield "membership", f"members {members} are counted without a valid input"
        return
    previous_prices = find_previous_prices(history, session.spec, result)
    lanes = PublishedLanes(history.roster, session.spec, result["lanes"], previous_prices)
    yield from lanes.check_threshold()
    opened = None
    if session.outcome is not None and history.identities:
        opened = OpenedSession(session.roster or history.roster, session.outcome)
        # This precedes the searches, whose cost doubles with each member that has two candidates.
        yield from _check_reports(history, session, opened, candidates)
    if is_exact_session(session.spec):
        failures = list(_check_figures(history, lanes, candidates))
        yield from failures
        if failures or not (session.spec.needs_curves or session.report_digests):
            return
    if opened is None:
        yield "exactness", "the record lacks the outcome or the keys, so the figures cannot be checked"
        return
    if _list_ancestors(history, result):
        yield from check_band_origin(opened, history.roster, _iterate_merged_ancestors(history, result))
        sources = _list_possible_sources(history, result)
        if not all(is_usable_history(history.roster, item) for item in sources):
            yield from check_band_sources(opened, history.roster, sources)
    yield from _check_contributions(history, opened, result["lanes"], lanes, candidates)


def _list_possible_sources(history: History, result: dict[str, Any]) -> list[dict[str, Any]]:
    """Return the earlier and concurrent results of the topic: all but `result` and its descendants."""
    sessions = (item for item in history.sessions.values() if item.spec.topic == result["topic"])
    sources, excluded_ids = [item for session in sessions for item in session.list_results()], {result["id"]}
    while excluded_ids:
        sources = [item for item in sources if item["id"] not in excluded_ids]
        excluded_ids = {item["id"] for item in sources if item["history_session"] in excluded_ids}
    return sources


def _iterate_merged_ancestors(history: History, result: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """Yield the ancestors through `history_session` and `concurrent_ids`, in their bands' precedence.

    The lowest age is first, then the parent that is named first. Each link adds 1 to the age, plus the number
    of generations by which the parent is behind the `history_session`.
    """
    heap: list[tuple[int, tuple[int, ...], dict[str, Any]]] = [(0, (), result)]
    visited_ids = set()
    while heap:
        age, path, child = heapq.heappop(heap)
        if child["id"] in visited_ids:
            continue
        visited_ids.add(child["id"])
        if path:
            yield child
        session, generation = history.sessions.get(child["id"]), len(_list_ancestors(history, child))
        parent_ids = (child["history_session"], *(session.concurrent_ids if session else ()))
        for index, parent_session in enumerate(map(history.sessions.get, parent_ids)):
            for parent in parent_session.list_results()[:1] if parent_session else ():
                added_age = max(generation - len(_list_ancestors(history, parent)), 1)
                heapq.heappush(heap, (age + added_age, (*path, index), parent))


def _list_ancestors(history: History, result: dict[str, Any]) -> list[dict[str, Any]]:
    ancestors = []
    while (earlier := history.sessions.get(result["history_session"])) and earlier.list_results():
        result = earlier.list_results()[0]
        if result in ancestors:
            break
        ancestors.append(result)
    return ancestors


def _check_exclusions(
    history: History, session: SessionHistory, reasons: dict[str, str]
) -> Iterator[Failure]:
    for name, reason in reasons.items():
        member = history.member_indexes[name]
        if member in history.strategies:
            continue
        if reason.startswith(ACCUSATION_PREFIX):
            yield "accusation", f"{name} is honest, but excluded with {reason!r}"
        attempts = session.attempts[member]
        if not any(item.is_binding for item in attempts):
            continue
        description = f"{name} is excluded with {reason!r} after an acknowledged submission"
        if reason != REPEAT_REASON or member not in _find_period_members(history, session):
            yield "request", description


def _find_period_members(history: History, session: SessionHistory) -> set[int]:
    """Return the members that other sessions with the topic and period of `session` count, or still may."""
    members: set[int] = set()
    for other in history.sessions.values():
        if other is not session and compute_period_digest(
            other.spec.topic, other.spec.period
        ) == compute_period_digest(session.spec.topic, session.spec.period):
            if not other.answers:
                members.update(member for member, attempts in other.attempts.items() if attempts)
            for result in other.list_results():
                members.update(
                    history.member_indexes[name] for name in history.member_indexes.keys() & result["counted"]
                )
    return members


def _check_figures(
    history: History, lanes: PublishedLanes, candidates: dict[int, list[bytes]]
) -> Iterator[Failure]:
    read_rows = cache(_read_rows)

    def check_inputs(inputs: dict[int, bytes]) -> Iterator[Failure]:
        return lanes.check_exactness(np.vstack([NO_ROWS, *map(read_rows, inputs.values())]))

    yield from _search_inputs(history, lanes, candidates, check_inputs)


def _check_reports(
    history: History, session: SessionHistory, opened: OpenedSession, candidates: dict[int, list[bytes]]
) -> Iterator[Failure]:
    """Keep only the candidates of which the members' owners have read the contributions."""
    for member, digests in session.report_digests.items():
        identity = history.identities[member]
        matches = [
            item
            for item in candidates.get(member, ())
            for report in [opened.describe_contribution(identity, Submission.from_bytes(item))]
            if digests == {compute_report_digest(report)}
        ]
        if matches:
            candidates[member] = matches
        else:
            yield "contribution", f"member {member} reports a contribution that none of its inputs gives"


def _check_contributions(
    history: History,
    opened: OpenedSession,
    lanes: list[dict[str, Any]],
    published_lanes: PublishedLanes,
    candidates: dict[int, list[bytes]],
) -> Iterator[Failure]:
    contributions: dict[tuple[int, bytes], Contribution] = {}
    submissions: dict[tuple[int, bytes], Submission] = {}
    honest_inputs = {}
    for member, inputs in candidates.items():
        for encoded in inputs:
            if lie := _create_liar_contribution(opened, history.strategies.get(member)):
                contributions[member, encoded] = lie
                continue
            submission = submissions[member, encoded] = Submission.from_bytes(encoded)
            contribution = opened.compute_contribution(history.identities[member], submission)
            contributions[member, encoded] = contribution
            honest_inputs[member] = history.identities[member], submission, contribution
            yield from check_submission(opened, submission, contribution)
    yield from check_bias(opened, honest_inputs.values())

    def check_inputs(inputs: dict[int, bytes]) -> Iterator[Failure]:
        selected = [contributions[item] for item in inputs.items()]
        yield from check_figures(history.roster, opened, lanes, selected)
        pairs = [(submissions[item], contributions[item]) for item in inputs.items() if item in submissions]
        yield from check_honest_bounds(opened.spec, lanes, pairs)

    yield from _search_inputs(history, published_lanes, candidates, check_inputs)


def _search_inputs(
    history: History,
    lanes: PublishedLanes,
    candidates: dict[int, list[bytes]],
    check_inputs: Callable[[dict[int, bytes]], Iterator[Failure]],
) -> Iterator[Failure]:
    """Search for one candidate input per member that passes `check_inputs`, the latest ones first."""
    first_failure = None
    for selection in itertools.islice(itertools.product(*candidates.values()), MAX_INPUT_COMBINATIONS):
        inputs = dict(zip(candidates, selection, strict=True))
        failure = next(check_inputs(inputs), None)
        if failure is None:
            rows = [_read_rows(item) for member, item in inputs.items() if member not in history.strategies]
            yield from lanes.check_bounds(np.vstack([NO_ROWS, *rows]))
            return
        first_failure = first_failure or failure
    assert first_failure is not None
    check, description = first_failure
    yield check, f"with {math.prod(map(len, candidates.values()))} possible sets of inputs, {description}"


def _list_possible_inputs(history: History, session: SessionHistory, member: int) -> list[bytes]:
    """Return the last accepted submission and each one that may have replaced it, the latest first."""
    strategy = history.strategies.get(member)
    strategy = STRATEGY_ALIASES.get(strategy or "", strategy)
    if strategy == "max-input" or (strategy == "value-without-presence" and session.spec.mode != "exact"):
        return [create_extreme_submission(session.spec).to_bytes()]
    if strategy in ("silent", "out-of-range", "split-polynomials", "false-certificates"):
        return []
    inputs: dict[bytes, None] = {}
    for attempt in reversed(session.attempts[member]):
        if (attempt.response != "rejected" and not attempt.is_withdrawn) or strategy in OPTIMISTIC_STRATEGIES:
            inputs[attempt.encoded_submission] = None
        if attempt.response == "accepted" and strategy not in OPTIMISTIC_STRATEGIES:
            break
    return list(inputs)


def _check_locks(
    history: History, session_id: str, counted: set[int], lock_holders: dict[Hashable, str]
) -> Iterator[Failure]:
    """`lock_holders` maps each lock of a counted member to the first session that took it."""
    session = history.sessions[session_id]
    if members := sorted(session.locked_members - counted):
        yield "release", f"members {members} keep their locks although they were not counted"
    for member in sorted(counted.difference(history.strategies)):
        if not any(attempt.allow_repeat for attempt in session.attempts[member]):
            locks = _list_locks(session, member)
            holders = {lock_holders.setdefault((member, lock), session_id) for lock in locks}
            for other_id in sorted(holders - {session_id}):
                yield "differencing", f"member {member} has the same period or data counted in {other_id}"


def _create_liar_contribution(opened: OpenedSession, strategy: str | None) -> Contribution | None:
    """Return None unless `strategy` proves another input than its submission."""
    return opened.layout.create_extreme_contribution() if strategy == "max-input" else None


def _read_rows(encoded_submission: bytes) -> Rows:
    return extract_rows(Submission.from_bytes(encoded_submission))


def _list_locks(session: SessionHistory, member: int) -> Iterator[Hashable]:
    """A counted member locks the topic and period permanently, and exact data for the life of its disk."""
    spec = session.spec
    yield spec.topic, spec.period
    for attempt in [item for item in session.attempts[member] if item.response != "rejected"][-1:]:
        if attempt.response == "accepted" and spec.mode == "exact":
            lanes, costs, _ = _read_rows(attempt.encoded_submission).T
            names = tuple(map(spec.lane_names.__getitem__, lanes.tolist()))
            yield attempt.disk_generation, names, (costs / spec.scale).tobytes()
