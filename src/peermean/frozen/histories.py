"""The history summary that an outcome of format 2, 3 or 4 leaves for the later sessions of its topic."""

import numpy as np

from peermean.frozen.results import compute_result
from peermean.frozen.sessions import read_slot_session, read_version2_session
from peermean.frozen.statistics.catalog import Catalog
from peermean.frozen.statistics.protected.history import append_prices, convert_history
from peermean.frozen.statistics.protected.history import is_version2_history as is_version2_history
from peermean.frozen.statistics.protected.history_merging import merge_histories as merge_histories
from peermean.frozen.statistics.protected.low_turnout import restrict_summary
from peermean.frozen.statistics.spec import IntegerArray, SessionSpec
from peermean.frozen.structures import Version2Outcome, decode_outcome, get_opening
from peermean.membership.roster import Roster


def compute_summary(roster: Roster, data: bytes) -> bytes:
    """Return the summary of the verified outcome `data`. Raise ConflictError for a refusal."""
    outcome = decode_outcome(data)
    opening = get_opening(outcome)
    if isinstance(outcome, Version2Outcome):
        return read_version2_session(roster, outcome).summarize_history()
    plan, totals = read_slot_session(roster, outcome)
    summary = plan.summarize_history(totals, opening.input_count, opening.prices)
    if opening.input_count / roster.member_count >= roster.policy.session_policy.min_history_share:
        return summary
    return restrict_summary(plan.spec, outcome.progress.history, summary)


def add_version2_prices(roster: Roster, data: bytes, summary: bytes) -> bytes:
    """Return the `summary` of the verified format 2 outcome `data` with its prices, which 0.2.0 omitted."""
    lanes = compute_result(roster, data).lanes
    prices = {lane.lane: lane.price for lane in lanes if isinstance(lane.price, float)}
    return append_prices(summary, prices) if prices else summary


def convert_version2_summary(
    summary: bytes, lane_names: list[str], bounds: IntegerArray, decimals: int
) -> bytes:
    """Return a `summary` of format 2 in the encoding of format 4, for the lanes of a later session.

    `bounds` has the lanes' minimums and maximums as two rows, in units of 10^-`decimals`.
    """
    catalog = Catalog(lane_names, bounds / 10**decimals, np.full(len(lane_names), np.nan))
    return convert_history(SessionSpec("", "", decimals, catalog=catalog), summary)
