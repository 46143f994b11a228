"""The role that each operation needs, and the log of who has read or changed the member's costs."""

import logging
from http import HTTPStatus

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from peermean.api.tokens import Role, TokenInfo
from peermean.errors import ForbiddenError

TOKEN_KEY = web.RequestKey("token", TokenInfo)

_COST_OPERATIONS = {
    "preview_input",
    "preview_layout",
    "submit_input",
    "withdraw_input",
    "get_input",
    "get_contribution",
    "get_pass_question",
    "answer_pass",
    "approve_terms",
}
_OWN_COSTS_DEFAULTS = {"get_node": False, "get_comparison": True, "get_history": True, "get_position": True}
"""The operations whose parameter `own_costs` decides whether they show costs, with its default."""
_VIEWER_OPERATIONS = {
    *_OWN_COSTS_DEFAULTS,
    "get_exposure",
    "get_openapi",
    "get_outcome",
    "get_prices",
    "get_proposal",
    "get_report",
    "get_result",
    "get_roster",
    "get_session",
    "get_spec",
    "get_template",
    "get_terms",
    "list_alerts",
    "list_linked_members",
    "list_proposals",
    "list_schedules",
    "list_sessions",
}
_AUDIT_EVENTS = {
    "preview_input": "file previewed",
    "preview_layout": "file previewed",
    "approve_terms": "terms approved",
}

audit_logger = logging.getLogger("peermean.audit")
audit_logger.setLevel(logging.INFO)  # It does not depend on `log_level`.


def get_required_role(operation: str) -> Role:
    """An operation that is listed nowhere needs `admin`."""
    if operation in ("get_health", "get_metrics"):
        return "metrics"
    if operation in _VIEWER_OPERATIONS:
        return "viewer"
    return "submitter" if operation in _COST_OPERATIONS else "admin"


async def run_authorized(operation: str, handler: Handler, request: web.Request) -> web.StreamResponse:
    """Raise ForbiddenError unless the request's token may run `operation`."""
    if (token := request.get(TOKEN_KEY)) is None:  # Authentication lets only a public path pass without one.
        return await handler(request)
    if operation in _OWN_COSTS_DEFAULTS and not (token.has_role("submitter") or "own_costs" in request.query):
        request = request.clone(rel_url=request.rel_url.update_query(own_costs="false"))
    has_costs = operation in _COST_OPERATIONS or _requests_own_costs(operation, request)
    role = "submitter" if has_costs else get_required_role(operation)
    fields = {"token": token.name, "operation": operation, "path": request.path, "client": request.remote}
    if not token.has_role(role):
        audit_logger.warning("request denied", extra=fields)
        raise ForbiddenError(f"token {token.name!r} has the role {token.role}, and this request needs {role}")
    if has_costs and request.method != "GET":  # A request that fails or is interrupted may still take effect.
        audit_logger.info(_AUDIT_EVENTS.get(operation, "change of costs requested"), extra=fields)
    response = await handler(request)
    if has_costs and request.method == "GET" and _shows_costs(operation, response):
        audit_logger.info("costs read", extra=fields)
    return response


def _requests_own_costs(operation: str, request: web.Request) -> bool:
    if operation not in _OWN_COSTS_DEFAULTS:
        return False
    values = request.query.getall("own_costs", [_OWN_COSTS_DEFAULTS[operation]])
    try:
        return any(msgspec.convert(values, list[bool], strict=False))
    except msgspec.ValidationError:
        return True


def _shows_costs(operation: str, response: web.StreamResponse) -> bool:
    """The dashboard polls an input with its ETag, and the node, of which only a warning can quote a cost."""
    if operation == "get_node" and isinstance(response, web.Response) and isinstance(response.body, bytes):
        return bool(msgspec.json.decode(response.body)["warnings"])
    return response.status != HTTPStatus.NOT_MODIFIED
