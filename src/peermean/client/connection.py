"""The HTTP connection of a client: its TLS context, its error classes and its deadlines."""

import contextlib
import copy
import functools
import math
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextvars import ContextVar
from http import HTTPStatus
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar

import httpx
import msgspec

from peermean.api.config import load_config
from peermean.api.documents import (
    ERROR_STATUSES,
    ErrorDocument,
    SessionInfo,
)
from peermean.api.interruption import run_on_thread
from peermean.api.monitoring import OUTDATED_HEADER, log_upgrade_notice
from peermean.api.request_age import REQUEST_AGE_HEADER, RequestAgeTracer, format_request_age
from peermean.errors import (
    CertificateMismatchError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    PeermeanError,
    UnavailableError,
)

if TYPE_CHECKING:
    from peermean.light.routes import LightTransport

DEFAULT_TIMEOUT_SECONDS = 150.0
RETRY_INTERVAL_SECONDS = 0.2
_RESPONSE_TIMEOUT_SECONDS = 2.0
"""How long after the deadline of a wait the response to its last request may arrive."""
_MAX_CONCURRENT_REQUESTS = 64
BINARY_MEDIA_TYPE = "application/octet-stream"
_SINGLE_REQUEST_HEADERS = {"Connection": "close"}
"""A node dates only the first request of a connection precisely."""
_request_deadline = ContextVar("request_deadline", default=math.inf)
_ERROR_CLASSES: dict[int, type[PeermeanError]] = {
    **{status: error_class for error_class, status in ERROR_STATUSES.items()},
    HTTPStatus.UNAUTHORIZED: ForbiddenError,
    HTTPStatus.BAD_GATEWAY: UnavailableError,
    HTTPStatus.GATEWAY_TIMEOUT: UnavailableError,
}

T = TypeVar("T")


class WaitTimeoutError(PeermeanError, TimeoutError):
    """The session did not reach the awaited state in time. It continues.

    `session` is its last state, or None if the node did not answer or does not know it.
    """

    def __init__(
        self, session_id: str, timeout_seconds: float, state: str, session: SessionInfo | None
    ) -> None:
        super().__init__(f"timed out after {timeout_seconds:g} s waiting for session {session_id}: {state}")
        self.session = session


