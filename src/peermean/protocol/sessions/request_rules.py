"""The rules for an owner's request that a node and a light member share, besides those of the locks."""

from peermean.errors import ConflictError, InvalidInputError
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.profit.fleet import Fleet
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, remove_limits, validate_structure, validate_submission


def decode_submission(data: bytes) -> Submission:
    try:
        return Submission.from_bytes(data)
    except (ValueError, MemoryError) as error:
        raise InvalidInputError(f"the data is no encoded submission: {error}") from error


def validate_encoded_submission(spec: SessionSpec, submission: Submission, checks_limits: bool) -> None:
    """Raise InvalidInputError like `validate_submission`. A `fleet` makes this slow."""
    if submission.fleet is not None:
        Fleet.from_bytes(submission.fleet)
    validate_submission(spec if checks_limits else remove_limits(spec), submission)


def check_input_structure(spec: SessionSpec, submission: Submission, is_automatic: bool = False) -> None:
    validate_structure(spec, submission)
    if not (is_automatic or submission.present.any()):
        raise InvalidInputError("the input serves no lane; to take back an earlier one, withdraw it")


def is_stored_request(
    submissions: SubmissionStore, record: SessionRecord, submission: Submission | None
) -> bool:
    """Return whether a closed session may answer `submission`, or for None a withdrawal, as a repeat.

    A refused session counts no submission, so it acknowledges none.
    """
    if submission is None:
        return submissions.is_withdrawn(record)
    stored = None if record.refusal is not None else submissions.read_submission(record)
    return stored is not None and stored.to_bytes() == submission.to_bytes()


def create_closed_error(record: SessionRecord, cause: str = "") -> ConflictError:
    if record.refusal is not None:
        cause = " (it was refused, and counts no input)"
    return ConflictError(
        f"session {record.session_id.hex()} is closed{cause}, so its input can no longer change"
    )


def create_overtaken_error(session_id: str) -> ConflictError:
    return ConflictError(
        f"a later request, or one that overlapped this one, has already submitted or withdrawn the input of "
        f"{session_id}; send this one again only if it is to replace that"
    )
