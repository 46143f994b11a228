"""Reproduces a member's contribution to a result of format 3 or 4 from its key and its submission."""

import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.frozen.sessions import read_slot_session
from peermean.frozen.statistics.contribution_report import ContributedLane, ContributionReport
from peermean.frozen.statistics.plan import PassTotals, Plan
from peermean.frozen.statistics.protected.layout import ProtectedLayout
from peermean.frozen.statistics.submission import Submission
from peermean.frozen.structures import SlotOutcome, decode_outcome, get_opening, read_format_version
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster


def build_contribution_report(
    roster: Roster, identity: Identity, data: bytes, encoded_submission: bytes | None
) -> ContributionReport:
    """`data` is a verified outcome. `encoded_submission` is None if the node has lost the counted one."""
    outcome = decode_outcome(data) if read_format_version(data) > 1 else None
    if not isinstance(outcome, SlotOutcome):
        raise ConflictError("the session finished before version 0.3.0; only its submission can be read")
    if identity.name not in get_opening(outcome).list_counted_names(roster):
        raise ConflictError(f"the result does not count {identity.name}, so it contributed nothing")
    if encoded_submission is None:
        raise ConflictError("this node has lost data, so it cannot tell which submission was counted")
    session_id, submission = outcome.progress.session_id, Submission.from_bytes(encoded_submission)
    secrets = compute_digest("input seed", identity.signing_seed, session_id), identity.noise_secret
    return describe_contribution(session_id, *read_slot_session(roster, outcome), submission, secrets)


def describe_contribution(
    session_id: bytes, plan: Plan, totals: PassTotals, submission: Submission, secrets: tuple[bytes, bytes]
) -> ContributionReport:
    """`secrets` are the session's random seed and the member's long-term noise secret."""
    spec, layout = plan.spec, plan.layout
    contribution = layout.compute_contribution(submission, *secrets)
    costs = {
        "submitted_cost": submission.costs * 1.0,
        "cost": contribution.costs,
        "center": np.zeros(spec.lane_count),
    }
    if isinstance(layout, ProtectedLayout):
        classes = layout.open_classes(totals.total, totals.opened_groups)
        costs["center"] = layout.bands.centers * layout.bands.has_band
        costs["band_min"], costs["band_max"] = layout.get_band_ends(classes)
        limits = layout.list_limits(submission, classes)
        applied_caps = layout.get_caps("volume", classes) if spec.needs_volumes else None
    else:
        limits, applied_caps = layout.list_limits(submission), None
    indexes = np.flatnonzero(contribution.present)
    rows = {name: (values[indexes] / spec.scale).tolist() for name, values in costs.items()}
    rows["count"] = rows["weight"] = contribution.counts[indexes].tolist()
    for name, table in (("slopes", contribution.slopes), ("slope_prices", contribution.slope_prices)):
        if table is not None:
            scale = spec.scale if name == "slope_prices" else 1
            rows[name] = [(table[index] / scale).tolist() for index in indexes.tolist()]
    if spec.needs_volumes and submission.volumes is not None:
        rows["submitted_volume"] = submission.volumes[indexes].tolist()
        rows["volume"] = contribution.volumes[indexes].tolist()
    if contribution.volume_caps is not None and applied_caps is not None:
        volumes = np.where(np.isnan(contribution.volume_caps), np.nan, contribution.volumes)
        for name, values in (("volume", volumes[indexes]), ("volume_cap", applied_caps[indexes])):
            rows[name] = np.where(np.isnan(values), np.array(None), values).tolist()
    lanes = [
        ContributedLane(spec.lane_names[index], **dict(zip(rows, values, strict=True)))
        for index, *values in zip(indexes.tolist(), *rows.values(), strict=True)
    ]
    return ContributionReport(session_id.hex(), lanes, limits)
