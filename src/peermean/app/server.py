"""The app's routes and guards. It serves the setup until the member has a roster, and then the member.

Only the user who has started the app may use it:

| Threat | Guard |
|---|---|
| Another host | The port is on 127.0.0.1 |
| Another local user | A bearer token, which is in no argument of a process, and only in private files |
| A server on another local port | No cookie, because a browser would send it there too |
| Another site, also by DNS rebinding | The token, no CORS header, and the checks of `Host` and `Origin` |
| The next server on this port | A tab encrypts its requests, and a command checks a lock |
"""

import asyncio
import hmac
import logging
import signal
import socket
import sqlite3
import time
from contextlib import closing, suppress
from functools import partial
from http import HTTPStatus
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from peermean.api.app import AppInfo, InvitationRequest
from peermean.api.config import DEFAULT_MAX_UPLOAD_BYTES, NodeConfig, load_config
from peermean.api.documents import Health, NodeInfo
from peermean.api.monitoring import OUTDATED_HEADER
from peermean.api.tokens import CONFIGURED_TOKEN, TokenInfo
from peermean.app.member import RunningMember
from peermean.app.page_encryption import MAX_HEADER_BYTES, PageEncryption, PageRequest
from peermean.app.setup import Setup
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError, PeermeanError, UnavailableError
from peermean.light.app_address import AppAddress
from peermean.light.handlers import SOFTWARE_VERSION
from peermean.light.process import LightProcess
from peermean.light.store import LightStore
from peermean.node.dashboard.routes import mount_dashboard
from peermean.node.http.middleware import create_token_check, find_member_token, translate_errors
from peermean.node.http.openapi import build_openapi_document
from peermean.node.http.routing import ServerHandler, ServerRequest, add_routes, create_api_application
from peermean.owner.endpoints import ENDPOINTS, Endpoint
from peermean.owner.requests import Response

APP_ENDPOINTS = (
    Endpoint("GET", "/v1/app", "get_app", "The state of a light member's app.", (AppInfo,)),
    Endpoint(
        "POST",
        "/v1/app/invitation",
        "accept_invitation",
        "Join with an invitation.",
        (AppInfo,),
        (InvitationRequest,),
    ),
    Endpoint("POST", "/v1/app/quit", "quit_app", "End the app's process.", (dict,)),
)
RESTART_DELAY_SECONDS = 1.0
MAX_RESTART_DELAY_SECONDS = 16.0
"""The delay doubles up to this while each run is shorter than it."""
START_TIMEOUT_SECONDS = 30.0
"""A request waits this long for a member that is starting."""
SHUTDOWN_TIMEOUT_SECONDS = 1.0

logger = logging.getLogger(__name__)


