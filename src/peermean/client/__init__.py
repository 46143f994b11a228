"""A typed client for the HTTP API of a node.

    with Client.from_config("peermean.toml") as client:
        client.submit_file(session_id, "costs.xlsx")
        result = client.wait_for_result(session_id)

Methods raise the classes of `peermean.errors`. Every write is idempotent, so it is safe to repeat a call that
raised UnavailableError.

A submission or withdrawal waits for `wait_seconds`, or by default while it can advance. It then raises
RequestQueuedError, and continues without its caller.
"""

import contextlib
import functools
import math
import time
from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from peermean.api.documents import (
    DEFAULT_PERIOD_COUNT,
    SUBMISSION_MEDIA_TYPE,
    AnnouncementQuery,
    ComparisonQuery,
    CostDefinition,
    CreatedSession,
    EarlierResults,
    Health,
    NodeInfo,
    ParticipationReport,
    Schedule,
    ScheduleList,
    SessionInfo,
    SessionList,
    SessionListQuery,
    StoredInput,
    SubmissionReceipt,
    Turnout,
)
from peermean.api.input_headers import InputHeaders
from peermean.api.monitoring import Alert, AlertList, LinkedMember, LinkedMemberList
from peermean.api.passes import PassAnswer, PassQuestion, PriceReport
from peermean.api.proposals import CreatedInvitation, ProposalInfo, ProposalList, ProposalRequest
from peermean.api.terms import TermsReview
from peermean.client.connection import RETRY_INTERVAL_SECONDS
from peermean.client.connection import WaitTimeoutError as WaitTimeoutError
from peermean.client.connection import retry_requests as retry_requests
from peermean.client.inputs import InputConnection
from peermean.errors import (
    ConflictError,
    InvalidInputError,
    PeermeanError,
    RequestQueuedError,
    UnavailableError,
)
from peermean.files.layouts import LayoutPreview
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions
from peermean.files.previews import SubmissionPreview, SubmittedLane
from peermean.files.reports.comparisons import Comparison
from peermean.files.reports.results import export_dataframe
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.results import SessionResult

if TYPE_CHECKING:
    import pandas

    from peermean.statistics.curves import Curve
    from peermean.statistics.profit.fleet import Fleet, LinkedCost
    from peermean.statistics.spec import SessionSpec
    from peermean.statistics.submission import Submission

_LONG_POLL_SECONDS = 10.0
FileSource = bytes | str | PathLike[str]
"""The content of a file, or its path."""


class SubmissionsError(PeermeanError):
    """Some files of `submit_files` have failed. `receipts` and `errors` are keyed by session ID."""

    def __init__(self, receipts: dict[str, SubmissionReceipt], errors: dict[str, PeermeanError]) -> None:
        queued = [error for error in errors.values() if isinstance(error, RequestQueuedError)]
        causes = [f"session {key}: {error}" for key, error in errors.items() if error not in queued]
        total = len(errors) + len(receipts)
        parts = [f"{len(causes)} of {total} submissions failed: {'; '.join(causes)}"] if causes else []
        parts += (
            [f"{len(queued)} of {total} submissions are queued; for example, {queued[0]}"] if queued else []
        )
        super().__init__(". ".join(parts))
        self.receipts = receipts
        self.errors = errors


class SessionRefusedError(PeermeanError):
    """The members agreed to end the session without a result."""


