"""Repeats a cluster's sessions without its liars, with the noise that its honest members drew."""

from collections.abc import Mapping

import numpy as np

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.dealing.input_secrets import derive_input_secrets
from peermean.protocol.sessions.contributions import LastPass
from peermean.statistics.submission import Submission
from peermean.testing.topic import Topic


def get_figure_name(last_pass: LastPass) -> str:
    return "mean" if last_pass.spec.objective is None else "price"


class Replay(Topic):
    """Has its own history, so the liars' effect on earlier periods is removed too."""

    def replay_session(
        self,
        roster: Roster,
        last_pass: LastPass,
        submissions: Mapping[int, Submission],
        identities: Mapping[int, Identity],
    ) -> np.ndarray:
        """Return the prices, or else the means, of those `submissions` that `last_pass` counts."""
        self._passes, self._identities = last_pass.part.progress.passes, identities
        self.member_count = len(roster.members)
        self.is_first_session = not last_pass.part.plan.has_noise(len(self._passes) - 1)
        counted = submissions.keys() & last_pass.counted
        rows = [submissions[member] if member in counted else None for member in range(self.member_count)]
        session = self.run_session(last_pass.spec, rows)
        return session.get_column(get_figure_name(last_pass))

    def derive_secrets(self, pass_index: int, member: int) -> tuple[bytes, bytes]:
        """If liars change the number of passes, the last passes differ in noise, which adds to the shift."""
        result = self._passes[min(pass_index, len(self._passes) - 1)]
        return derive_input_secrets(self._identities[member], result.instance_id, result.session_index)
