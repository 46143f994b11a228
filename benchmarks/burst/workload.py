"""The sessions of the runs, each with fresh data, and the check of their results."""

import json
from collections import Counter
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from peermean.cluster.plan import ClusterPlan
from peermean.protocol.dealing.input_secrets import derive_input_secrets
from peermean.protocol.sessions.announcement import Announcement
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.testing.freight import CENTS_PER_DOLLAR, Market, generate_market

TOPIC_COUNT = 40


@dataclass
class BenchmarkSession:
    market: Market
    document: bytes
    organizer: int
    session_id: str
    closed_at: float = 0.0
    submitters: set[int] = field(default_factory=set)


class Workload:
    """Each run continues the same topics, so a topic has history from its second session on.

    Exact sessions refuse data that resembles earlier data, so each of those gets a new market.
    """

    def __init__(self, plan: ClusterPlan, lane_count: int, dense: bool, extra_fields: dict[str, Any]) -> None:
        self._plan = plan
        self._market_options = lane_count, dense
        self._extra_fields = extra_fields
        self._markets: dict[int, Market] = {}
        self._sequences: Counter[int] = Counter()

    def create_session(self, number: int) -> BenchmarkSession:
        """Return session `number` of a run. Every host computes the ID that its announcement will have."""
        plan, topic, period = self._plan, number % TOPIC_COUNT, self._sequences.total()
        if topic in self._markets and self._extra_fields.get("mode") != "exact":
            market = self._markets[topic].advance_period()
        else:
            lane_count, dense = self._market_options
            market = generate_market(plan.node_count, lane_count, plan.seed * 100_000 + period, dense)
        self._markets[topic] = market
        fields = market.get_spec_document(
            f"benchmark-{topic}", str(period), **{"mode": "protected"} | self._extra_fields
        )
        document, organizer = json.dumps(fields).encode(), topic % plan.organizer_count
        sequence = self._sequences[organizer]
        self._sequences[organizer] += 1
        announcement = Announcement(organizer, sequence, encode_spec(decode_spec(document)))
        return BenchmarkSession(
            market, document, organizer, announcement.compute_session_id(plan.roster).hex()
        )


def check_result(
    plan: ClusterPlan, session: BenchmarkSession, result: dict[str, Any], outcome: bytes, liars: set[int]
) -> None:
    """Compare every count and mean with the direct computation from the counted members' data."""
    counted = [plan.roster.get_index(name) for name in result["counted"]]
    expected = session.market.compute_expected(counted, liars)
    counts = np.array([lane["count"] for lane in result["lanes"]])
    means = np.array([lane["mean"] for lane in result["lanes"]], dtype=np.float64)
    has_means = "mean" in json.loads(session.document)["statistics"]
    may_be_published = expected.counts >= plan.roster.policy.contributor_threshold
    if result["protections"]["mode"] == "exact":
        expected_counts = expected.counts
        expected_means = np.where(
            may_be_published, expected.sums / np.maximum(counts * CENTS_PER_DOLLAR, 1), np.nan
        )
    else:
        expected_counts, expected_means = _add_contributions(plan, session, outcome, counted, liars)
        expected_counts = np.minimum(expected_counts, plan.roster.member_count)
        is_withheld = np.isnan(means)
        expected_counts[is_withheld], expected_means[is_withheld] = counts[is_withheld], np.nan
        assert is_withheld[~may_be_published].all(), "a thin lane is published"
        withheld_share = is_withheld[expected.counts >= 8 + len(liars)].mean()
        assert not has_means or withheld_share < 0.03, (
            f"{withheld_share:.1%} of the common lanes are withheld"
        )
    np.testing.assert_array_equal(counts, expected_counts)
    if has_means:
        np.testing.assert_allclose(means, expected_means, rtol=1e-12)


def _add_contributions(
    plan: ClusterPlan, session: BenchmarkSession, data: bytes, counted: list[int], liars: set[int]
) -> tuple[np.ndarray, np.ndarray]:
    """Return the counts and means. The plan has every member's key, and with it the random weights."""
    outcome = verify_outcome(plan.roster, data).outcome
    layout = outcome.create_part(plan.roster).layouts[-1]
    instance_id = outcome.progress.passes[-1].instance_id
    session_index = outcome.progress.passes[-1].session_index
    totals = np.zeros((3, len(session.market.lane_names)))
    for member in counted:
        if member in liars:
            part = layout.create_extreme_contribution()
        else:
            secrets = derive_input_secrets(plan.get_identity(member), instance_id, session_index)
            part = layout.compute_contribution(session.market.get_submission(member), *secrets)
        totals += np.where(part.present, [part.counts, part.weights, part.costs - part.centers], 0)
    counts, weights, offsets = totals
    means = part.centers + offsets / np.where(weights > 0, weights, np.nan)
    means = np.clip(means, session.market.minimum_costs, session.market.maximum_costs) / CENTS_PER_DOLLAR
    return np.floor(counts + 1e-9).astype(np.int64), means
