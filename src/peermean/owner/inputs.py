"""The part of a submission or withdrawal that is the same for a node and a light member."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol

from peermean.api.input_headers import InputHeaders
from peermean.files.costs.approved_terms import InputReader, Upload
from peermean.files.costs.submissions import ParsedFile
from peermean.files.layouts import LayoutPreview
from peermean.files.options import ReadOptions
from peermean.protocol.sessions.request_rules import decode_submission, validate_encoded_submission
from peermean.statistics.spec import FloatArray, SessionSpec


class InputRequest(NamedTuple):
    """A request to change a session's input. It has no effect after one that may have begun later."""

    arrival_time: int | None
    """The latest time at which it can have begun, in nanoseconds: monotonic on a node, and Unix time for a
    light member. An automatic input has none, because the stored request alone decides whether it may follow.
    """
    check_current: Callable[[], None]
    """A node runs it right before the change. It raises if the request no longer applies."""
    uncertainty_nanoseconds: int = 0
    """How much earlier it can have begun."""
    headers: InputHeaders = InputHeaders()


class FileParser(Protocol):
    async def parse_upload(
        self, data: bytes, spec: SessionSpec, options: ReadOptions, ranges: FloatArray | None
    ) -> ParsedFile:
        """Run `parse_file` beside the event loop, with the topic's saved options."""

    async def preview_layout(self, data: bytes, spec: SessionSpec, options: ReadOptions) -> LayoutPreview: ...


def create_input_reader(upload: Upload, parser: FileParser) -> InputReader:
    async def parse_file(spec: SessionSpec, options: ReadOptions, checks_limits: bool) -> ParsedFile:
        ranges = None if checks_limits else spec.catalog.bounds
        return await parser.parse_upload(upload.data, spec, options, ranges)

    if not upload.is_encoded:
        return parse_file
    submission = decode_submission(upload.data)

    async def validate_input(spec: SessionSpec, _: ReadOptions, checks_limits: bool) -> ParsedFile:
        validate = partial(validate_encoded_submission, spec, submission, checks_limits)
        if submission.fleet is None:
            validate()
        else:
            await asyncio.to_thread(validate)
        return ParsedFile(submission)

    return validate_input
