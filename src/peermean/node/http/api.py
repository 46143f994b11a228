"""The HTTP API through which a node serves its owner. `node/http/openapi.py` describes each route."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from http import HTTPStatus
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from peermean.api.documents import (
    SUBMISSION_MEDIA_TYPE,
    AnnouncementQuery,
    ComparisonQuery,
    CreatedSession,
    Health,
    HistoryQuery,
    NodeQuery,
    ReportQuery,
    ResultQuery,
    RosterQuery,
    ScheduleList,
    ScheduleQuery,
    SessionListQuery,
    StatusQuery,
    StoredInput,
    SubmissionQuery,
    TemplateQuery,
    TopicQuery,
)
from peermean.api.monitoring import AlertList, LinkedMemberList
from peermean.api.passes import PassAnswer
from peermean.api.proposals import InvitationQuery, ProposalList, ProposalQuery
from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.costs.submissions import describe_submission
from peermean.files.options import ReadOptions, parse_option_pairs
from peermean.files.reports.comparisons import export_comparison
from peermean.files.reports.export import MEDIA_TYPES
from peermean.files.reports.templates import export_template
from peermean.node.dashboard.routes import mount_dashboard
from peermean.node.http.announcements import read_announcement
from peermean.node.http.arrivals import TRACKER_KEY
from peermean.node.http.authorization import TOKEN_KEY, run_authorized
from peermean.node.http.comparisons import ComparisonService
from peermean.node.http.metrics import render_metrics
from peermean.node.http.middleware import create_authentication, translate_errors
from peermean.node.http.openapi import ENDPOINTS, Endpoint, build_openapi_document
from peermean.node.http.participation import build_participation_report
from peermean.node.http.requests import (
    check_client_connected,
    check_query_names,
    decompress_body,
)
from peermean.node.monitoring.linked_members import is_member_ready, list_linked_members
from peermean.node.node import SOFTWARE_VERSION, Node
from peermean.node.owner.inputs import InputRequest
from peermean.node.owner.invitations import InvitationService
from peermean.node.owner.proposals import ProposalService
from peermean.node.workers.exports import Document, Exporter, convert_result, encode_json
from peermean.protocol.proposals.frames import Verdict

LARGE_UPLOAD_BYTES = 2 * 2**20
MAX_LARGE_UPLOAD_COUNT = 2
"""Further large uploads wait unread, so that the bodies in memory are bounded."""
UPLOAD_TIMEOUT_SECONDS = 300

Query = TypeVar("Query", bound=msgspec.Struct)


def create_application(node: Node, is_stopping: Callable[[], bool]) -> web.Application:
    application = web.Application(
        middlewares=[create_authentication(node.config), translate_errors],
        client_max_size=node.config.max_upload_bytes + 1,
        handler_args={"auto_decompress": False},  # aiohttp accepts a truncated gzip stream.
    )
    handlers = _Handlers(node, is_stopping)
    for endpoint in ENDPOINTS:
        handler = _add_request_checks(endpoint, getattr(handlers, endpoint.operation))
        application.router.add_route(endpoint.method, endpoint.path, handler)
    mount_dashboard(application)
    return application


def _add_request_checks(endpoint: Endpoint, handler: Handler) -> Handler:
    names = [field.name for query in endpoint.queries for field in msgspec.structs.fields(query)]

    async def handle_request(request: web.Request) -> web.StreamResponse:
        check_query_names(request, names)
        if endpoint.method != "GET":
            check_client_connected(request)
        return await run_authorized(endpoint.operation, handler, request)

    return handle_request


class _Handlers:
    """One method for each operation of `ENDPOINTS`."""

    def __init__(self, node: Node, is_stopping: Callable[[], bool]) -> None:
        self._node = node
        self._is_stopping = is_stopping
        self._sessions = node.sessions
        self._comparisons = ComparisonService(node.sessions, node.figures)
        self._proposals = ProposalService(node.engines, node.sessions.wait_until_durable)
        self._invitations = InvitationService(node.engines)
        self._exporter = Exporter()
        self._large_upload_semaphore = asyncio.Semaphore(MAX_LARGE_UPLOAD_COUNT)
        self._large_announcement_semaphore = asyncio.Semaphore(1)
        """Separate, so that no submission waits for an announcement's solver or replication."""

    async def get_health(self, request: web.Request) -> web.Response:
        health = Health("stopping") if self._is_stopping() else self._node.get_health()
        if health.status == "ready":
            return _encode_response(health)
        document = {"status": health.status, "error": f"the node is not ready: {health.status}"}
        return _encode_response(document, HTTPStatus.SERVICE_UNAVAILABLE)

    async def get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(body=render_metrics(self._node), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def get_openapi(self, request: web.Request) -> web.Response:
        return _encode_response(build_openapi_document(SOFTWARE_VERSION))

    async def get_node(self, request: web.Request) -> web.Response:
        node = await self._node.describe(_parse_query(request, NodeQuery).own_costs)
        return _encode_response(msgspec.structs.replace(node, token_role=request[TOKEN_KEY].role))

    async def list_alerts(self, request: web.Request) -> web.Response:
        return _encode_response(AlertList(self._node.alerts.list_alerts()))

    async def list_linked_members(self, request: web.Request) -> web.Response:
        members = await list_linked_members(self._node.engines, self._node.clock)
        return _encode_response(LinkedMemberList(members))

    async def get_report(self, request: web.Request) -> web.Response:
        session_count = _parse_query(request, ReportQuery).sessions
        delays = self._node.delays.count_delays()
        is_ready = partial(is_member_ready, self._node.engines, self._node.clock)
        report = await build_participation_report(self._sessions, session_count, delays, is_ready)
        return _encode_response(report)

    async def get_exposure(self, request: web.Request) -> web.Response:
        return _encode_response(self._sessions.build_exposure_report())

    async def list_sessions(self, request: web.Request) -> web.Response:
        query = _parse_query(request, SessionListQuery)
        return _encode_response(await self._sessions.get_session_page(query))

    async def create_session(self, request: web.Request) -> web.Response:
        query = _parse_query(request, AnnouncementQuery)
        async with self._receive_upload(request, self._large_announcement_semaphore) as data:
            spec = await read_announcement(data, query, self._sessions)
            session_id = await self._sessions.announce_session(spec, partial(check_client_connected, request))
        return _encode_response(CreatedSession(session_id))

    async def get_session(self, request: web.Request) -> web.Response:
        timeout_seconds = _parse_query(request, StatusQuery).wait
        return _encode_response(
            await self._sessions.wait_for_session(request.match_info["id"], timeout_seconds)
        )

    async def get_spec(self, request: web.Request) -> web.Response:
        spec = self._sessions.get_spec(request.match_info["id"])
        return _encode_response(
            {
                "decimals": spec.decimals,
                "statistics": spec.statistics,
                "mode": spec.mode,
                **msgspec.to_builtins(spec, enc_hook=list),
            }
        )

    async def get_template(self, request: web.Request) -> web.Response:
        file_format = _parse_query(request, TemplateQuery).format
        spec = self._sessions.get_spec(request.match_info["id"])
        template = await asyncio.to_thread(export_template, spec, file_format)
        return web.Response(body=template, content_type=MEDIA_TYPES[file_format])

    async def preview_input(self, request: web.Request) -> web.Response:
        options, allow_repeat = _parse_submission_query(request)
        async with self._receive_upload(request) as data:
            preview = await self._sessions.preview_file(request.match_info["id"], data, options, allow_repeat)
        return _encode_response(preview)

    async def submit_input(self, request: web.Request) -> web.Response:
        with self._node.alerts.watch_request(request.match_info["id"]):
            return await self._submit_upload(request)

    async def _submit_upload(self, request: web.Request) -> web.Response:
        input_request = _create_input_request(request)
        options, allow_repeat = _parse_submission_query(request)
        session_id = request.match_info["id"]
        async with self._receive_upload(request) as data:
            if request.content_type == SUBMISSION_MEDIA_TYPE:
                if names := options.explicit_values.keys() - {"approve_terms"}:
                    raise InvalidInputError(f"{min(names)} applies only to a spreadsheet")
                receipt = await self._sessions.submit_encoded(
                    session_id, data, options, allow_repeat, input_request
                )
            else:
                receipt = await self._sessions.submit_file(
                    session_id, data, options, allow_repeat, input_request
                )
        return _encode_response(receipt)

    async def withdraw_input(self, request: web.Request) -> web.Response:
        with self._node.alerts.watch_request(request.match_info["id"]):
            await self._sessions.withdraw_input(request.match_info["id"], _create_input_request(request))
        return _encode_response(self._sessions.get_session(request.match_info["id"]))

    async def get_input(self, request: web.Request) -> web.Response:
        session_id = request.match_info["id"]
        spec, submission = self._sessions.get_spec(session_id), self._sessions.get_submission(session_id)
        etag = f'"{compute_digest("input-etag", submission.to_bytes()).hex()}"'
        if request.headers.get("If-None-Match") == etag:
            return web.Response(status=HTTPStatus.NOT_MODIFIED, headers={"ETag": etag})
        response = _encode_response(StoredInput(describe_submission(spec, submission)))
        response.headers["ETag"] = etag
        return response

    async def close_session(self, request: web.Request) -> web.Response:
        await self._sessions.close_session(request.match_info["id"])
        return _encode_response(self._sessions.get_session(request.match_info["id"]))

    async def cancel_session(self, request: web.Request) -> web.Response:
        await self._sessions.cancel_session(request.match_info["id"])
        return _encode_response(self._sessions.get_session(request.match_info["id"]))

    async def get_turnout(self, request: web.Request) -> web.Response:
        return _encode_response(await self._node.turnout.estimate_turnout(request.match_info["id"]))

    async def get_prices(self, request: web.Request) -> web.Response:
        return _encode_response(await self._node.passes.read_report(request.match_info["id"]))

    async def get_pass_question(self, request: web.Request) -> web.Response:
        return _encode_response(await self._node.passes.answerer.get_question(request.match_info["id"]))

    async def answer_pass(self, request: web.Request) -> web.Response:
        async with self._receive_upload(request) as data:
            try:
                answer = msgspec.json.decode(data, type=PassAnswer)
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"invalid answer: {error}") from error
            await self._node.passes.answerer.submit_function_costs(request.match_info["id"], answer)
        return await self.get_prices(request)

    async def schedule_topic(self, request: web.Request) -> web.Response:
        query = _parse_query(request, ScheduleQuery)
        return _encode_response(await self._node.schedules.save_schedule(request.match_info["id"], query))

    async def list_schedules(self, request: web.Request) -> web.Response:
        store = self._node.schedules
        return _encode_response(ScheduleList(list(map(store.describe_schedule, store.list_schedules()))))

    async def unschedule_topic(self, request: web.Request) -> web.Response:
        await self._node.schedules.delete_schedule(_parse_query(request, TopicQuery).topic)
        return await self.list_schedules(request)

    async def fetch_earlier_results(self, request: web.Request) -> web.Response:
        return _encode_response(await self._node.earlier_results.fetch_results())

    async def get_roster(self, request: web.Request) -> web.Response:
        version = _parse_query(request, RosterQuery).version
        return _encode_response(self._node.earlier_results.get_roster(version).document)

    async def list_proposals(self, request: web.Request) -> web.Response:
        return _encode_response(ProposalList(await self._proposals.list_proposals()))

    async def create_proposal(self, request: web.Request) -> web.Response:
        async with self._receive_upload(request) as data:
            return _encode_response(await self._proposals.propose_changes(data))

    async def get_proposal(self, request: web.Request) -> web.Response:
        wait_seconds = _parse_query(request, ProposalQuery).wait
        return _encode_response(await self._proposals.get_proposal(request.match_info["id"], wait_seconds))

    async def approve_proposal(self, request: web.Request) -> web.Response:
        return _encode_response(
            await self._proposals.give_verdict(request.match_info["id"], Verdict.APPROVAL)
        )

    async def veto_proposal(self, request: web.Request) -> web.Response:
        return _encode_response(await self._proposals.give_verdict(request.match_info["id"], Verdict.VETO))

    async def create_invitation(self, request: web.Request) -> web.Response:
        invitation = self._invitations.create_invitation(_parse_query(request, InvitationQuery).name)
        await self._sessions.wait_until_durable()
        return _encode_response(invitation)

    async def get_result(self, request: web.Request) -> web.Response:
        file_format = _parse_query(request, ResultQuery).format
        render_result = partial(self._sessions.render_result, request.match_info["id"])
        return await self._export_document(request, convert_result, render_result, file_format)

    async def get_contribution(self, request: web.Request) -> web.Response:
        compute_contribution = partial(self._sessions.compute_contribution, request.match_info["id"])
        return await self._export_document(request, encode_json, compute_contribution, "json")

    async def get_comparison(self, request: web.Request) -> web.Response:
        query = _parse_query(request, ComparisonQuery, "filter")
        compare = partial(self._comparisons.compare_session, request.match_info["id"], query)
        file_format = _parse_query(request, ResultQuery).format
        return await self._export_document(request, export_comparison, compare, file_format)

    async def get_history(self, request: web.Request) -> web.Response:
        history, query = _parse_query(request, HistoryQuery), _parse_query(request, ComparisonQuery, "filter")
        compare = partial(
            self._comparisons.compare_topic, history.topic, history.periods, query, history.last_session
        )
        file_format = _parse_query(request, ResultQuery).format
        return await self._export_document(request, export_comparison, compare, file_format)

    async def _export_document(
        self,
        request: web.Request,
        export: Callable[[Document, str], bytes],
        load_document: Callable[[], Awaitable[Document]],
        file_format: str,
    ) -> web.Response:
        def load_if_connected() -> Awaitable[Document]:
            check_client_connected(request)
            return load_document()

        body = await self._exporter.export_document(export, load_if_connected, file_format)
        return web.Response(body=body, content_type=MEDIA_TYPES[file_format])

    async def get_outcome(self, request: web.Request) -> web.Response:
        return web.Response(body=self._sessions.get_outcome(request.match_info["id"]))

    @contextlib.asynccontextmanager
    async def _receive_upload(
        self, request: web.Request, semaphore: asyncio.Semaphore | None = None
    ) -> AsyncIterator[bytes]:
        length, limit = request.content_length, self._node.config.max_upload_bytes
        is_compressed = "Content-Encoding" in request.headers
        if length is not None and not is_compressed and not LARGE_UPLOAD_BYTES < length <= limit:
            yield await self._read_body(request)
            return
        async with semaphore or self._large_upload_semaphore:
            try:
                data = await asyncio.wait_for(self._read_body(request), UPLOAD_TIMEOUT_SECONDS)
            except TimeoutError:
                raise LimitExceededError(f"the upload took more than {UPLOAD_TIMEOUT_SECONDS} s") from None
            if len(data) > LARGE_UPLOAD_BYTES:
                yield data
                return
        yield data

    async def _read_body(self, request: web.Request) -> bytes:
        limit = self._node.config.max_upload_bytes
        error = LimitExceededError(f"the request body exceeds max_upload_bytes ({limit})")
        if (request.content_length or 0) > limit:
            raise error
        try:
            body = await request.read()
        except web.HTTPRequestEntityTooLarge:
            raise error from None
        encoding = request.headers.get("Content-Encoding", "identity").lower()
        if encoding != "identity":
            body = await asyncio.to_thread(decompress_body, body, encoding, limit + 1)
        if len(body) > limit:
            raise error
        return body


def _create_input_request(request: web.Request) -> InputRequest:
    earliest_time, latest_time = request.app[TRACKER_KEY].bound_start_time(request)
    return InputRequest(latest_time, partial(check_client_connected, request), latest_time - earliest_time)


def _parse_submission_query(request: web.Request) -> tuple[ReadOptions, bool]:
    """Return the read options and `allow_repeat`."""
    pairs = (pair for pair in request.query.items() if pair[0] not in SubmissionQuery.__struct_fields__)
    return parse_option_pairs(pairs), _parse_query(request, SubmissionQuery).allow_repeat


def _parse_query(request: web.Request, query_type: type[Query], *repeatable_names: str) -> Query:
    for name in set(query_type.__struct_fields__).difference(repeatable_names):
        if len(set(request.query.getall(name, []))) > 1:
            raise InvalidInputError(f"query parameter {name} has several values")
    lists = {name: request.query.getall(name, []) for name in repeatable_names}
    try:
        return msgspec.convert({**request.query, **lists}, query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid query parameter: {error}") from error


def _encode_response(document: object, status: HTTPStatus = HTTPStatus.OK) -> web.Response:
    return web.Response(body=msgspec.json.encode(document), status=status, content_type="application/json")
