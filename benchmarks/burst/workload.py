"""The sessions of one run, each with fresh data, and the check of their results."""

import json
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from peermean.protocol.instance.composition import InstanceKey
from peermean.protocol.sessions.announcement import Announcement
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.testing.cluster_plan import ClusterPlan
from peermean.testing.freight import CENTS_PER_DOLLAR, Market, generate_market


@dataclass
class BenchmarkSession:
    market: Market
    document: bytes
    session_id: str
    rotation_seed: bytes
    closed_at: float = 0.0
    submitters: set[int] = field(default_factory=set)


def create_session(
    plan: ClusterPlan, sequence: int, lane_count: int, dense: bool, extra_fields: dict[str, Any]
) -> BenchmarkSession:
    """Every host computes the ID that the organizer's announcement number `sequence` will have."""
    market = generate_market(plan.node_count, lane_count, plan.seed * 100_000 + sequence, dense)
    document = json.dumps(market.get_spec_document("benchmark", str(sequence), **extra_fields)).encode()
    announcement = Announcement(0, sequence, encode_spec(decode_spec(document)))
    session_id = announcement.compute_session_id(plan.roster).hex()
    return BenchmarkSession(
        market, document, session_id, InstanceKey(sequence, 0, 0).compute_rotation_seed(plan.roster)
    )


def check_result(plan: ClusterPlan, session: BenchmarkSession, result: dict[str, Any]) -> list[int]:
    """Compare every count and mean with the direct computation. Return the counted members."""
    counted = [plan.roster.get_index(name) for name in result["counted"]]
    liars = [index for index, strategy in plan.strategies.items() if strategy == "max-input"]
    expected = session.market.compute_expected(counted, liars)
    is_published = expected.counts >= plan.roster.policy.contributor_threshold
    expected_means = np.where(
        is_published, expected.sums / np.maximum(expected.counts * CENTS_PER_DOLLAR, 1), np.nan
    )
    np.testing.assert_array_equal([lane["count"] for lane in result["lanes"]], expected.counts)
    if "mean" in json.loads(session.document)["statistics"]:
        means = np.array([lane["mean"] for lane in result["lanes"]], dtype=np.float64)
        np.testing.assert_allclose(means, expected_means, rtol=1e-14)
    return counted
