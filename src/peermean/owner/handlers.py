"""The operations of `ENDPOINTS` that are the same for a node and a light member.

Each method has the name of its operation, and returns a document or a `Response`.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http import HTTPStatus

import msgspec

from peermean.api.documents import (
    DEFAULT_PERIOD_COUNT,
    SUBMISSION_MEDIA_TYPE,
    ComparisonQuery,
    HistoryQuery,
    PositionQuery,
    ResultQuery,
    SessionListQuery,
    StatusQuery,
    StoredInput,
    TemplateQuery,
)
from peermean.api.input_headers import InputHeaders
from peermean.api.passes import PassAnswer
from peermean.api.terms import TermsQuery
from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.files.costs.approved_terms import Upload
from peermean.files.costs.submissions import describe_submission
from peermean.files.reports.comparisons import export_comparison
from peermean.files.reports.export import MEDIA_TYPES
from peermean.files.reports.positions import Position, count_history_periods, export_position
from peermean.files.reports.templates import export_template
from peermean.owner.automation.sessions import AutomaticSessions
from peermean.owner.comparisons import ComparisonService
from peermean.owner.exports import Document, Exporter, convert_result, encode_json
from peermean.owner.inputs import InputRequest
from peermean.owner.passes.follower import PassFollower
from peermean.owner.requests import Request, Response
from peermean.owner.result_figures import FigureCache
from peermean.owner.terms import approve_terms, review_terms


class MemberHandlers:
    def __init__(self, sessions: AutomaticSessions, figures: FigureCache, passes: PassFollower) -> None:
        self._sessions = sessions
        self._passes = passes
        self._comparisons = ComparisonService(sessions, figures)
        self._exporter = Exporter(sessions.run_isolated)

    async def get_exposure(self, request: Request) -> object:
        return self._sessions.build_exposure_report()

    async def list_sessions(self, request: Request) -> object:
        return await self._sessions.get_session_page(request.parse_query(SessionListQuery))

    async def get_session(self, request: Request) -> object:
        timeout_seconds = request.parse_query(StatusQuery).wait
        return await self._sessions.wait_for_session(request.session_id, timeout_seconds)

    async def get_spec(self, request: Request) -> object:
        spec = await self._sessions.fetch_spec(request.session_id)
        defaults = {name: getattr(spec, name) for name in ("decimals", "statistics", "mode")}
        return defaults | msgspec.to_builtins(spec, enc_hook=list)

    async def get_template(self, request: Request) -> object:
        file_format = request.parse_query(TemplateQuery).format
        spec = await self._sessions.fetch_spec(request.session_id)
        return Response(await asyncio.to_thread(export_template, spec, file_format), MEDIA_TYPES[file_format])

    async def get_terms(self, request: Request) -> object:
        return await review_terms(self._sessions, request.session_id, request.parse_query(TermsQuery).all)

    async def approve_terms(self, request: Request) -> object:
        await approve_terms(self._sessions, request.session_id)
        return await review_terms(self._sessions, request.session_id, lists_all=False)

    async def get_input(self, request: Request) -> object:
        await self._sessions.load_session(session_id := request.session_id)
        spec, submission = self._sessions.get_spec(session_id), self._sessions.get_submission(session_id)
        etag = f'"{compute_digest("input-etag", submission.to_bytes()).hex()}"'
        if request.headers.get("If-None-Match") == etag:
            return Response(b"", status=HTTPStatus.NOT_MODIFIED, headers={"ETag": etag})
        response = Response.from_result(StoredInput(describe_submission(spec, submission)))
        return response._replace(headers={"ETag": etag})

    async def preview_layout(self, request: Request) -> object:
        options = request.parse_submission_query()[0]
        spec = await self._sessions.fetch_spec(request.session_id)
        async with request.receive_upload() as data:
            return await self._sessions.uploads.preview_layout(data, spec, options)

    async def preview_input(self, request: Request) -> object:
        options, allow_repeat = request.parse_submission_query()
        async with request.receive_upload() as data:
            upload = Upload(request.session_id, data, options, is_dry_run=True)
            return await self._sessions.preview_file(upload, allow_repeat)

    async def submit_input(self, request: Request) -> object:
        with self._track_input_request(request) as input_request:
            options, allow_repeat = request.parse_submission_query()
            media_type = request.headers.get("Content-Type", "").partition(";")[0].strip().lower()
            is_encoded = media_type == SUBMISSION_MEDIA_TYPE
            async with request.receive_upload() as data:
                if is_encoded and (names := options.explicit_values.keys() - {"approve_terms"}):
                    raise InvalidInputError(f"{min(names)} applies only to a spreadsheet")
                upload = Upload(request.session_id, data, options, is_encoded)
                return await self._sessions.submit_input(upload, allow_repeat, input_request)

    async def withdraw_input(self, request: Request) -> object:
        with self._track_input_request(request) as input_request:
            return await self._sessions.withdraw_input(request.session_id, input_request)

    async def get_prices(self, request: Request) -> object:
        return await self._passes.read_report(request.session_id)

    async def get_pass_question(self, request: Request) -> object:
        return await self._passes.answerer.get_question(request.session_id)

    async def answer_pass(self, request: Request) -> object:
        async with request.receive_upload() as data:
            try:
                answer = msgspec.json.decode(data, type=PassAnswer)
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"invalid answer: {error}") from error
            await self._passes.answerer.submit_function_costs(request.session_id, answer)
        return await self.get_prices(request)

    async def get_outcome(self, request: Request) -> object:
        await self._sessions.load_session(request.session_id)
        return Response(self._sessions.get_outcome(request.session_id))

    async def get_result(self, request: Request) -> object:
        file_format = request.parse_query(ResultQuery).format
        await self._sessions.load_session(request.session_id)
        render_result = partial(self._sessions.render_result, request.session_id)
        return await self._export_document(request, convert_result, render_result, file_format)

    async def get_contribution(self, request: Request) -> object:
        compute_contribution = partial(self._sessions.compute_contribution, request.session_id)
        return await self._export_document(request, encode_json, compute_contribution, "json")

    async def get_comparison(self, request: Request) -> object:
        query = request.parse_query(ComparisonQuery, "filter")
        compare = partial(self._comparisons.compare_session, request.session_id, query)
        file_format = request.parse_query(ResultQuery).format
        return await self._export_document(request, export_comparison, compare, file_format)

    async def get_history(self, request: Request) -> object:
        history, query = request.parse_query(HistoryQuery), request.parse_query(ComparisonQuery, "filter")
        compare = partial(
            self._comparisons.compare_topic, history.topic, history.periods, query, history.last_session
        )
        file_format = request.parse_query(ResultQuery).format
        return await self._export_document(request, export_comparison, compare, file_format)

    async def get_position(self, request: Request) -> object:
        load_position = partial(self._load_position, request.session_id, request.parse_query(PositionQuery))
        return await self._export_document(request, export_position, load_position, "xlsx")

    @contextmanager
    def _track_input_request(self, request: Request) -> Iterator[InputRequest]:
        """The context lasts while `request` is handled."""
        yield InputRequest(
            request.start_time, request.check_connected, 0, InputHeaders.parse(request.headers)
        )

    async def _load_position(self, session_id: str, query: PositionQuery) -> Position:
        selection = ComparisonQuery(query.statistic, own_costs=query.own_costs)
        comparison = await self._comparisons.compare_session(session_id, selection)
        history, result_lanes = None, []
        if query.own_costs and (period_count := count_history_periods(comparison, DEFAULT_PERIOD_COUNT)):
            selection = ComparisonQuery(comparison.statistic, own_lanes=True)
            history = await self._comparisons.compare_topic(
                comparison.topic, period_count, selection, session_id
            )
        if query.bounds:
            result_lanes = msgspec.json.decode(await self._sessions.render_result(session_id))["lanes"]
        spec = self._sessions.get_spec(session_id)
        return Position(comparison, history, spec.decimals, spec.cost_includes, result_lanes)

    async def _export_document(
        self,
        request: Request,
        export: Callable[[Document, str], bytes],
        load_document: Callable[[], Awaitable[Document]],
        file_format: str,
    ) -> Response:
        def load_if_connected() -> Awaitable[Document]:
            request.check_connected()
            return load_document()

        body = await self._exporter.export_document(export, load_if_connected, file_format)
        return Response(body, MEDIA_TYPES[file_format])
