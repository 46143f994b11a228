"""Serves the part of the HTTP API that a light member has, inside the process of its `Client`."""

import re
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from importlib.metadata import version
from typing import TypeVar, cast

import httpx
import msgspec

from peermean.api.config import NodeConfig
from peermean.api.documents import (
    SUBMISSION_MEDIA_TYPE,
    NodeInfo,
    RosterInfo,
    SessionInfo,
    SessionListQuery,
    SubmissionReceipt,
)
from peermean.api.interruption import run_on_thread
from peermean.api.proposals import ProposalRequest
from peermean.api.request_age import REQUEST_AGE_HEADER, parse_request_age
from peermean.errors import ForbiddenError, InvalidInputError, PeermeanError, UnavailableError
from peermean.files.costs.approved_terms import Upload
from peermean.files.options import ReadOptions, parse_option_pairs
from peermean.files.reports.results import export_result
from peermean.files.reports.templates import export_template
from peermean.light.process import LightProcess, run_operation
from peermean.light.rotation import propose_rotation
from peermean.light.sessions import LightSessions
from peermean.protocol.sessions.outcome import render_result

POLL_INTERVAL_SECONDS = 2.0
"""Between two polls of a session for which the owner waits. Each one dials all gateways."""
_SESSION_PATH = re.compile(r"/v1/sessions/([^/]+)(/[a-z]+)?")

T = TypeVar("T")


class LightTransport(httpx.BaseTransport):
    """Each request runs on a thread of its own, because the caller may have a running event loop."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._last_poll: tuple[float, SessionInfo] | None = None
        """The time of the next poll, and the state that the last one has returned."""

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        match, wait_seconds = _SESSION_PATH.fullmatch(request.url.path), request.url.params.get("wait", 0)
        document: object
        if match and (request.method, match[2]) == ("GET", None) and float(wait_seconds):
            document = self._wait_for_session(request, match[1], time.monotonic() + float(wait_seconds))
        else:
            self._last_poll = None
            document = self._run_request(request)
        content = document if isinstance(document, bytes) else msgspec.json.encode(document)
        return httpx.Response(httpx.codes.OK, content=content)

    def submit_files(
        self, files: Mapping[str, bytes], options: ReadOptions, allow_repeat: bool, headers: Mapping[str, str]
    ) -> dict[str, SubmissionReceipt | PeermeanError]:
        """Separate requests would lock the store in turn, and so share no entry."""
        self._last_poll, start_time = None, _compute_start_time(headers)
        uploads = [Upload(session_id, data, options) for session_id, data in files.items()]
        return self._run_operation(
            lambda process: LightSessions(process).submit_inputs(uploads, allow_repeat, start_time)
        )

    def _run_request(self, request: httpx.Request) -> object:
        operation = partial(_route_request, request, _compute_start_time(request.headers))
        try:
            return self._run_operation(operation, request.extensions["timeout"]["read"])
        except TimeoutError as error:
            raise UnavailableError("the light member's request has timed out; retry") from error

    def _run_operation(
        self, operation: Callable[[LightProcess], Awaitable[T]], timeout_seconds: float | None = None
    ) -> T:
        return run_on_thread(partial(run_operation, self._config, operation), timeout_seconds)

    def _wait_for_session(
        self, request: httpx.Request, session_id: str, deadline_seconds: float
    ) -> SessionInfo:
        while True:
            if self._last_poll and self._last_poll[1].id == session_id:
                due_seconds, session = self._last_poll
                if not session.is_final:
                    time.sleep(max(min(due_seconds, deadline_seconds) - time.monotonic(), 0))
                if session.is_final or deadline_seconds < due_seconds:
                    return session
            session = cast(SessionInfo, self._run_request(request))
            self._last_poll = time.monotonic() + POLL_INTERVAL_SECONDS, session


def _compute_start_time(headers: Mapping[str, str]) -> int:
    """Return Unix nanoseconds. Call it before the wait for the store's lock, which is granted in no order."""
    return time.time_ns() - parse_request_age(headers.get(REQUEST_AGE_HEADER))


async def _route_request(request: httpx.Request, start_time: int, process: LightProcess) -> object:
    match, parameters = _SESSION_PATH.fullmatch(request.url.path), request.url.params
    session_id, route = (match[1], match[2] or "/") if match else ("", request.url.path)
    pairs = [pair for pair in parameters.multi_items() if pair[0] != "allow_repeat"]
    allow_repeat, file_format = parameters.get("allow_repeat") == "true", parameters.get("format")
    sessions = LightSessions(process)
    match request.method, route:
        case "GET", "/v1/node":
            return _describe_member(process)
        case "GET", "/v1/sessions":
            page = await sessions.list_sessions(query := _parse_list_query(parameters))
            if query.id_prefix:  # A command only resolves an ID in this way.
                return page
            return msgspec.structs.replace(page, sessions=await sessions.verify_input_states(page.sessions))
        case "GET", "/v1/exposure":
            return sessions.build_exposure_report()
        case "GET", "/" if float(parameters.get("wait", 0)):
            return await sessions.get_session(session_id)
        case "GET", "/":
            return (await sessions.verify_input_states([await sessions.get_session(session_id)]))[0]
        case "GET", "/spec":
            spec = await sessions.get_spec(session_id)
            defaults = {name: getattr(spec, name) for name in ("decimals", "statistics", "mode")}
            return defaults | msgspec.to_builtins(spec, enc_hook=list)
        case "GET", "/template":
            return export_template(await sessions.get_spec(session_id), file_format)
        case "PUT", "/input":
            is_encoded = request.headers["Content-Type"] == SUBMISSION_MEDIA_TYPE
            upload = Upload(session_id, request.read(), parse_option_pairs(pairs), is_encoded)
            return await sessions.submit_input(upload, allow_repeat, start_time)
        case "POST", "/preview":
            upload = Upload(session_id, request.read(), parse_option_pairs(pairs), is_dry_run=True)
            return await sessions.preview_file(upload, allow_repeat)
        case "DELETE", "/input":
            return await sessions.withdraw_input(session_id, start_time)
        case "GET", "/outcome":
            return (await sessions.get_outcome(session_id))[1]
        case "GET", "/result":
            result = render_result(*await sessions.get_outcome(session_id))
            is_json = file_format in (None, "json")
            return result if is_json else export_result(msgspec.json.decode(result), file_format)
        case "POST", "/v1/roster/proposals":
            return await propose_rotation(process, msgspec.json.decode(request.read(), type=ProposalRequest))
        case "GET", "/contribution":
            return await sessions.compute_contribution(session_id)
    raise ForbiddenError(
        f"{process.identity.name} is a light member, and {request.method} {request.url.path} needs a node"
    )


def _parse_list_query(parameters: httpx.QueryParams) -> SessionListQuery:
    try:
        return msgspec.convert(dict(parameters), SessionListQuery, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid query parameter: {error}") from error


def _describe_member(process: LightProcess) -> NodeInfo:
    roster = process.rosters.latest
    return NodeInfo(
        name=process.identity.name,
        version=version("peermean"),
        ready=True,
        is_organizer=False,
        storage_error=None,
        warnings=[],
        rosters=[RosterInfo(roster.version, roster.roster_id.hex(), roster.member_count)],
        neighbors={},
    )
