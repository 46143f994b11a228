"""Connects the handlers of `ENDPOINTS` to aiohttp, for a node and for a light member's app."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Middleware

from peermean.api.input_headers import REQUESTED_AT_HEADER
from peermean.api.tokens import Role
from peermean.errors import LimitExceededError, RequestQueuedError
from peermean.node.http.authorization import TOKEN_KEY, run_authorized
from peermean.node.http.requests import check_client_connected, decompress_body
from peermean.owner.endpoints import Endpoint
from peermean.owner.requests import Request, Response

LARGE_UPLOAD_BYTES = 2 * 2**20
MAX_LARGE_UPLOAD_COUNT = 2
"""Further large uploads wait unread, so that the bodies in memory are bounded."""
UPLOAD_TIMEOUT_SECONDS = 300
_SEMAPHORE_KEY = web.AppKey("large_uploads", asyncio.Semaphore)


class ServerRequest(Request):
    def __init__(self, raw: web.Request) -> None:
        super().__init__(raw.match_info.get("id", ""), raw.query.items(), raw.headers)
        self.raw = raw

    @property
    def role(self) -> Role:
        return self.raw[TOKEN_KEY].role

    def check_connected(self) -> None:
        check_client_connected(self.raw)

    @contextlib.asynccontextmanager
    async def receive_upload(self, semaphore: asyncio.Semaphore | None = None) -> AsyncIterator[bytes]:
        length, limit = self.raw.content_length, self.raw.client_max_size - 1
        is_compressed = "Content-Encoding" in self.raw.headers
        if length is not None and not is_compressed and not LARGE_UPLOAD_BYTES < length <= limit:
            yield await self._read_body()
            return
        async with semaphore or self.raw.app[_SEMAPHORE_KEY]:
            try:
                data = await asyncio.wait_for(self._read_body(), UPLOAD_TIMEOUT_SECONDS)
            except TimeoutError:
                raise LimitExceededError(f"the upload took more than {UPLOAD_TIMEOUT_SECONDS} s") from None
            if len(data) > LARGE_UPLOAD_BYTES:
                yield data
                return
        yield data

    async def _read_body(self) -> bytes:
        limit = self.raw.client_max_size - 1
        error = LimitExceededError(f"the request body exceeds max_upload_bytes ({limit})")
        if (self.raw.content_length or 0) > limit:
            raise error
        try:
            body = await self.raw.read()
        except web.HTTPRequestEntityTooLarge:
            raise error from None
        encoding = self.raw.headers.get("Content-Encoding", "identity").lower()
        if encoding != "identity":
            body = await asyncio.to_thread(decompress_body, body, encoding, limit + 1)
        if len(body) > limit:
            raise error
        return body


ServerHandler = Callable[[ServerRequest], Awaitable[object]]


def create_api_application(middlewares: Iterable[Middleware], max_upload_bytes: int) -> web.Application:
    application = web.Application(
        middlewares=middlewares,
        client_max_size=max_upload_bytes + 1,
        handler_args={"auto_decompress": False},  # aiohttp accepts a truncated gzip stream.
    )
    application[_SEMAPHORE_KEY] = asyncio.Semaphore(MAX_LARGE_UPLOAD_COUNT)
    return application


def add_routes(
    application: web.Application, endpoints: Iterable[Endpoint], get_handler: Callable[[str], ServerHandler]
) -> None:
    """`get_handler` takes the name of an operation."""
    for endpoint in endpoints:
        handler = partial(_handle_request, endpoint, get_handler(endpoint.operation))
        application.router.add_route(endpoint.method, endpoint.path, handler)


async def _handle_request(
    endpoint: Endpoint, handler: ServerHandler, request: web.Request
) -> web.StreamResponse:
    endpoint.check_query_names(request.query)
    if endpoint.method != "GET":
        check_client_connected(request)
    return await run_authorized(endpoint.operation, partial(_run_handler, handler), request)


async def _run_handler(handler: ServerHandler, request: web.Request) -> web.Response:
    try:
        response = Response.from_result(await handler(ServerRequest(request)))
    except RequestQueuedError as error:
        if error.document is None:
            raise
        headers = {REQUESTED_AT_HEADER: repr(error.requested_at)} if error.requested_at else {}
        response = Response.from_result(error.document)._replace(status=HTTPStatus.ACCEPTED, headers=headers)
    headers = {"Content-Type": response.content_type, **response.headers}
    return web.Response(body=response.body, status=response.status, headers=headers)
