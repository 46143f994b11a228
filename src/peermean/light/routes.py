"""Passes the requests of a light member's `Client` to its running app, or else handles them in-process."""

import re
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import TypeVar, cast

import httpx

from peermean.api.config import NodeConfig
from peermean.api.documents import SessionInfo, SubmissionReceipt
from peermean.api.interruption import run_on_thread
from peermean.errors import NotFoundError, PeermeanError, UnavailableError
from peermean.files.costs.approved_terms import Upload
from peermean.files.options import ReadOptions
from peermean.light.app_address import AppAddress, find_running_app
from peermean.light.automatic_inputs import AutomaticLightSessions
from peermean.light.handlers import LightHandlers
from peermean.light.process import LightProcess, run_operation
from peermean.owner.endpoints import ENDPOINTS, Endpoint
from peermean.owner.requests import Request, Response

POLL_INTERVAL_SECONDS = 2.0
"""Between two polls of a session for which the owner waits. Each one dials all gateways."""

T = TypeVar("T")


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
        self, files: Mapping[str, bytes], options: ReadOptions, allow_repeat: bool, headers: Mapping[str, str]
    ) -> dict[str, SubmissionReceipt | PeermeanError]:
        """Separate requests would lock the store in turn, and so share no entry."""
        self._last_poll, request = None, _LocalRequest("", httpx.Request("PUT", "/", headers=headers))
        uploads = [Upload(session_id, data, options) for session_id, data in files.items()]
        return self._run_operation(
            lambda process: AutomaticLightSessions(process).submit_inputs(
                uploads, allow_repeat, request.start_time
            )
        )

    def _run_request(self, operation: str, session_id: str, request: httpx.Request) -> object:
        local_request = _LocalRequest(session_id, request)

        def handle_request(process: LightProcess) -> Awaitable[object]:
            handlers = LightHandlers(process, AutomaticLightSessions(process), self._config)
            return handlers.handle_request(operation, local_request)

        try:
            return self._run_operation(handle_request, request.extensions["timeout"]["read"])
        except TimeoutError as error:
            raise UnavailableError("the light member's request has timed out; retry") from error

    def _run_operation(
        self, operation: Callable[[LightProcess], Awaitable[T]], timeout_seconds: float | None = None
    ) -> T:
        return run_on_thread(partial(run_operation, self._config, operation), timeout_seconds)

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
