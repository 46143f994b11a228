"""Passes the requests of a light member's `Client` to its running app, or else handles them in-process."""

import asyncio
import re
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial
from typing import TypeVar, cast

import httpx

from peermean.api.config import NodeConfig
from peermean.api.documents import SessionInfo, SubmissionReceipt
from peermean.api.input_headers import InputHeaders
from peermean.api.interruption import run_on_thread
from peermean.errors import (
    InvalidInputError,
    NotFoundError,
    PeermeanError,
    RequestQueuedError,
    UnavailableError,
)
from peermean.files.costs.approved_terms import Upload
from peermean.files.options import ReadOptions
from peermean.light.app_address import AppAddress, find_running_app
from peermean.light.automatic_inputs import AutomaticLightSessions
from peermean.light.handlers import LightHandlers
from peermean.light.process import LightProcess, run_operation
from peermean.owner.endpoints import ENDPOINTS, Endpoint
from peermean.owner.requests import Request, Response
from peermean.protocol.status import RequestStatus

POLL_INTERVAL_SECONDS = 2.0
"""Between two polls of a session for which the owner waits. Each one dials all gateways."""
PROGRESS_INTERVAL_SECONDS = 0.5
MAX_DEADLINE_SECONDS = 120.0
"""A longer timeout is the client's default. It must not end an upload, which would then start anew."""
_INPUT_OPERATIONS = ("submit_input", "withdraw_input")
_STATUS_OPERATIONS = ("get_session", "list_sessions")

T = TypeVar("T")
_Operation = Callable[[LightProcess, AutomaticLightSessions], Awaitable[T]]


class _LocalRequest(Request):
    """Create it before the wait for the store's lock, which is granted in no order."""

    def __init__(self, session_id: str, request: httpx.Request) -> None:
        super().__init__(session_id, request.url.params.multi_items(), request.headers)
        self._body = request.read()

    def receive_upload(self) -> AbstractAsyncContextManager[bytes]:
        return nullcontext(self._body)

    def check_connected(self) -> None:
        """Do nothing: an interrupted call ends the whole operation."""


