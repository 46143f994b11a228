"""The routes of the HTTP API. Each server registers them, and the OpenAPI description derives from them."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import msgspec

from peermean.api import documents, passes, proposals, terms
from peermean.api.monitoring import AlertList, LinkedMemberList
from peermean.errors import InvalidInputError
from peermean.files.layouts import LayoutPreview
from peermean.files.options import ReadOptions
from peermean.files.previews import SubmissionPreview
from peermean.files.reports.comparisons import Comparison
from peermean.files.reports.export import MEDIA_TYPES
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import SessionSpec

_BINARY = "application/octet-stream"
_SPREADSHEETS = (MEDIA_TYPES["csv"], MEDIA_TYPES["xlsx"])
_SESSION = "/v1/sessions/{id}"
_PROPOSALS = "/v1/roster/proposals"


@dataclass(frozen=True)
class Endpoint:
    """A body is listed as a JSON document's type, or as the media type of a file."""

    method: str
    path: str
    operation: str
    summary: str
    responses: tuple[type | str, ...]
    requests: tuple[type | str, ...] = ()
    queries: tuple[type, ...] = ()

    def check_query_names(self, names: Iterable[str]) -> None:
        """An ignored parameter, such as a misspelled `own_costs=false`, could disclose the member's costs."""
        known_names = self._query_names
        for name in names:
            if name not in known_names:
                raise InvalidInputError(
                    f"unknown query parameter {name[:80]!r}; this request takes "
                    f"{', '.join(known_names) or 'none'}"
                )

    @cached_property
    def _query_names(self) -> list[str]:
        return sorted(field.name for query in self.queries for field in msgspec.structs.fields(query))


