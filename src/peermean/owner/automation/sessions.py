"""What standing submissions and the answers to later passes need of a member's sessions."""

from collections.abc import Callable, Container
from typing import NamedTuple, Protocol

from peermean.api.documents import SessionInfo
from peermean.files.costs.submissions import ParsedFile
from peermean.owner.automation.standing_notices import NoticeStore
from peermean.owner.inputs import FileParser
from peermean.owner.sessions import MemberSessions
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.projection import find_unchanged_lanes, project_submission
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission


class AutomaticInput(NamedTuple):
    """An input from a standing rule. `parsed` was read under the terms `approved`."""

    approved: SessionSpec
    parsed: ParsedFile
    max_repeats: int | None
    on_stored: Callable[[Submission], None] = lambda _: None
    """It gets the input on the session's lanes. Its writes commit atomically with that."""

    def project_input(self, spec: SessionSpec) -> tuple[ParsedFile, StandingRequest, int]:
        """Return the input on the lanes of `spec`, its request, and the number of unapproved lanes."""
        submission, indexes = self.parsed.submission, find_unchanged_lanes(self.approved, spec)
        standing = StandingRequest(summarize_submission(self.approved, submission), self.max_repeats)
        parsed = ParsedFile(project_submission(submission, indexes), self.parsed.report)
        return parsed, standing, int((indexes < 0).sum())


class AutomaticSessions(MemberSessions, Protocol):
    """The unfinished sessions, and the other sessions of their periods, are loaded."""

    @property
    def uploads(self) -> FileParser: ...

    standing_notices: NoticeStore

    def list_unfinished_sessions(self) -> list[SessionInfo]: ...

    def list_inputs_without_origin(self, topics: Container[str]) -> list[str]:
        """Return the open sessions of `topics` for which `PeriodLocks.lacks_origin` holds."""

    def accepts_automatic_input(self, session_id: str) -> bool:
        """See `SubmissionStore.accepts_automatic_input`."""

    def is_session_open(self, session_id: str) -> bool: ...

    def is_withdrawn(self, session_id: str) -> bool: ...

    def has_automatic_call(self, session_id: str) -> bool:
        """Return whether an automatic input to the session is stored, and not committed yet."""

    async def request_endorsement(self, session_id: str) -> None:
        """Confirm with other members that the store lacks no request to the session."""

    def select_standing_terms(self, session_id: str, checks_period_format: bool) -> SessionSpec:
        """Return the specification to read a standing file with, or raise why the session gets none."""

    async def submit_automatic_input(self, session_id: str, automatic: AutomaticInput) -> None:
        """Submit on the lanes that the session has kept, and return before the input is committed."""

    async def submit_pass_answer(
        self, session_id: str, answer: Submission, standing: StandingRequest
    ) -> None:
        """Like `submit_automatic_input`, for a later pass of a profit session."""
