"""Authentication and error responses of the HTTP API."""

import hmac
import logging
from collections.abc import Callable
from functools import partial
from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from peermean.api.config import NodeConfig
from peermean.api.documents import ERROR_STATUSES
from peermean.api.tokens import CONFIGURED_TOKEN, TokenDirectory, TokenInfo
from peermean.errors import PeermeanError
from peermean.node.http.authorization import TOKEN_KEY
from peermean.node.runtime.guarded_tasks import RESTART_MESSAGE, run_guarded
from peermean.protocol.core.job_guard import JobGuard
from peermean.storage.store_format import StorageError

_PUBLIC_PATHS = ("/", "/health")
_PUBLIC_PREFIX = "/dashboard/"

logger = logging.getLogger(__name__)


def find_member_token(config: NodeConfig, token: str) -> TokenInfo | None:
    if hmac.compare_digest(token.encode(errors="replace"), config.token.encode()):
        return CONFIGURED_TOKEN
    return TokenDirectory(config.token_directory).find_token(token)


def create_authentication(config: NodeConfig) -> Middleware:
    return create_token_check(partial(find_member_token, config))


def create_token_check(find_token: Callable[[str], TokenInfo | None]) -> Middleware:
    """Require a bearer token everywhere but on the health check and the dashboard's static files."""

    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path in _PUBLIC_PATHS or request.path.startswith(_PUBLIC_PREFIX):
            return await handler(request)
        scheme, _, presented = request.headers.get("Authorization", "").partition(" ")
        token = find_token(presented.strip())
        if scheme.lower() != "bearer" or token is None:
            response = _create_error(HTTPStatus.UNAUTHORIZED, "the bearer token is missing or wrong")
            response.headers["WWW-Authenticate"] = "Bearer"
            return response
        request[TOKEN_KEY] = token
        authorized_response = await handler(request)
        authorized_response.headers.update({"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"})
        return authorized_response

    return authenticate


def create_request_guard(guard: JobGuard) -> Middleware:
    """Keep a handler that raises from committing a part of its writes. It must follow `translate_errors`."""

    @web.middleware
    async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        async def handle_request() -> web.StreamResponse:
            return await handler(request)

        if request.path in _PUBLIC_PATHS:
            return await handler(request)
        return await run_guarded(guard, handle_request(), ("request", f"{request.method} {request.path}"))

    return guard_request


def create_unavailable_application() -> web.Application:
    """Return the API of a node that cannot open its store."""

    async def reject_request(request: web.Request) -> web.Response:
        document = {"status": "storage-failure"} if request.path == "/health" else {}
        return web.json_response(document | {"error": RESTART_MESSAGE}, status=HTTPStatus.SERVICE_UNAVAILABLE)

    application = web.Application()
    application.router.add_route("*", "/{path:.*}", reject_request)
    return application


@web.middleware
async def translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Turn every failure into a status code and `{"error": "..."}`."""
    try:
        return await handler(request)
    except PeermeanError as error:
        statuses = (
            status for error_class, status in ERROR_STATUSES.items() if isinstance(error, error_class)
        )
        return _create_error(next(statuses, HTTPStatus.INTERNAL_SERVER_ERROR), str(error))
    except StorageError as error:
        return _create_error(HTTPStatus.SERVICE_UNAVAILABLE, f"the node cannot read its disk: {error}")
    except MemoryError:
        return _create_error(HTTPStatus.SERVICE_UNAVAILABLE, "the node is out of memory; retry")
    except web.HTTPError as error:
        return _create_error(error.status, f"{request.method} {request.path}: {error.reason}")
    except web.HTTPException:
        raise
    except ConnectionError:
        return _create_error(HTTPStatus.BAD_REQUEST, "the connection closed before the end of the body")
    except Exception:
        logger.exception("request failed", extra={"method": request.method, "path": request.path})
        return _create_error(HTTPStatus.INTERNAL_SERVER_ERROR, "internal error; see the node's log")


def _create_error(status: int, message: str) -> web.Response:
    return web.json_response({"error": message}, status=status)
