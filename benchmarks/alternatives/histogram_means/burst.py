"""Runs `benchmarks.burst` with one of the compared encodings on every node. It supports only means.

    ENCODING=compact python -m benchmarks.alternatives.histogram_means.burst --workload calm --dense

`ENCODING` is bands, histogram or compact. A cluster of any size gets the vectors of 1,000 members.
"""

import os
import runpy
import sys
from functools import partial

import numpy as np

from benchmarks.alternatives.histogram_means.layout import VARIANTS, HistogramPlan
from benchmarks.burst import checks
from peermean.node.runtime.engine_selection import ENGINE_VARIABLE
from peermean.protocol.engine.engine import Engine as Engine
from peermean.protocol.instance import session_part
from peermean.statistics.plan import Plan

ENCODING = os.environ["ENCODING"]
PACKED_MEMBER_COUNT = 1000


def create_plan(spec, member_count, *arguments):
    plan_class = Plan if ENCODING == "bands" else partial(HistogramPlan, VARIANTS[ENCODING])
    plan = plan_class(spec, PACKED_MEMBER_COUNT, *arguments)
    summarize_history = plan.summarize_history

    def summarize_with_same_turnout(totals, input_count, *others):
        return summarize_history(totals, input_count * PACKED_MEMBER_COUNT // member_count, *others)

    plan.summarize_history = summarize_with_same_turnout
    return plan


def list_bound_failures(market, result, outcome, roster_file, strategies, revisions):
    """Replace the checks of the bands: each bound must enclose the mean of the counted members' costs."""
    expected = market.compute_expected(map(checks._plan.roster.get_index, result.counted))
    means = expected.sums / np.maximum(expected.counts, 1) / 100
    lower, upper = np.array([(lane.honest_lower, lane.honest_upper) for lane in result.lanes], np.float64).T
    failures = [
        f"lane {index} is outside its bounds" for index in np.flatnonzero((means < lower) | (means > upper))
    ]
    if (
        np.isnan(lower[expected.counts >= checks.COMMON_LANE_CARRIER_COUNT]).mean()
        > checks.MAX_WITHHELD_SHARE
    ):
        failures.append("too many common lanes are withheld")
    return failures


session_part.Plan = create_plan  # Each node imports this module to get `Engine`.

if __name__ == "__main__":
    os.environ[ENGINE_VARIABLE] = f"{__spec__.name}:Engine"
    if ENCODING != "bands":
        checks._list_failures = list_bound_failures
    sys.argv.append("--rush-rate=0")  # The check of the bounds knows no corrections.
    runpy.run_module("benchmarks.burst", run_name="__main__")
