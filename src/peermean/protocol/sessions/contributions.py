"""Reproduces a member's contribution to a result from the outcome, its key and its submission."""

import numpy as np

from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.dealing.input_secrets import derive_input_secrets
from peermean.protocol.sessions.outcome import decode_outcome, list_counted
from peermean.statistics.contribution import Contribution
from peermean.statistics.contribution_report import ContributedLane, ContributionReport
from peermean.statistics.protected.band_layout import BandLayout
from peermean.statistics.submission import Submission


class LastPass:
    """The pass from which every figure follows. `data` is an outcome that has been verified."""

    def __init__(self, roster: Roster, data: bytes) -> None:
        outcome = decode_outcome(data)
        if outcome is None:
            raise ConflictError("the session finished under version 0.1.0; only its submission can be read")
        if outcome.progress.refusal is not None:
            raise ConflictError(f"the session was refused: {outcome.progress.refusal}")
        self.part = outcome.create_part(roster)
        self.spec = self.part.plan.spec
        self.layout = self.part.plan.get_last_layout(self.part.totals)
        self._result = outcome.progress.passes[-1]
        self.counted = list_counted(roster, self._result)

    def compute_contribution(self, identity: Identity, submission: Submission) -> Contribution:
        secrets = derive_input_secrets(identity, self._result.instance_id, self._result.session_index)
        return self.layout.compute_contribution(submission, *secrets)

    def describe_contribution(self, identity: Identity, submission: Submission) -> ContributionReport:
        spec, contribution = self.spec, self.compute_contribution(identity, submission)
        costs = {
            "submitted_cost": submission.costs,
            "cost": contribution.costs,
            "center": contribution.centers,
            "slope_prices": contribution.slope_prices,
        }
        if isinstance(self.layout, BandLayout):
            half_widths = self.layout.encoding.cost_scale.limits
            costs["band_min"] = np.maximum(contribution.centers - half_widths, spec.minimums)
            costs["band_max"] = np.minimum(contribution.centers + half_widths, spec.maximums)
        columns = {name: None if values is None else values / spec.scale for name, values in costs.items()}
        columns |= {"count": contribution.counts, "weight": contribution.weights}
        columns["slopes"] = contribution.slopes
        indexes = np.flatnonzero(contribution.present)
        rows = {name: values[indexes].tolist() for name, values in columns.items() if values is not None}
        if spec.needs_volumes and submission.volumes is not None:
            rows["submitted_volume"] = submission.volumes[indexes].tolist()
            rows["volume"] = contribution.volumes[indexes].tolist()
        if contribution.volume_caps is not None:
            rows["volume_cap"] = contribution.volume_caps[indexes].tolist()
        lanes = [
            ContributedLane(spec.lane_names[index], **dict(zip(rows, values, strict=True)))
            for index, *values in zip(indexes.tolist(), *rows.values(), strict=True)
        ]
        return ContributionReport(
            self.part.progress.session_id.hex(), lanes, self.layout.list_limits(submission)
        )


def build_contribution_report(
    roster: Roster, identity: Identity, outcome: bytes, submission: Submission | None
) -> ContributionReport:
    """`submission` is None if the node does not hold the one that it had at the session's close."""
    last_pass = LastPass(roster, outcome)
    if roster.get_index(identity.name) not in last_pass.counted:
        raise ConflictError(f"the result does not count {identity.name}, so it contributed nothing")
    if submission is None:
        raise ConflictError("this node has lost data, so it cannot tell which submission was counted")
    return last_pass.describe_contribution(identity, submission)