class LightTransport(httpx.BaseTransport, httpx.AsyncBaseTransport):
    """Each local request runs on a thread of its own, because the caller may have a running event loop."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._unused_tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        """By default, httpx would load the trusted certificates for each request to the app."""
        self._last_poll: tuple[float, SessionInfo] | None = None
        """The time of the next poll, and the state that the last one has returned."""
        self.request_statuses: list[RequestStatus] = []
        """Of the queued requests, while an operation runs. Any thread may read it."""
        self._has_queued_requests = False
        self._prices_due_seconds = 0.0

    @property
    def has_running_app(self) -> bool:
        return find_running_app(self._config.state_directory) is not None

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if address := find_running_app(self._config.state_directory):
            with httpx.HTTPTransport(verify=self._unused_tls_context) as transport:
                (forwarded := transport.handle_request(_redirect_request(request, address))).read()
            return forwarded
        endpoint, session_id = _find_endpoint(request)
        endpoint.check_query_names(request.url.params)
        run_request = partial(self._run_request, endpoint.operation, session_id, request)
        if endpoint.operation == "get_session" and (wait_seconds := float(request.url.params.get("wait", 0))):
            result: object = self._wait_for_session(run_request, session_id, time.monotonic() + wait_seconds)
        else:
            if endpoint.operation == "get_prices":
                time.sleep(max(self._prices_due_seconds - time.monotonic(), 0))
                self._prices_due_seconds = time.monotonic() + POLL_INTERVAL_SECONDS
            self._last_poll = None
            result = run_request()
        response = Response.from_result(result)
        return httpx.Response(response.status, content=response.body, headers=response.headers)

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        """Only the app takes concurrent requests. Without it, use `submit_files`."""
        if (address := find_running_app(self._config.state_directory)) is None:
            raise httpx.ConnectError("the app has ended")
        async with httpx.AsyncHTTPTransport(verify=self._unused_tls_context) as transport:
            await (
                response := await transport.handle_async_request(_redirect_request(request, address))
            ).aread()
        return response

    def submit_files(
        self,
        files: Mapping[str, tuple[bytes, str | None]],
        options: ReadOptions,
        allow_repeat: bool,
        headers: Mapping[str, str],
    ) -> dict[str, SubmissionReceipt | PeermeanError]:
        """`files` has a content and a name by session ID. Separate requests would lock the store in turn."""
        self._last_poll, request = None, _LocalRequest("", httpx.Request("PUT", "/", headers=headers))
        uploads = [Upload(session_id, data, options) for session_id, (data, _) in files.items()]
        file_names = {session_id: name for session_id, (_, name) in files.items()}
        wait_seconds = InputHeaders.parse(request.headers).wait_seconds
        results = self._run_operation(
            lambda _, sessions: sessions.submit_inputs(
                uploads, allow_repeat, request.start_time, wait_seconds, file_names
            )
        )
        if wait_seconds is None and not any(
            isinstance(item, RequestQueuedError) for item in results.values()
        ):
            self._resume_requests(None)
        return {  # An app or a node also reports a rejected file as its base class.
            key: InvalidInputError(str(item)) if isinstance(item, InvalidInputError) else item
            for key, item in results.items()
        }

    def _run_request(self, operation: str, session_id: str, request: httpx.Request) -> object:
        """Also continue the requests that earlier commands have left in the queue.

        A command that only resolves an ID must not, because it may be about to replace one.
        """
        local_request, timeout_seconds = (
            _LocalRequest(session_id, request),
            request.extensions["timeout"]["read"],
        )
        upload_seconds = (
            timeout_seconds if timeout_seconds and timeout_seconds < MAX_DEADLINE_SECONDS else None
        )

        def handle_request(process: LightProcess, sessions: AutomaticLightSessions) -> Awaitable[object]:
            return LightHandlers(process, sessions, self._config).handle_request(operation, local_request)

        try:
            if operation in _INPUT_OPERATIONS:
                result = self._run_operation(handle_request, upload_seconds)
                if "Prefer" not in request.headers:
                    self._resume_requests(upload_seconds)
                return result
            result = self._run_operation(handle_request, timeout_seconds)
            is_status = operation in _STATUS_OPERATIONS and not request.url.params.get("id_prefix")
            return (is_status and self._resume_requests(upload_seconds, handle_request)) or result
        except TimeoutError as error:
            raise UnavailableError("the light member's request has timed out; retry") from error

    def _resume_requests(
        self, timeout_seconds: float | None, read_status: _Operation[object] | None = None
    ) -> object:
        """Return the result of `read_status` afterward, or None if nothing was queued or the attempt failed.

        Only the process that has driven a request knows why it is blocked.
        """

        async def resume_and_read(process: LightProcess, sessions: AutomaticLightSessions) -> object:
            await sessions.resume_requests()
            return await read_status(process, sessions) if read_status else None

        if self._has_queued_requests:
            with suppress(TimeoutError, PeermeanError):
                return self._run_operation(resume_and_read, timeout_seconds)
        return None

    def _run_operation(
        self,
        operation: _Operation[T],
        timeout_seconds: float | None = None,
    ) -> T:
        async def run_with_progress(process: LightProcess) -> T:
            sessions = AutomaticLightSessions(process)
            progress_task = asyncio.create_task(self._publish_progress(sessions))
            try:
                result = await operation(process, sessions)
            finally:
                progress_task.cancel()
                self.request_statuses = []
            self._has_queued_requests = sessions.has_queued_requests
            return result

        return run_on_thread(partial(run_operation, self._config, run_with_progress), timeout_seconds)

    async def _publish_progress(self, sessions: AutomaticLightSessions) -> None:
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            self.request_statuses = sessions.describe_queued_requests()

    def _wait_for_session(
        self, poll_session: Callable[[], object], session_id: str, deadline_seconds: float
    ) -> SessionInfo:
        while True:
            if self._last_poll and self._last_poll[1].id == session_id:
                due_seconds, session = self._last_poll
                if not session.is_final:
                    time.sleep(max(min(due_seconds, deadline_seconds) - time.monotonic(), 0))
                if session.is_final or deadline_seconds < due_seconds:
                    return session
            session = cast(SessionInfo, poll_session())
            self._last_poll = time.monotonic() + POLL_INTERVAL_SECONDS, session


def _redirect_request(request: httpx.Request, address: AppAddress) -> httpx.Request:
    """With `no-cache`, the app asks the gateways as a command would, and does not use its last listing."""
    request.url = request.url.copy_with(scheme="http", host="127.0.0.1", port=address.port)
    request.headers["Host"] = request.url.netloc.decode()
    request.headers.update({"Authorization": f"Bearer {address.token}", "Cache-Control": "no-cache"})
    return request


def _find_endpoint(request: httpx.Request) -> tuple[Endpoint, str]:
    """Also return the ID in the path, or an empty one."""
    for endpoint in ENDPOINTS:
        match = re.fullmatch(endpoint.path.replace("{id}", "([^/]+)"), request.url.path)
        if match and endpoint.method == request.method:
            return endpoint, "".join(match.groups())
    raise NotFoundError(f"{request.method} {request.url.path}: Not Found")
