"""Reproduces a member's contribution to a result from the outcome, its key and its submission."""

import msgspec
import numpy as np

from peermean.errors import ConflictError
from peermean.frozen import contributions as frozen_contributions
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.protocol.sessions.outcome import Outcome, is_frozen_outcome, list_counted
from peermean.statistics.contribution import Contribution
from peermean.statistics.contribution_report import ContributedLane, ContributionReport
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.submission import Submission


class OpenedSession:
    """The layout and the counted members of a result. `data` is a verified outcome of the current format."""

    def __init__(self, roster: Roster, data: bytes) -> None:
        self.part = msgspec.msgpack.decode(data, type=Outcome).create_part(roster)
        self.counted = list_counted(roster, self.part.opening)
        self.spec, self.layout = self.part.plan.spec, self.part.layout

    def compute_contribution(self, identity: Identity, submission: Submission) -> Contribution:
        secrets = derive_input_secrets(identity, self.part.progress.session_id)
        return self.layout.compute_contribution(submission, *secrets)

    def describe_contribution(self, identity: Identity, submission: Submission) -> ContributionReport:
        spec, contribution = self.spec, self.compute_contribution(identity, submission)
        costs = {
            "submitted_cost": submission.costs * 1.0,
            "cost": contribution.costs,
            "center": np.zeros(spec.lane_count),
        }
        if isinstance(self.layout, ProtectedLayout):
            classes = self.layout.open_classes(self.part.totals.total, self.part.totals.opened_groups)
            costs["center"] = self.layout.bands.centers * self.layout.bands.has_band
            costs["band_min"], costs["band_max"] = self.layout.get_band_ends(classes)
            limits = self.layout.list_limits(submission, classes)
            applied_caps = self.layout.get_caps("volume", classes) if spec.needs_volumes else None
        else:
            limits, applied_caps = self.layout.list_limits(submission), None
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
        return ContributionReport(self.part.progress.session_id.hex(), lanes, limits)


def build_contribution_report(
    roster: Roster, identity: Identity, outcome: bytes, submission: Submission | None
) -> ContributionReport:
    """`submission` is None if the node does not hold the one that it had at the session's close."""
    if is_frozen_outcome(outcome):
        encoded_submission = None if submission is None else submission.to_bytes()
        report = frozen_contributions.build_contribution_report(roster, identity, outcome, encoded_submission)
        return msgspec.convert(msgspec.to_builtins(report), ContributionReport)
    session = OpenedSession(roster, outcome)
    if roster.get_any_index(identity.name) not in session.counted:
        raise ConflictError(f"the result does not count {identity.name}, so it contributed nothing")
    if submission is None:
        raise ConflictError("this node has lost data, so it cannot tell which submission was counted")
    return session.describe_contribution(identity, submission)
