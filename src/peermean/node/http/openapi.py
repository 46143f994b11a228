"""The routes of the HTTP API. The server registers them, and their OpenAPI description derives from them."""

import re
from dataclasses import dataclass
from typing import Any

import msgspec

from peermean.api import documents, passes, proposals
from peermean.api.monitoring import AlertList, LinkedMemberList
from peermean.files.options import ReadOptions
from peermean.files.previews import SubmissionPreview
from peermean.files.reports.comparisons import Comparison
from peermean.files.reports.export import MEDIA_TYPES
from peermean.node.http.authorization import get_required_role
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


def build_openapi_document(version: str) -> dict[str, Any]:
    """Return the OpenAPI 3.1 description of `ENDPOINTS`."""
    bodies = (body for endpoint in ENDPOINTS for body in endpoint.requests + endpoint.responses)
    types = [documents.ErrorDocument, *dict.fromkeys(body for body in bodies if isinstance(body, type))]
    references, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    schemas = dict(zip(types, references, strict=True))
    # `decode_spec` also accepts an ISO 8601 time.
    components["SessionSpec"]["properties"]["closes_at"]["anyOf"].append(
        {"type": "string", "format": "date-time"}
    )
    paths: dict[str, dict[str, Any]] = {}
    for endpoint in ENDPOINTS:
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = _describe_operation(endpoint, schemas)
    paths["/health"]["get"]["security"] = []
    paths["/v1/sessions"]["post"]["requestBody"]["required"] = False  # `copy_from` needs no body.
    return {
        "openapi": "3.1.0",
        "info": {"title": "peermean node", "version": version},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(endpoint: Endpoint, schemas: dict[type, dict[str, Any]]) -> dict[str, Any]:
    def describe_content(bodies: tuple[type | str, ...]) -> dict[str, Any]:
        return dict(
            (body, {}) if isinstance(body, str) else (MEDIA_TYPES["json"], {"schema": schemas[body]})
            for body in bodies
        )

    path_parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in re.findall(r"{(\w+)}", endpoint.path)
    ]
    query_parameters = [
        {"name": name, "in": "query", "schema": schema}
        for query in endpoint.queries
        for name, schema in msgspec.json.schema(query)["$defs"][query.__name__]["properties"].items()
    ]
    operation: dict[str, Any] = {
        "operationId": endpoint.operation,
        "summary": endpoint.summary,
        "x-least-role": get_required_role(endpoint.operation),
        "parameters": path_parameters + query_parameters,
        "responses": {
            "200": {"description": "Success.", "content": describe_content(endpoint.responses)},
            "default": {"description": "Failure.", "content": describe_content((documents.ErrorDocument,))},
        },
    }
    if endpoint.requests:
        operation["requestBody"] = {"required": True, "content": describe_content(endpoint.requests)}
    return operation
