"""The HTTP connection of a client: its TLS context, its error classes and its deadlines."""

import functools
import math
import ssl
import time
from collections.abc import Callable, Mapping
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
from peermean.errors import (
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
_BINARY_MEDIA_TYPE = "application/octet-stream"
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
        self.api_url = api_url
        self._timeout_seconds = timeout_seconds
        self._light_transport: LightTransport | None = None
        try:
            self._http = httpx.Client(
                base_url=api_url,
                headers={"Authorization": f"Bearer {token}"},
                timeout=timeout_seconds,
                verify=_pin_certificate(Path(certificate_file))
                if certificate_file
                else _get_tls_context(httpx.URL(api_url).scheme),
                transport=transport,
                trust_env=False,  # A proxy from the environment would see the token and the costs.
            )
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
        content_type: str = _BINARY_MEDIA_TYPE,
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
        content_type: str = _BINARY_MEDIA_TYPE,
        query: Mapping[str, Any] | None = None,
    ) -> bytes:
        headers = {} if body is None else {"Content-Type": content_type}
        response = self._send_request(
            self._http.build_request(method, path, content=body, params=query, headers=headers)
        )
        if response.is_success:
            return response.content
        try:
            message = msgspec.json.decode(response.content, type=ErrorDocument).error
        except msgspec.DecodeError:
            message = f"{method} {response.url} returned status {response.status_code}"
        raise _ERROR_CLASSES.get(response.status_code, PeermeanError)(message)

    def _send_request(self, request: httpx.Request) -> httpx.Response:
        remaining_seconds = max(0.0, _request_deadline.get() - time.monotonic()) + _RESPONSE_TIMEOUT_SECONDS
        if remaining_seconds < self._timeout_seconds:
            request.extensions["timeout"] = httpx.Timeout(remaining_seconds).as_dict()
        try:
            return self._http.send(request)
        except httpx.TransportError as error:
            raise UnavailableError(f"no answer from the node at {self.api_url}: {error}") from error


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
