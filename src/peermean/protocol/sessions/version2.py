"""The structures of outcome format 2, in which a session had one or more passes. They never change."""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.instance.results import SessionOpening
from peermean.protocol.phases.certification.messages import ResultCertificate
from peermean.protocol.sessions.announcement import Announcement
from peermean.statistics.spec import decode_encoded_spec
from peermean.statistics.version2.session import FinishedSession


class SessionProgress(msgspec.Struct, array_like=True, frozen=True):
    session_id: bytes
    history_id: bytes
    history: bytes
    history_generation: int
    is_first_session: bool
    passes: tuple[SessionOpening, ...] = ()
    refusal: str | None = None
    is_final: bool = False
    first_noisy_pass_index: int | None = None

    @property
    def opening(self) -> SessionOpening | None:
        return self.passes[-1] if self.passes and self.refusal is None else None

    def compute_digest(self) -> bytes:
        return compute_digest("session progress", self)


class Outcome(msgspec.Struct):
    roster_id: bytes
    announcement: Announcement
    progress: SessionProgress
    certificate: ResultCertificate
    format_version: int = 2
    omission_proofs: tuple[bytes, ...] = ()

    def read_session(self, roster: Roster) -> FinishedSession:
        """An alliance's first session had no noise, unless its passes counted different members."""
        progress = self.progress
        noisy_index = (
            progress.first_noisy_pass_index if progress.is_first_session and not progress.history else 0
        )
        return FinishedSession(
            decode_encoded_spec(self.announcement.encoded_spec),
            roster.member_count,
            roster.policy.contributor_threshold,
            progress.history,
            [(item.total, item.opened_groups) for item in progress.passes],
            len(progress.passes) if noisy_index is None else noisy_index,
        )