ENDPOINTS = (
    Endpoint(
        "GET",
        "/health",
        "get_health",
        "Status 200 if the node is ready, else 503. Needs no token.",
        (documents.Health,),
    ),
    Endpoint("GET", "/metrics", "get_metrics", "Prometheus metrics.", ("text/plain",)),
    Endpoint("GET", "/v1/openapi.json", "get_openapi", "This description.", (dict,)),
    Endpoint(
        "GET",
        "/v1/node",
        "get_node",
        "The node's state, rosters and neighbors.",
        (documents.NodeInfo,),
        queries=(documents.NodeQuery,),
    ),
    Endpoint("GET", "/v1/alerts", "list_alerts", "The sessions that need the operator now.", (AlertList,)),
    Endpoint(
        "GET",
        "/v1/linked-members",
        "list_linked_members",
        "The releases, clocks and readiness of this member and the outbound-only ones.",
        (LinkedMemberList,),
    ),
    Endpoint(
        "GET",
        "/v1/report",
        "get_report",
        "The members that were absent, accused or slow in recent sessions.",
        (documents.ParticipationReport,),
        queries=(documents.ReportQuery,),
    ),
    Endpoint(
        "GET",
        "/v1/exposure",
        "get_exposure",
        "What is left of this member's exposure budget.",
        (ExposureReport,),
    ),
    Endpoint(
        "GET",
        "/v1/sessions",
        "list_sessions",
        "The known sessions, or one page of them.",
        (documents.SessionList,),
        queries=(documents.SessionListQuery,),
    ),
    Endpoint(
        "POST",
        "/v1/sessions",
        "create_session",
        "Announce a session. Only on an organizer's node.",
        (documents.CreatedSession,),
        (SessionSpec, *_SPREADSHEETS),
        (documents.AnnouncementQuery,),
    ),
    Endpoint(
        "GET",
        _SESSION,
        "get_session",
        "The session's status.",
        (documents.SessionInfo,),
        queries=(documents.StatusQuery,),
    ),
    Endpoint("GET", f"{_SESSION}/spec", "get_spec", "The session's catalog and parameters.", (SessionSpec,)),
    Endpoint(
        "GET",
        f"{_SESSION}/template",
        "get_template",
        "A file with the catalog's lanes and empty costs.",
        _SPREADSHEETS,
        queries=(documents.TemplateQuery,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/terms",
        "get_terms",
        "How the session's terms differ from those of this member's last submission to the topic.",
        (terms.TermsReview,),
        queries=(terms.TermsQuery,),
    ),
    Endpoint(
        "POST",
        f"{_SESSION}/terms/approve",
        "approve_terms",
        "Approve the session's ranges and markets for every later input to it.",
        (terms.TermsReview,),
    ),
    Endpoint(
        "POST",
        f"{_SESSION}/input/layout",
        "preview_layout",
        "How a file's columns and rows are read, and the questions that remain. It stores nothing.",
        (LayoutPreview,),
        _SPREADSHEETS,
        (ReadOptions,),
    ),
    Endpoint(
        "POST",
        f"{_SESSION}/preview",
        "preview_input",
        "Check a file as a submission would, and store nothing.",
        (SubmissionPreview,),
        _SPREADSHEETS,
        (documents.SubmissionQuery, ReadOptions),
    ),
    Endpoint(
        "PUT",
        f"{_SESSION}/input",
        "submit_input",
        "Submit or correct this member's file. Status 200 means that it holds; 503 that it may not.",
        (documents.SubmissionReceipt,),
        (*_SPREADSHEETS, documents.SUBMISSION_MEDIA_TYPE),
        (documents.SubmissionQuery, ReadOptions),
    ),
    Endpoint(
        "DELETE",
        f"{_SESSION}/input",
        "withdraw_input",
        "Withdraw this member's submission. Status 200 means that it holds; 503 that it may not.",
        (documents.SessionInfo,),
    ),
    Endpoint("GET", f"{_SESSION}/input", "get_input", "This member's submission.", (documents.StoredInput,)),
    Endpoint(
        "POST",
        f"{_SESSION}/close",
        "close_session",
        "End the submission window, on the organizer's node.",
        (documents.SessionInfo,),
    ),
    Endpoint(
        "POST",
        f"{_SESSION}/cancel",
        "cancel_session",
        "Ask the members to refuse a session that has opened nothing, on the organizer's node.",
        (documents.SessionInfo,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/turnout",
        "get_turnout",
        "Roughly how many members have submitted, on the organizer's node.",
        (documents.Turnout,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/prices",
        "get_prices",
        "The passes of a profit session, and the prices after the last one.",
        (passes.PriceReport,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/current-pass",
        "get_pass_question",
        "The loads at which this member's own function must answer the open pass, or status 409.",
        (passes.PassQuestion,),
    ),
    Endpoint(
        "PUT",
        f"{_SESSION}/current-pass",
        "answer_pass",
        "Answer the open pass with the gradient of that function.",
        (passes.PriceReport,),
        (passes.PassAnswer,),
    ),
    Endpoint(
        "PUT",
        f"{_SESSION}/schedule",
        "schedule_topic",
        "Announce this session again in every period, on the organizer's node.",
        (documents.Schedule,),
        queries=(documents.ScheduleQuery,),
    ),
    Endpoint("GET", "/v1/schedules", "list_schedules", "The recurring topics.", (documents.ScheduleList,)),
    Endpoint(
        "DELETE",
        "/v1/schedules",
        "unschedule_topic",
        "Stop announcing a topic.",
        (documents.ScheduleList,),
        queries=(documents.TopicQuery,),
    ),
    Endpoint(
        "POST",
        "/v1/earlier-results",
        "fetch_earlier_results",
        "Fetch and verify the results from before this member joined.",
        (documents.EarlierResults,),
    ),
    Endpoint(
        "GET",
        "/v1/roster",
        "get_roster",
        "A roster file, for `peermean verify`.",
        (dict,),
        queries=(documents.RosterQuery,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/result",
        "get_result",
        "The result, once the session is done.",
        (SessionResult, *_SPREADSHEETS),
        queries=(documents.ResultQuery,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/contribution",
        "get_contribution",
        "What this member contributed to the result, and the limits that applied. Confidential.",
        (ContributionReport,),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/comparison",
        "get_comparison",
        "This member's costs beside the result, and the change since the previous period. Confidential.",
        (Comparison, *_SPREADSHEETS),
        queries=(documents.ResultQuery, documents.ComparisonQuery),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/position",
        "get_position",
        "A workbook with this member's lanes against the market, in a few plain columns. Confidential.",
        (MEDIA_TYPES["xlsx"],),
        queries=(documents.PositionQuery,),
    ),
    Endpoint(
        "GET",
        "/v1/history",
        "get_history",
        "The comparison of a topic's latest periods. Confidential.",
        (Comparison, *_SPREADSHEETS),
        queries=(documents.HistoryQuery, documents.ResultQuery, documents.ComparisonQuery),
    ),
    Endpoint(
        "GET",
        f"{_SESSION}/outcome",
        "get_outcome",
        "The certified outcome, for `peermean verify`.",
        (_BINARY,),
    ),
    Endpoint(
        "GET",
        _PROPOSALS,
        "list_proposals",
        "The roster proposals that have not applied.",
        (proposals.ProposalList,),
    ),
    Endpoint(
        "POST",
        _PROPOSALS,
        "create_proposal",
        "Propose and approve a change of the roster.",
        (proposals.ProposalInfo,),
        (proposals.ProposalRequest,),
    ),
    Endpoint(
        "GET",
        f"{_PROPOSALS}/{{id}}",
        "get_proposal",
        "A proposal's changes and status.",
        (proposals.ProposalInfo,),
        queries=(proposals.ProposalQuery,),
    ),
    Endpoint(
        "POST",
        f"{_PROPOSALS}/{{id}}/approve",
        "approve_proposal",
        "Approve a proposal. That is final.",
        (proposals.ProposalInfo,),
    ),
    Endpoint(
        "POST",
        f"{_PROPOSALS}/{{id}}/veto",
        "veto_proposal",
        "Veto a proposal, or withdraw one's own.",
        (proposals.ProposalInfo,),
    ),
    Endpoint(
        "POST",
        "/v1/roster/invitations",
        "create_invitation",
        "Invite a carrier to `peermean join`.",
        (proposals.CreatedInvitation,),
        queries=(proposals.InvitationQuery,),
    ),
)
