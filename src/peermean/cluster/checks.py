"""Checks one result of a test cluster, whose plan has every member's key."""

from collections.abc import Callable, Iterator, Mapping

import msgspec

from peermean.cluster.plan import ClusterPlan
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.results import SessionResult
from peermean.statistics.submission import Submission
from peermean.testing.contribution_checks import check_bias, check_figures, check_submission
from peermean.testing.honest_bound_checks import check_honest_bounds
from peermean.testing.lane_checks import Failure


def find_session_failures(
    plan: ClusterPlan,
    outcome: bytes,
    result: SessionResult,
    get_submission: Callable[[int], Submission],
    roster: Roster | None = None,
    added_identities: Mapping[int, Identity] | None = None,
    strategies: Mapping[int, str] | None = None,
) -> Iterator[Failure]:
    """`roster` is a later version than the plan's, with `added_identities` after the plan's members.

    `strategies` replaces the plan's cheaters.
    """
    strategies = plan.strategies if strategies is None else strategies
    roster = roster or plan.roster
    opened, contributions, honest_inputs = OpenedSession(roster, outcome), [], []
    for member in opened.counted:
        if strategies.get(member) == "max-input":
            contributions.append(opened.layout.create_extreme_contribution())
            continue
        identity = (added_identities or {}).get(member) or plan.get_identity(member)
        submission = get_submission(member)
        contributions.append(opened.compute_contribution(identity, submission))
        honest_inputs.append((identity, submission, contributions[-1]))
        yield from check_submission(opened, submission, contributions[-1])
    yield from check_bias(opened, honest_inputs)
    lanes = msgspec.to_builtins(result.lanes)
    yield from check_figures(roster, opened, lanes, contributions)
    yield from check_honest_bounds(opened.spec, lanes, [item[1:] for item in honest_inputs])