class Connection:
    """A connection to one node. `timeout_seconds` applies to each request.

    With `certificate_file`, the client trusts only the first certificate in that file, under any host name.
    """

    def __init__(
        self,
        api_url: str,
        token: str,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        certificate_file: str | PathLike[str] | None = None,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        if not (token := token.strip()).isprintable():  # The HTTP library's error would quote it.
            raise InvalidInputError("token must not contain a control character")
        self.api_url = api_url
        self._certificate_file = certificate_file
        self._timeout_seconds = timeout_seconds
        self._light_transport: LightTransport | None = None
        self._command_start_seconds: float | None = None
        try:
            self._http_options: dict[str, Any] = {
                "base_url": api_url,
                "headers": {"Authorization": f"Bearer {token}"},
                "timeout": timeout_seconds,
                "verify": _pin_certificate(Path(certificate_file))
                if certificate_file
                else _get_tls_context(httpx.URL(api_url).scheme),
                "transport": transport,
                "trust_env": False,  # A proxy from the environment would see the token and the costs.
            }
            self._http = httpx.Client(**self._http_options)
        except (httpx.InvalidURL, UnicodeEncodeError) as error:
            raise InvalidInputError(f"invalid API URL {api_url!r} or token: {error}") from error

    @classmethod
    def from_config(cls, path: str | PathLike[str]) -> Self:
        """Connect to the node with the configuration file at `path`. A light member needs no node."""
        config = load_config(Path(path))
        if config.light:
            from peermean.kernel_cache import import_kernels

            import_kernels("peermean.light.routes")
            from peermean.light.routes import LightTransport

            transport = LightTransport(config)
            connection = cls(config.api_url, config.token, transport=transport)
            connection._light_transport = transport
            return connection
        return cls(config.api_url, config.token, certificate_file=config.api_certificate_file)

    @classmethod
    def connect_for_command(cls, path: str | PathLike[str]) -> Self:
        """Like `from_config`, but its submissions and withdrawals date from this call."""
        start_seconds = time.monotonic()
        connection = cls.from_config(path)
        connection._command_start_seconds = start_seconds
        connection._http.headers.update(_SINGLE_REQUEST_HEADERS)
        return connection

    @contextlib.contextmanager
    def _date_requests(self) -> Iterator[Self]:
        """Yield a copy whose submissions date from now, for a call that waits for the node before one."""
        dated = copy.copy(self)
        dated._command_start_seconds = self._command_start_seconds or time.monotonic()
        with contextlib.ExitStack() as resources:
            if self._http_options["transport"] is None:
                dated._http = resources.enter_context(httpx.Client(**self._http_options))
                dated._http.headers.update(_SINGLE_REQUEST_HEADERS)
            yield dated

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    def _get_document(self, path: str, document_type: type[T], **query: object) -> T:
        return self._request_document(document_type, "GET", path, query=query)

    def _request_document(
        self,
        document_type: type[T],
        method: str,
        path: str,
        body: bytes | None = None,
        content_type: str = BINARY_MEDIA_TYPE,
        query: Mapping[str, Any] | None = None,
    ) -> T:
        return msgspec.json.decode(
            self._request_bytes(method, path, body, content_type, query), type=document_type
        )

    def _request_bytes(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        content_type: str = BINARY_MEDIA_TYPE,
        query: Mapping[str, Any] | None = None,
    ) -> bytes:
        return read_content(self._send_request(self._build_request(method, path, body, content_type, query)))

    def _build_request(
        self, method: str, path: str, body: bytes | None, content_type: str, query: Mapping[str, Any] | None
    ) -> httpx.Request:
        headers = self._build_age_header() | ({} if body is None else {"Content-Type": content_type})
        return self._http.build_request(method, path, content=body, params=query, headers=headers)

    def _build_age_header(self) -> dict[str, str]:
        if self._command_start_seconds is None:
            return {}
        return {REQUEST_AGE_HEADER: format_request_age(self._command_start_seconds)}

    def _send_concurrently(
        self, keys: Sequence[str], build_request: Callable[[Self, str], httpx.Request]
    ) -> dict[str, httpx.Response | PeermeanError]:
        """Return the answer to the request of each of `keys`. An interrupt closes their connections."""
        import asyncio

        if len(keys) > _MAX_CONCURRENT_REQUESTS and self._command_start_seconds is None:
            with self._date_requests() as dated:  # Some wait for a free connection.
                return dated._send_concurrently(keys, build_request)

        async def send_request(
            http: httpx.AsyncClient, slots: asyncio.Semaphore, key: str
        ) -> httpx.Response | PeermeanError:
            try:
                async with slots:
                    request = build_request(self, key)
                    if self._command_start_seconds is not None:
                        tracer = RequestAgeTracer(self._command_start_seconds)
                        request.extensions["trace"] = tracer.handle_async_event
                    response = await http.send(request)
            except httpx.TransportError as error:
                return self._create_transport_error(error)
            _log_upgrade_notice(response)
            return response

        async def send_requests(stop: Future[None]) -> list[httpx.Response | PeermeanError]:
            slots = asyncio.Semaphore(_MAX_CONCURRENT_REQUESTS)
            async with httpx.AsyncClient(**self._http_options) as http:
                answers = asyncio.gather(*(send_request(http, slots, key) for key in keys))
                asyncio.wrap_future(stop).add_done_callback(lambda _: answers.cancel())
                return await answers

        return dict(zip(keys, run_on_thread(lambda stop: asyncio.run(send_requests(stop))), strict=True))

    def _create_transport_error(self, error: httpx.TransportError) -> UnavailableError:
        if self._certificate_file and "CERTIFICATE_VERIFY_FAILED" in str(error):
            return CertificateMismatchError(
                f"the node at {self.api_url} runs with another certificate than {self._certificate_file}, or "
                f"an expired one; restart the node after renewing that file ({error})"
            )
        return UnavailableError(f"no answer from the node at {self.api_url}: {str(error) or 'timed out'}")

    def _send_request(self, request: httpx.Request) -> httpx.Response:
        remaining_seconds = max(0.0, _request_deadline.get() - time.monotonic()) + _RESPONSE_TIMEOUT_SECONDS
        if remaining_seconds < self._timeout_seconds:
            request.extensions["timeout"] = httpx.Timeout(remaining_seconds).as_dict()
        if self._command_start_seconds is not None:
            request.extensions["trace"] = RequestAgeTracer(self._command_start_seconds).handle_event
        try:
            response = self._http.send(request)
        except httpx.TransportError as error:
            raise self._create_transport_error(error) from error
        _log_upgrade_notice(response)
        return response


def _log_upgrade_notice(response: httpx.Response) -> None:
    if message := response.headers.get(OUTDATED_HEADER):
        log_upgrade_notice(message)


def read_content(response: httpx.Response) -> bytes:
    """Raise the error class of a status other than success."""
    if response.is_success:
        return response.content
    try:
        message = msgspec.json.decode(response.content, type=ErrorDocument).error
    except msgspec.DecodeError:
        message = f"{response.request.method} {response.url} returned status {response.status_code}"
    raise _ERROR_CLASSES.get(response.status_code, PeermeanError)(message)


def retry_requests(
    send_requests: Callable[[], T],
    session_id: str,
    timeout_seconds: float,
    start_seconds: float,
    error_classes: tuple[type[PeermeanError], ...] = (NotFoundError, UnavailableError),
) -> T:
    """Call `send_requests` until it raises none of `error_classes`, as it does while a node restarts.

    Raise WaitTimeoutError `timeout_seconds` after the monotonic time `start_seconds`. That deadline also
    limits each request of a Client in `send_requests`.
    """
    token = _request_deadline.set(start_seconds + timeout_seconds)
    try:
        while True:
            try:
                return send_requests()
            except error_classes as error:
                time.sleep(RETRY_INTERVAL_SECONDS)
                if time.monotonic() - start_seconds >= timeout_seconds:
                    raise WaitTimeoutError(session_id, timeout_seconds, str(error), None) from error
    finally:
        _request_deadline.reset(token)


@functools.cache
def _get_tls_context(scheme: str) -> ssl.SSLContext:
    """Loading the trusted certificates takes longer than a request, so the context for `http` trusts none."""
    return ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) if scheme == "http" else ssl.create_default_context()


def _pin_certificate(path: Path) -> ssl.SSLContext:
    """The rest of a chain is not trusted, because its authority also signs the certificates of others."""
    try:
        leaf, end, _ = path.read_text().partition(ssl.PEM_FOOTER)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=leaf + end)
    except (OSError, ValueError, TypeError) as error:
        raise InvalidInputError(f"cannot read the certificate {path}: {error}") from error
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context
