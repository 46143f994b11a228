"""A request of the HTTP API, whether it has arrived on a socket or from a `Client` in this process."""

import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from contextlib import AbstractAsyncContextManager
from http import HTTPStatus
from typing import NamedTuple, Self, TypeVar

import msgspec

from peermean.api.documents import SubmissionQuery
from peermean.api.request_age import REQUEST_AGE_HEADER, parse_request_age
from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions, parse_option_pairs

Query = TypeVar("Query", bound=msgspec.Struct)


class Response(NamedTuple):
    body: bytes
    content_type: str = "application/octet-stream"
    status: HTTPStatus = HTTPStatus.OK
    headers: Mapping[str, str] = {}

    @classmethod
    def from_result(cls, result: object) -> Self:
        """`result` is a handler's: a `Response`, or a document to encode as JSON."""
        return result if isinstance(result, cls) else cls(msgspec.json.encode(result), "application/json")


class Request(ABC):
    """`session_id` is empty for a path without one. The keys of `headers` are case-insensitive."""

    def __init__(
        self, session_id: str, query_pairs: Iterable[tuple[str, str]], headers: Mapping[str, str]
    ) -> None:
        self.session_id = session_id
        self.query_pairs = list(query_pairs)
        self.headers = headers
        self._arrival_time = time.time_ns()

    @property
    def start_time(self) -> int:
        """When the client's command began, in Unix nanoseconds. A node has better bounds from its kernel."""
        return self._arrival_time - parse_request_age(self.headers.get(REQUEST_AGE_HEADER))

    @abstractmethod
    def receive_upload(self) -> AbstractAsyncContextManager[bytes]:
        """Yield the decompressed body. Within the context, it counts toward the limit on large uploads."""

    @abstractmethod
    def check_connected(self) -> None:
        """Raise ConflictError if the client no longer awaits the response."""

    def parse_query(self, query_type: type[Query], *repeatable_names: str) -> Query:
        values: dict[str, object] = dict(self.query_pairs)
        for name in query_type.__struct_fields__:
            repeats = [value for key, value in self.query_pairs if key == name]
            if name in repeatable_names:
                values[name] = repeats
            elif len(set(repeats)) > 1:
                raise InvalidInputError(f"query parameter {name} has several values")
        try:
            return msgspec.convert(values, query_type, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid query parameter: {error}") from error

    def parse_submission_query(self) -> tuple[ReadOptions, bool]:
        """Return the read options and `allow_repeat`."""
        pairs = (pair for pair in self.query_pairs if pair[0] not in SubmissionQuery.__struct_fields__)
        return parse_option_pairs(pairs), self.parse_query(SubmissionQuery).allow_repeat
