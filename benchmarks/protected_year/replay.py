"""Repeats a cluster's sessions without its liars, with the noise that its honest members drew."""

from collections.abc import Mapping

import numpy as np

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.submission import Submission
from peermean.testing.topic import Topic


def get_figure_name(opened: OpenedSession) -> str:
    return "mean" if opened.spec.objective is None else "price"


class Replay(Topic):
    """Has its own history, so the liars' effect on earlier periods is removed too."""

    def replay_session(
        self,
        roster: Roster,
        opened: OpenedSession,
        submissions: Mapping[int, Submission],
        identities: Mapping[int, Identity],
    ) -> np.ndarray:
        """Return the prices, or else the means, of those `submissions` that `opened` counts."""
        self._session_id, self._identities = opened.part.progress.session_id, identities
        self.member_count = len(roster.members)
        counted = submissions.keys() & opened.counted
        rows = [submissions[member] if member in counted else None for member in range(self.member_count)]
        session = self.run_session(opened.spec, rows)
        return session.get_column(get_figure_name(opened))

    def derive_secrets(self, member: int) -> tuple[bytes, bytes]:
        return derive_input_secrets(self._identities[member], self._session_id)