class AppServer:
    def __init__(self, config_file: Path, address: AppAddress) -> None:
        self._config_file = config_file
        self._config = load_config(config_file) if config_file.exists() else None
        self._address = address
        self._setup: Setup | None = Setup(config_file)
        self._member: RunningMember | None = None
        self._info = AppInfo("starting")
        self._start_event = asyncio.Event()
        """Set while no start is under way."""
        self._stop_event = asyncio.Event()

    async def serve(self, listener: socket.socket) -> None:
        """Return after SIGINT, SIGTERM or a request to quit.

        `listener` stays open, because commands send to its port until the caller releases the app's lock.
        """
        loop = asyncio.get_running_loop()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(self._stop_event.set))
        runner = web.AppRunner(
            self._create_application(),
            access_log=None,
            max_field_size=MAX_HEADER_BYTES,
            shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
        )
        await runner.setup()
        tasks = [asyncio.create_task(self._run_members()), asyncio.create_task(self._stop_event.wait())]
        try:
            await web.SockSite(runner, listener.dup()).start()
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            await runner.cleanup()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    async def get_health(self, request: ServerRequest) -> object:
        health = self._member.health if self._member else Health("starting")
        if health.status == "ready":
            return health
        document = {"status": health.status, "error": f"the app is not ready: {health.status}"}
        return Response.from_result(document)._replace(status=HTTPStatus.SERVICE_UNAVAILABLE)

    async def get_openapi(self, request: ServerRequest) -> object:
        return build_openapi_document(SOFTWARE_VERSION, APP_ENDPOINTS)

    async def get_app(self, request: ServerRequest) -> object:
        return self._setup.describe_state() if self._setup else self._info

    async def accept_invitation(self, request: ServerRequest) -> object:
        async with request.receive_upload() as data:
            try:
                text = msgspec.json.decode(data, type=InvitationRequest).invitation
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"invalid request: {error}") from error
        if self._setup is None:
            raise ConflictError(f"this app has already joined an alliance as {self._info.name}")
        self._setup.accept_invitation(text)
        return self._setup.describe_state()

    async def quit_app(self, request: ServerRequest) -> object:
        self._stop_event.set()
        return {}

    def _create_application(self) -> web.Application:
        encryption, check_token = PageEncryption(), create_token_check(self._find_token)
        middlewares = [translate_errors, self._check_origin, check_token, encryption.decrypt_parameters]
        max_upload_bytes = self._config.max_upload_bytes if self._config else DEFAULT_MAX_UPLOAD_BYTES
        application = create_api_application(middlewares, max_upload_bytes)
        add_routes(application, (*ENDPOINTS, *APP_ENDPOINTS), self._get_handler)
        mount_dashboard(application)
        application.on_response_prepare.extend((self._add_upgrade_notice, encryption.add_key_header))
        return application

    async def _add_upgrade_notice(self, request: web.Request, response: web.StreamResponse) -> None:
        if self._member and (notice := self._member.upgrade_notice):
            response.headers[OUTDATED_HEADER] = notice.message

    def _get_handler(self, operation: str) -> ServerHandler:
        handler = getattr(self, operation, partial(self._forward_request, operation))
        return lambda request: handler(PageRequest(request.raw))

    @web.middleware
    async def _check_origin(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        host, port = request.headers.get("Host"), self._address.port
        if host not in (f"127.0.0.1:{port}", f"localhost:{port}"):
            raise ForbiddenError(f"the header Host must be 127.0.0.1:{port}")
        if request.headers.get("Origin", f"http://{host}") != f"http://{host}":
            raise ForbiddenError("the app takes no request from a page of another origin")
        return await handler(request)

    def _find_token(self, token: str) -> TokenInfo | None:
        if hmac.compare_digest(token.encode(errors="replace"), self._address.token.encode()):
            return CONFIGURED_TOKEN
        return find_member_token(self._config, token) if self._config else None

    async def _forward_request(self, operation: str, request: ServerRequest) -> object:
        if self._setup:
            raise UnavailableError("this member has not joined an alliance yet")
        with suppress(TimeoutError):
            await asyncio.wait_for(self._start_event.wait(), START_TIMEOUT_SECONDS)
        if self._member is None:
            raise UnavailableError(f"the app is starting; retry. {self._info.detail}".strip())
        result = await self._member.handle_request(operation, request)
        if isinstance(result, NodeInfo):
            return msgspec.structs.replace(result, token_role=request.role)
        return result

    async def _run_members(self) -> None:
        """Start the member again from its last commit after an error of its disk or of its code."""
        assert self._setup is not None
        directory = await self._setup.wait_for_roster()
        record = directory.identity.describe_light_member()
        self._setup, self._config = None, directory.config
        self._info = AppInfo("starting", record.name, record.compute_fingerprint())
        delay_seconds = RESTART_DELAY_SECONDS
        while True:
            start_seconds = time.monotonic()
            try:
                await self._run_member(directory.config)
            except Exception as error:
                self._info = msgspec.structs.replace(
                    self._info, state="starting", detail=_describe_failure(error)
                )
            self._start_event.set()
            if time.monotonic() - start_seconds > MAX_RESTART_DELAY_SECONDS:
                delay_seconds = RESTART_DELAY_SECONDS
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RESTART_DELAY_SECONDS)

    async def _run_member(self, config: NodeConfig) -> None:
        self._start_event.clear()
        with closing(await _open_store(config.state_directory)) as store:
            process = LightProcess(config, store)
            try:
                await (member := RunningMember(process, config)).start()
                self._member = member
                self._info = msgspec.structs.replace(
                    self._info, state="running", alliance=member.alliance, detail=""
                )
                self._start_event.set()
                await member.run()
            finally:
                self._member = None
                process.failure.cancel()
                await process.gateways.close()


async def _open_store(directory: Path) -> LightStore:
    """Wait for a command that has the store's lock."""
    while True:
        try:
            return LightStore(directory, is_stopped=lambda: True)
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY:
                raise
        await asyncio.sleep(RESTART_DELAY_SECONDS)


def _describe_failure(error: Exception) -> str:
    """Log an unexpected error, whose message could quote a cost."""
    cause = error.exceptions[0] if isinstance(error, ExceptionGroup) else error
    if isinstance(cause, PeermeanError | sqlite3.Error | OSError):
        return f"cannot use this member's files: {cause}"
    logger.error("the member has failed; restarting", exc_info=cause)
    return "internal error; see the app's output"
