"""What an owner is told about a request: the errors of its call, and its state in the session's status."""

from peermean.errors import (
    ConflictError,
    LimitExceededError,
    PeermeanError,
    UnavailableError,
)
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.sessions.registry import OwnerRequest, SessionRecord
from peermean.protocol.status import InputStatus, RequestState, RequestStatus

_FAILURES: dict[WriteResult, tuple[type[PeermeanError], RequestState, str]] = {
    WriteResult.CLOSED: (
        ConflictError,
        "dropped",
        "{session} closed before the request was shared, so its input is unchanged",
    ),
    WriteResult.SUPERSEDED: (
        ConflictError,
        "replaced",
        "{session} has a later request from another copy of this node",
    ),
    WriteResult.OVER_BUDGET: (
        LimitExceededError,
        "failed",
        "{session} takes no further correction from this member, because the holders keep too many of its "
        "unfinished attempts; withdraw the input, which frees them, and submit it again",
    ),
    WriteResult.FRAUDULENT: (
        ConflictError,
        "failed",
        "{session} takes no input from this member, because a proof shows that its key signed a false share; "
        "check the node, and replace its key with a roster amendment",
    ),
    WriteResult.UNAVAILABLE: (
        UnavailableError,
        "failed",
        "too many members have refused the request, so the input to {session} is unchanged; retry",
    ),
    WriteResult.UNDECIDED: (
        UnavailableError,
        "unconfirmed",
        "a request to {session} is pending: too few holders have registered it, so it may or may not count; "
        "repeat it",
    ),
}


def create_error(session_id: bytes, result: WriteResult) -> PeermeanError:
    """Return the owner's error for a request that has ended without a commit."""
    error_class, _, message = _FAILURES[result]
    return error_class(message.format(session=f"session {session_id.hex()}"))


def find_repeat_error(record: SessionRecord, input_state: InputStatus) -> PeermeanError | None:
    """Return the verdict for a repeat of the stored request that has no call, as after the close."""
    if input_state == "pending":
        return create_error(record.session_id, WriteResult.UNDECIDED)
    is_counted = record.is_counted if record.finished_at is not None else input_state == "committed"
    if is_counted is not None and is_counted != record.has_input:
        return create_error(record.session_id, WriteResult.CLOSED)
    return None


def describe_request(request: OwnerRequest, result: WriteResult = WriteResult.COMMITTED) -> RequestStatus:
    """Return the status of a request that has ended with `result`."""
    state: RequestState = "committed"
    reason = None
    if result is not WriteResult.COMMITTED:
        _, state, message = _FAILURES[result]
        reason = message.format(session="the session")
    return RequestStatus(
        request.kind, request.is_standing, request.file_name, request.requested_at, state, reason
    )
