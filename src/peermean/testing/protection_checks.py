"""Checks the protections of protected results against each other."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.testing.lane_checks import Failure

Result = dict[str, Any]
CENTER_TOLERANCE = 0.002
"""Relative to the previous mean. The history stores centers with less precision."""


def is_usable_history(roster: Roster, result: Result, share_factor: float = 1.0) -> bool:
    share = share_factor * roster.policy.session_policy.min_history_share
    return len(result["counted"]) >= share * roster.member_count


def check_band_origin(
    opened: OpenedSession, roster: Roster, ancestors: Iterable[Result]
) -> Iterator[Failure]:
    """Only a result with `min_history_share` places bands. `ancestors` are in order of precedence."""
    if origins := [item for item in ancestors if is_usable_history(roster, item)]:
        threshold = roster.policy.contributor_threshold
        # Each lane has the first origin that opened it, which comes last here.
        lanes = [lane for item in origins[:0:-1] for lane in item["lanes"] if lane["count"] >= threshold]
        lanes += [
            lane for lane in origins[0]["lanes"] if lane["count"] >= threshold or lane.get("mean") is not None
        ]
        yield from check_band_centers(opened, {"lanes": lanes})
    elif isinstance(opened.layout, ProtectedLayout) and opened.layout.bands.has_band.any():
        yield "protection", "a lane has a band, but no earlier result counted min_history_share"


def check_band_sources(opened: OpenedSession, roster: Roster, results: Iterable[Result]) -> Iterator[Failure]:
    """Each band is from one of the topic's `results` that counted `min_history_share` and opened its lane."""
    if not isinstance(opened.layout, ProtectedLayout):
        return
    bands = opened.layout.bands
    centers = {
        opened.spec.lane_names[index]: bands.centers[index] / opened.spec.scale
        for index in np.flatnonzero(bands.has_band)
    }
    for result in results:
        for lane in result["lanes"] if is_usable_history(roster, result) else ():
            if lane["lane"] in centers and lane["count"] >= roster.policy.contributor_threshold:
                mean = lane.get("mean")
                if mean is None or abs(centers[lane["lane"]] - mean) <= CENTER_TOLERANCE * abs(mean):
                    del centers[lane["lane"]]
    for name, center in list(centers.items())[:1]:
        yield "protection", f"lane {name!r} has center {center} from no result with min_history_share"


def check_band_centers(opened: OpenedSession, earlier_result: Result) -> Iterator[Failure]:
    """Each band of a lane that `earlier_result` published is centered on that mean."""
    if not isinstance(opened.layout, ProtectedLayout):
        return
    means = {lane["lane"]: lane.get("mean") for lane in earlier_result["lanes"]}
    expected = np.array(list(map(means.get, opened.spec.lane_names)), np.float64)
    centers = np.where(opened.layout.bands.has_band, opened.layout.bands.centers, np.nan) / opened.spec.scale
    for index in np.flatnonzero(np.abs(centers - expected) > CENTER_TOLERANCE * np.abs(expected))[:1]:
        lane = opened.spec.lane_names[index]
        yield "protection", f"lane {lane!r} has center {centers[index]} after a mean of {expected[index]}"


def check_protections(
    roster: Roster, results: Mapping[str, Result], protected_ids: Collection[str]
) -> Iterator[tuple[str, str]]:
    """Yield the session ID and a description for each missing protection. `results` are by session ID."""
    for session_id in protected_ids:
        result = results[session_id]
        if not result["protections"]["has_bands"]:
            yield session_id, "the result of a protected session has no bands"
        if not result["protections"]["has_random_weights"]:
            yield session_id, "the result of a protected session has no noise"
        if (history_id := result["history_session"]) is not None:
            earlier = results.get(history_id)
            if (
                earlier is None
                or earlier["topic"] != result["topic"]
                or not (earlier["protections"]["mode"] == "exact" or is_usable_history(roster, earlier, 0.5))
            ):
                yield session_id, f"history {history_id} is no result of the topic with enough members"