class Client(InputConnection):
    """One method for each route of the HTTP API. `Connection` describes the arguments."""

    def create_session(self, spec: "SessionSpec | Mapping[str, Any]", allow_repeat: bool = False) -> str:
        """Announce a session and return its identifier. Only an organizer's node can.

        Without `allow_repeat`, raise ConflictError if another session of the period is open.
        """
        query = msgspec.to_builtins(AnnouncementQuery(allow_repeat=allow_repeat))
        return self._request_document(
            CreatedSession, "POST", "/v1/sessions", msgspec.json.encode(spec), "application/json", query
        ).id

    def create_session_from_file(self, file: FileSource, query: AnnouncementQuery) -> str:
        """Like `create_session`, from a CSV or xlsx file of lanes, or from a JSON session document."""
        data = _read_source(file)
        if not data and not isinstance(file, bytes):  # With `copy_from`, an empty body keeps the lanes.
            raise InvalidInputError(f"the file {file} is empty")
        return self._request_document(
            CreatedSession, "POST", "/v1/sessions", data, query=msgspec.to_builtins(query)
        ).id

    def copy_session(self, session_id: str, period: str) -> str:
        """Announce the session's lanes and parameters for `period`, without `closes_at`."""
        return self.create_session_from_file(b"", AnnouncementQuery(period=period, copy_from=session_id))

    def submit_file(
        self,
        session_id: str,
        file: FileSource,
        options: ReadOptions = DEFAULT_OPTIONS,
        allow_repeat: bool = False,
        wait_seconds: float | None = None,
    ) -> SubmissionReceipt:
        """Submit or correct this member's CSV, TSV or xlsx file. It returns once the input holds."""
        query = options.query_parameters | {"allow_repeat": allow_repeat}
        headers = InputHeaders(wait_seconds, _get_file_name(file))
        return self._send_input_request(
            SubmissionReceipt, "PUT", session_id, headers, _read_source(file), query=query
        )

    def submit_files(
        self,
        files: Mapping[str, FileSource],
        options: ReadOptions = DEFAULT_OPTIONS,
        allow_repeat: bool = False,
        wait_seconds: float | None = None,
    ) -> dict[str, SubmissionReceipt]:
        """Submit a file per session ID. They share their messages, which is much cheaper than a loop.

        A rejected file does not stop the others. If any has failed, raise SubmissionsError afterward.
        """
        contents: dict[str, bytes] = {}
        results: dict[str, SubmissionReceipt | PeermeanError] = {}
        for session_id, file in files.items():
            try:
                contents[session_id] = _read_source(file)
            except InvalidInputError as error:
                results[session_id] = error
        file_names = {session_id: _get_file_name(file) for session_id, file in files.items()}
        if self._light_transport and self._is_in_process:
            uploads = {key: (data, file_names[key]) for key, data in contents.items()}
            headers = self._build_age_header() | InputHeaders(wait_seconds).format()
            results |= self._light_transport.submit_files(uploads, options, allow_repeat, headers)
        else:
            query = options.query_parameters | {"allow_repeat": allow_repeat}
            results |= self._send_files(contents, file_names, query, wait_seconds)
        receipts = {key: item for key, item in results.items() if isinstance(item, SubmissionReceipt)}
        if errors := {key: item for key, item in results.items() if isinstance(item, PeermeanError)}:
            raise SubmissionsError(receipts, errors)
        return receipts

    def submit_input(
        self,
        session_id: str,
        submission: "Submission",
        allow_repeat: bool = False,
        approve_terms: bool = False,
        wait_seconds: float | None = None,
    ) -> SubmissionReceipt:
        """Submit or correct this member's input as arrays in catalog order."""
        query = {"allow_repeat": allow_repeat} | ({"approve_terms": session_id} if approve_terms else {})
        headers = InputHeaders(wait_seconds)
        return self._send_input_request(
            SubmissionReceipt, "PUT", session_id, headers, submission.to_bytes(), SUBMISSION_MEDIA_TYPE, query
        )

    def submit_curves(
        self,
        session_id: str,
        curves: Mapping[str, "Curve"],
        allow_repeat: bool = False,
        approve_terms: bool = False,
        wait_seconds: float | None = None,
    ) -> SubmissionReceipt:
        """Submit a convex curve for each served lane: a function of the price, or (price, cost) points."""
        from peermean.statistics.curves import tabulate_curves

        with self._date_requests() as client:
            submission = tabulate_curves(client.get_spec(session_id), curves)
            return client.submit_input(session_id, submission, allow_repeat, approve_terms, wait_seconds)

    def submit_fleet(
        self,
        session_id: str,
        fleet: "Fleet",
        linked_cost: "LinkedCost | None" = None,
        allow_repeat: bool = False,
        approve_terms: bool = False,
        wait_seconds: float | None = None,
    ) -> SubmissionReceipt:
        """Submit to a profit session. With `linked_cost`, pass that to `wait_for_prices` afterward."""
        with self._date_requests() as client:
            submission = fleet.create_submission(client.get_spec(session_id), linked_cost)
            return client.submit_input(session_id, submission, allow_repeat, approve_terms, wait_seconds)

    def preview_file(
        self,
        session_id: str,
        file: FileSource,
        options: ReadOptions = DEFAULT_OPTIONS,
        allow_repeat: bool = False,
    ) -> SubmissionPreview:
        """Return what `submit_file` would submit, or raise what it would raise. Nothing is stored."""
        query = options.query_parameters | {"allow_repeat": allow_repeat}
        return self._request_document(
            SubmissionPreview, "POST", f"/v1/sessions/{session_id}/preview", _read_source(file), query=query
        )

    def preview_layout(
        self, session_id: str, file: FileSource, options: ReadOptions = DEFAULT_OPTIONS
    ) -> LayoutPreview:
        """Return each column's role and the open questions. The session's ranges are not checked."""
        path, query = f"/v1/sessions/{session_id}/input/layout", options.query_parameters
        return self._request_document(LayoutPreview, "POST", path, _read_source(file), query=query)

    def get_terms(self, session_id: str, lists_all: bool = False) -> TermsReview:
        """Return what differs from the topic's session that this member last submitted to, or every term."""
        path = f"/v1/sessions/{session_id}/terms"
        return self._request_document(TermsReview, "GET", path, query={"all": lists_all})

    def approve_terms(self, session_id: str) -> TermsReview:
        """Approve the session's ranges and markets, so that no input to it needs `approve_terms`."""
        return self._request_document(TermsReview, "POST", f"/v1/sessions/{session_id}/terms/approve")

    def withdraw_input(self, session_id: str, wait_seconds: float | None = None) -> SessionInfo:
        """Take back this member's input before the close. A standing submission does not restore it."""
        return self._send_input_request(SessionInfo, "DELETE", session_id, InputHeaders(wait_seconds))

    def close_session(self, session_id: str) -> SessionInfo:
        """End the submission window. Only the node that announced the session can."""
        return self._request_document(SessionInfo, "POST", f"/v1/sessions/{session_id}/close")

    def cancel_session(self, session_id: str) -> SessionInfo:
        """Return once the members have refused the session. Raise ConflictError if it is too late."""
        return self._request_document(SessionInfo, "POST", f"/v1/sessions/{session_id}/cancel")

    def get_turnout(self, session_id: str) -> Turnout:
        """Return roughly how many members have submitted. Only the node that announced the session can."""
        return self._get_document(f"/v1/sessions/{session_id}/turnout", Turnout)

    def schedule_topic(
        self,
        session_id: str,
        every: Literal["day", "week", "month", "quarter"],
        open_hours: float,
        period_offset: int = 0,
        delay_hours: float = 0.0,
    ) -> Schedule:
        """Announce the session's specification again in every period. It replaces the topic's schedule."""
        query = {
            "every": every,
            "open_hours": open_hours,
            "period_offset": period_offset,
            "delay_hours": delay_hours,
        }
        return self._request_document(Schedule, "PUT", f"/v1/sessions/{session_id}/schedule", query=query)

    def unschedule_topic(self, topic: str) -> None:
        self._request_bytes("DELETE", "/v1/schedules", query={"topic": topic})

    def list_schedules(self) -> list[Schedule]:
        return self._get_document("/v1/schedules", ScheduleList).schedules

    def fetch_earlier_results(self) -> EarlierResults:
        """Fetch and verify the results from before this member joined. They then read like any others."""
        return self._request_document(EarlierResults, "POST", "/v1/earlier-results")

    def get_roster(self, version: int) -> bytes:
        """Return the file of an installed or fetched roster version, for `peermean verify`."""
        return self._request_bytes("GET", "/v1/roster", query={"version": version})

    def propose_changes(self, request: ProposalRequest) -> ProposalInfo:
        """Propose a change of the roster, and approve it as this member."""
        return self._request_document(
            ProposalInfo, "POST", "/v1/roster/proposals", msgspec.json.encode(request), "application/json"
        )

    def list_proposals(self) -> list[ProposalInfo]:
        return self._get_document("/v1/roster/proposals", ProposalList).proposals

    def get_proposal(self, proposal_id: str, wait_seconds: float = 0.0) -> ProposalInfo:
        """Return the proposal's state, as soon as it has applied or after `wait_seconds`."""
        return self._get_document(f"/v1/roster/proposals/{proposal_id}", ProposalInfo, wait=wait_seconds)

    def approve_proposal(self, proposal_id: str) -> ProposalInfo:
        return self._request_document(ProposalInfo, "POST", f"/v1/roster/proposals/{proposal_id}/approve")

    def veto_proposal(self, proposal_id: str) -> ProposalInfo:
        return self._request_document(ProposalInfo, "POST", f"/v1/roster/proposals/{proposal_id}/veto")

    def wait_for_proposal(self, proposal_id: str, timeout_seconds: float = 600.0) -> ProposalInfo:
        """Return the proposal's state once it is applied or withdrawn, or after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            remaining_seconds = max(deadline - time.monotonic(), 0)
            try:
                proposal = self.get_proposal(proposal_id, min(remaining_seconds, _LONG_POLL_SECONDS))
                if proposal.status in ("applied", "withdrawn") or not remaining_seconds:
                    return proposal
            except UnavailableError:  # A node restarts when it adopts its new key.
                if not remaining_seconds:
                    raise
                time.sleep(RETRY_INTERVAL_SECONDS)

    def create_invitation(self, name: str) -> CreatedInvitation:
        """Invite a carrier. This replaces an earlier invitation for `name`."""
        return self._request_document(
            CreatedInvitation, "POST", "/v1/roster/invitations", query={"name": name}
        )

    def get_session(self, session_id: str, wait_seconds: float = 0.0) -> SessionInfo:
        """Return the session's state, as soon as it is final or after `wait_seconds`."""
        return self._get_document(f"/v1/sessions/{session_id}", SessionInfo, wait=wait_seconds)

    def list_sessions(self) -> list[SessionInfo]:
        return self._get_document("/v1/sessions", SessionList).sessions

    def get_session_page(self, query: SessionListQuery) -> SessionList:
        """Return the newest `query.limit` matching sessions, oldest first, and the cursor of older ones."""
        return self._get_document("/v1/sessions", SessionList, **msgspec.to_builtins(query))

    def get_spec(self, session_id: str) -> "SessionSpec":
        from peermean.statistics.spec import SessionSpec  # Loads numpy.

        return self._get_document(f"/v1/sessions/{session_id}/spec", SessionSpec)

    def get_cost_definition(self, session_id: str) -> CostDefinition:
        """Return two fields of `get_spec`, without loading numpy."""
        return self._get_document(f"/v1/sessions/{session_id}/spec", CostDefinition)

    def get_input(self, session_id: str) -> list[SubmittedLane]:
        """Return this member's stored submission."""
        return self._get_document(f"/v1/sessions/{session_id}/input", StoredInput).lanes

    def get_template(self, session_id: str, file_format: Literal["csv", "xlsx"] = "csv") -> bytes:
        """Return a file with the catalog's lanes and empty costs."""
        return self._request_bytes(
            "GET", f"/v1/sessions/{session_id}/template", query={"format": file_format}
        )

    def get_result(self, session_id: str) -> SessionResult:
        """Return the result. Raise ConflictError unless the session is done."""
        return self._get_document(f"/v1/sessions/{session_id}/result", SessionResult)

    def get_contribution(self, session_id: str) -> ContributionReport:
        """Return what this member contributed. Raise ConflictError unless a result counts it."""
        return self._get_document(f"/v1/sessions/{session_id}/contribution", ContributionReport)

    def export_result(self, session_id: str, file_format: Literal["json", "csv", "xlsx"] = "json") -> bytes:
        return self._request_bytes("GET", f"/v1/sessions/{session_id}/result", query={"format": file_format})

    def get_dataframe(self, session_id: str) -> "pandas.DataFrame":
        """Return the result with one row per lane. It needs the extra `peermean[pandas]`."""
        return export_dataframe(msgspec.json.decode(self.export_result(session_id)))

    def get_comparison(self, session_id: str, query: ComparisonQuery | None = None) -> Comparison:
        """Return this member's costs beside the result, and the change since the previous period."""
        parameters = msgspec.to_builtins(query or {})
        return self._get_document(f"/v1/sessions/{session_id}/comparison", Comparison, **parameters)

    def get_history(
        self, topic: str, period_count: int = DEFAULT_PERIOD_COUNT, query: ComparisonQuery | None = None
    ) -> Comparison:
        """Like `get_comparison`, for the latest `period_count` periods of `topic`."""
        parameters = msgspec.to_builtins(query or {})
        return self._get_document("/v1/history", Comparison, topic=topic, periods=period_count, **parameters)

    def get_outcome(self, session_id: str) -> bytes:
        """Return the certified outcome, for `peermean verify`."""
        return self._request_bytes("GET", f"/v1/sessions/{session_id}/outcome")

    def wait_for_announcement(self, session_id: str, timeout_seconds: float = math.inf) -> SessionInfo:
        """Return once the node knows the session."""
        return self._wait_for_status(session_id, timeout_seconds, until_final=False)

    def wait_for_input(self, session_id: str, timeout_seconds: float = math.inf) -> SessionInfo:
        """Return once `input_state` is not `pending`, from when on it is safe to switch the node off."""

        def get_settled_session() -> SessionInfo:
            session = self.get_session(session_id)
            if session.input_state == "pending":
                raise UnavailableError("the input is pending")
            return session

        return retry_requests(get_settled_session, session_id, timeout_seconds, time.monotonic())

    def wait_until_final(self, session_id: str, timeout_seconds: float = math.inf) -> SessionInfo:
        """Return once the session is done or refused. The node may restart in the meantime."""
        return self._wait_for_status(session_id, timeout_seconds, until_final=True)

    def wait_for_result(self, session_id: str, timeout_seconds: float = math.inf) -> SessionResult:
        """Like `wait_until_final`, but return the result or raise SessionRefusedError."""
        start_seconds = time.monotonic()
        check_not_refused(self.wait_until_final(session_id, timeout_seconds))
        return retry_requests(
            functools.partial(self.get_result, session_id), session_id, timeout_seconds, start_seconds
        )

    def get_prices(self, session_id: str) -> PriceReport:
        """Return the passes of a profit session, and its prices if the last pass has ended."""
        return self._get_document(f"/v1/sessions/{session_id}/prices", PriceReport)

    def wait_for_prices(
        self, session_id: str, timeout_seconds: float = math.inf, linked_cost: "LinkedCost | None" = None
    ) -> PriceReport:
        """Return the final `get_prices`. `linked_cost` answers the passes.

        Raise SessionRefusedError, or UnavailableError if the session is `stalled`.
        """
        start_seconds = time.monotonic()
        check_not_refused(self.wait_until_final(session_id, timeout_seconds))

        def poll_report() -> PriceReport:
            if (report := self.get_prices(session_id)).is_final or report.status == "stalled":
                return report
            if linked_cost is not None and report.current_session:
                self._answer_pass(session_id, linked_cost)
            raise UnavailableError(f"{len(report.passes)} of {report.pass_count} passes have finished")

        report = retry_requests(poll_report, session_id, timeout_seconds, start_seconds)
        if not report.is_final:
            raise UnavailableError(
                f"session {session_id} is stalled: {report.reason}; its report has the prices after "
                f"{len(report.passes)} of {report.pass_count} passes"
            )
        return report

    def get_node(self, own_costs: bool = False) -> NodeInfo:
        """Return the node's state. Only with `own_costs` do its warnings quote this member's files."""
        return self._get_document("/v1/node", NodeInfo, **({"own_costs": True} if own_costs else {}))

    def get_health(self) -> Health:
        """Return the node's health. Raise UnavailableError only if the node does not answer."""
        response = self._send_request(self._http.build_request("GET", "/health"))
        try:
            return msgspec.json.decode(response.content, type=Health)
        except msgspec.DecodeError:
            raise UnavailableError(f"the server at {self.api_url} is not a peermean node") from None

    def list_alerts(self) -> list[Alert]:
        """Return the conditions of sessions that need the operator now."""
        return self._get_document("/v1/alerts", AlertList).alerts

    def list_linked_members(self) -> list[LinkedMember]:
        """Return what this member and each outbound-only one say about their nodes."""
        return self._get_document("/v1/linked-members", LinkedMemberList).members

    def get_report(self, session_count: int = 20) -> ParticipationReport:
        """Return the members that were absent or accused in the last `session_count` finished sessions."""
        return self._get_document("/v1/report", ParticipationReport, sessions=session_count)

    def get_exposure(self) -> ExposureReport:
        """Return what is left of the exposure budget for each set of costs that this member has submitted."""
        return self._get_document("/v1/exposure", ExposureReport)

    def get_metrics(self) -> dict[str, float]:
        """Return each Prometheus sample, by its name and labels."""
        lines = self._request_bytes("GET", "/metrics").decode().splitlines()
        samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    def _answer_pass(self, session_id: str, linked_cost: "LinkedCost") -> None:
        from peermean.statistics.profit.fleet import differentiate_cost  # Loads numpy.

        path = f"/v1/sessions/{session_id}/current-pass"
        with contextlib.suppress(ConflictError):  # The pass has this member's answer, or has closed.
            question = self._get_document(path, PassQuestion)
            answer = PassAnswer(question.number, differentiate_cost(linked_cost, question.loads).tolist())
            self._request_bytes("PUT", path, msgspec.json.encode(answer), "application/json")

    def _wait_for_status(self, session_id: str, timeout_seconds: float, until_final: bool) -> SessionInfo:
        start_seconds = time.monotonic()

        def poll_session() -> SessionInfo:
            remaining_seconds = max(0.0, start_seconds + timeout_seconds - time.monotonic())
            return self.get_session(
                session_id, min(_LONG_POLL_SECONDS, remaining_seconds) if until_final else 0.0
            )

        while True:
            session = retry_requests(poll_session, session_id, timeout_seconds, start_seconds)
            if session.is_final or not until_final:
                return session
            if time.monotonic() - start_seconds >= timeout_seconds:
                state = ": ".join(filter(None, (session.status, session.reason)))
                raise WaitTimeoutError(session_id, timeout_seconds, state, session)


def check_not_refused(session: SessionInfo) -> None:
    """Raise SessionRefusedError if `session` was refused."""
    if session.status == "refused":
        raise SessionRefusedError(f"session {session.id} was refused: {session.reason}")


def read_file(path: Path) -> bytes:
    """Read a file that the user named. Raise InvalidInputError if that fails."""
    try:
        return path.read_bytes()
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error


def _get_file_name(file: FileSource) -> str | None:
    return None if isinstance(file, bytes) else Path(file).name


def _read_source(file: FileSource) -> bytes:
    return file if isinstance(file, bytes) else read_file(Path(file))
