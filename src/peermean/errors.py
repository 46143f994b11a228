"""Errors that a member's own request can cause. The HTTP API maps each class to a status code."""


class PeermeanError(Exception):
    """Base class of every error that is reported to the user without a traceback."""


class InvalidInputError(PeermeanError):
    """A file, specification or argument is malformed or out of range."""


class UnsupportedProtocolError(InvalidInputError):
    """A roster or proposal has a protocol version that this release does not run."""


class NotFoundError(PeermeanError):
    """The session or result is not known to this node."""


class ForbiddenError(PeermeanError):
    """The roster does not allow this member to perform the operation."""


class ConflictError(PeermeanError):
    """The operation contradicts the session's state or a differencing lock."""


class RepeatedDataError(ConflictError):
    """The same or nearly the same costs have gone to too many sessions."""


class LimitExceededError(PeermeanError):
    """The request is past a documented limit."""


class UnavailableError(PeermeanError):
    """The node cannot serve the request now; a retry may succeed."""


class RequestQueuedError(UnavailableError):
    """The submission or withdrawal is stored and not committed yet. It continues without its caller.

    `document` is what the call would have returned, if its caller has chosen the time to wait.
    `requested_at` identifies the request in the session's status.
    """

    document: object = None
    requested_at: float | None = None


class CertificateMismatchError(UnavailableError):
    """The node's API presents another certificate than the one that the client trusts."""


class OverloadError(UnavailableError):
    """The members cannot take another session yet."""
