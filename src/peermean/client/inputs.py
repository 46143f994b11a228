"""How a client sends submissions and withdrawals, and waits for their commits."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from http import HTTPStatus
from typing import Any, Self, TypeVar

import httpx
import msgspec

from peermean.api.documents import SessionInfo, SubmissionReceipt
from peermean.api.input_headers import REQUESTED_AT_HEADER, InputHeaders
from peermean.client.connection import BINARY_MEDIA_TYPE, RETRY_INTERVAL_SECONDS, Connection, read_content
from peermean.errors import (
    ConflictError,
    PeermeanError,
    UnavailableError,
)
from peermean.protocol.status import RequestStatus, create_queued_error

MAX_RESPONSE_WAIT_SECONDS = 20.0
"""The client then polls, so that it notices a request that is blocked, and a node that stops answering."""
PROGRESS_INTERVAL_SECONDS = 1.0
ProgressListener = Callable[[list[RequestStatus]], None]

T = TypeVar("T")


class InputConnection(Connection):
    @contextlib.contextmanager
    def watch_requests(self, session_ids: Iterable[str], listener: ProgressListener) -> Iterator[None]:
        """Call `listener` about once a second, on another thread, with the sessions' unfinished requests."""
        session_ids, stop = list(session_ids), threading.Event()

        def poll_requests() -> None:
            while not stop.wait(PROGRESS_INTERVAL_SECONDS):
                with contextlib.suppress(PeermeanError, RuntimeError):  # The client may have been closed.
                    if self._light_transport and self._is_in_process:
                        requests = self._light_transport.request_statuses
                    else:
                        requests = list(filter(None, map(self._get_latest_request, session_ids)))
                    if not stop.is_set():
                        listener([item for item in requests if not item.may_switch_off])

        threading.Thread(target=poll_requests, daemon=True).start()
        try:
            yield
        finally:
            stop.set()

    @property
    def _is_in_process(self) -> bool:
        """Whether this process itself writes the requests, so that they advance only during a call."""
        return self._light_transport is not None and not self._light_transport.has_running_app

    def _send_input_request(
        self,
        document_type: type[T],
        method: str,
        session_id: str,
        headers: InputHeaders,
        body: bytes | None = None,
        content_type: str = BINARY_MEDIA_TYPE,
        query: Mapping[str, Any] | None = None,
    ) -> T:
        deadline_seconds = compute_deadline(headers.wait_seconds)
        request = self._build_input_request(method, session_id, body, content_type, query, headers)
        return self._read_input_response(
            document_type, session_id, self._send_request(request), deadline_seconds
        )

    def _send_files(
        self,
        contents: Mapping[str, bytes],
        file_names: Mapping[str, str | None],
        query: Mapping[str, Any],
        wait_seconds: float | None,
    ) -> dict[str, SubmissionReceipt | PeermeanError]:
        """Return a receipt or an error for each of `contents`, which are by session ID."""
        deadline_seconds = compute_deadline(wait_seconds)

        def build_request(connection: Self, session_id: str) -> httpx.Request:
            remaining_seconds = deadline_seconds and max(deadline_seconds - time.monotonic(), 0.0)
            headers = InputHeaders(remaining_seconds, file_names[session_id])
            return connection._build_input_request(
                "PUT", session_id, contents[session_id], BINARY_MEDIA_TYPE, query, headers
            )

        results: dict[str, SubmissionReceipt | PeermeanError] = {}
        for session_id, response in self._send_concurrently(list(contents), build_request).items():
            try:
                if isinstance(response, PeermeanError):
                    raise response
                results[session_id] = self._read_input_response(
                    SubmissionReceipt, session_id, response, deadline_seconds
                )
            except PeermeanError as error:
                results[session_id] = error
        return results

    def _build_input_request(
        self,
        method: str,
        session_id: str,
        body: bytes | None,
        content_type: str,
        query: Mapping[str, Any] | None,
        headers: InputHeaders,
    ) -> httpx.Request:
        request = self._build_request(method, f"/v1/sessions/{session_id}/input", body, content_type, query)
        if not self._is_in_process:
            wait_seconds = math.inf if headers.wait_seconds is None else headers.wait_seconds
            headers = headers._replace(wait_seconds=min(wait_seconds, MAX_RESPONSE_WAIT_SECONDS))
        request.headers.update(headers.format())
        return request

    def _read_input_response(
        self,
        document_type: type[T],
        session_id: str,
        response: httpx.Response,
        deadline_seconds: float | None,
    ) -> T:
        document = msgspec.json.decode(read_content(response), type=document_type)
        if response.status_code == HTTPStatus.ACCEPTED:
            requested_at = float(response.headers.get(REQUESTED_AT_HEADER, "nan"))
            session = self._wait_for_commit(session_id, requested_at, deadline_seconds)
            return session if isinstance(session, document_type) else document
        return document

    def _wait_for_commit(
        self, session_id: str, requested_at: float, deadline_seconds: float | None
    ) -> SessionInfo:
        """Without `deadline_seconds`, wait until it is blocked. A later commit acknowledges this one too."""
        while True:
            session = self._get_document(f"/v1/sessions/{session_id}", SessionInfo)
            request, committed = session.latest_request, session.committed_request
            is_replaced = request is None or request.requested_at != requested_at
            if is_replaced and committed and committed.requested_at == requested_at:
                return session
            if request is None or request.is_standing:
                raise UnavailableError(f"the node no longer knows the request to session {session_id}; retry")
            if request.state == "committed":
                return session
            if request.may_switch_off and (request.state != "unconfirmed" or request.is_blocked):
                if is_replaced:
                    raise UnavailableError(
                        f"the request to session {session_id} may or may not count: a later one has replaced "
                        f"it, and is {request.state}; see the session's status"
                    )
                error_class = ConflictError if request.state in ("dropped", "replaced") else UnavailableError
                raise error_class(f"the request to session {session_id} is {request.state}: {request.reason}")
            if request.is_blocked if deadline_seconds is None else time.monotonic() >= deadline_seconds:
                raise create_queued_error(session_id, request.reason, is_light=False)
            time.sleep(RETRY_INTERVAL_SECONDS)

    def _get_latest_request(self, session_id: str) -> RequestStatus | None:
        return self._get_document(f"/v1/sessions/{session_id}", SessionInfo).latest_request


def compute_deadline(wait_seconds: float | None) -> float | None:
    """Return a monotonic time."""
    return None if wait_seconds is None else time.monotonic() + wait_seconds
