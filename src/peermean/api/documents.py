"""The JSON documents of the HTTP API. The server encodes them, and the client and OpenAPI reuse the types."""

from http import HTTPStatus
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from peermean import errors
from peermean.api.config import PeriodOffset
from peermean.api.monitoring import AlertKind
from peermean.api.tokens import Role
from peermean.files.previews import ReadReport, SubmittedLane
from peermean.protocol.status import LossCause, SessionStatus, Status
from peermean.statistics.repeats.exposure_report import Exposure

MAX_WAIT_SECONDS = 300.0
DEFAULT_PERIOD_COUNT = 12
MAX_PAGE_SIZE = 100_000
SUBMISSION_MEDIA_TYPE = "application/vnd.peermean.submission"
"""The encoding of `Submission.to_bytes`, for inputs that a program has computed."""

ERROR_STATUSES: dict[type[errors.PeermeanError], HTTPStatus] = {
    errors.InvalidInputError: HTTPStatus.BAD_REQUEST,
    errors.ForbiddenError: HTTPStatus.FORBIDDEN,
    errors.NotFoundError: HTTPStatus.NOT_FOUND,
    errors.ConflictError: HTTPStatus.CONFLICT,
    errors.LimitExceededError: HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    errors.UnavailableError: HTTPStatus.SERVICE_UNAVAILABLE,
}


class ErrorDocument(msgspec.Struct, frozen=True):
    """The body of every 4xx and 5xx response."""

    error: str


class CreatedSession(msgspec.Struct, frozen=True):
    """The identifier of an announced session."""

    id: str


class SessionInfo(SessionStatus, frozen=True, kw_only=True):
    """One node's view of a session. Only the statuses `done` and `refused` are final."""

    roster_version: int
    organizer: str | None = None
    """None for a result of a roster version that does not list this member."""
    closes_at: str | msgspec.UnsetType | None = msgspec.UNSET
    """In ISO 8601. It is unset for a fetched result, and until a light member has read the announcement."""


class SessionList(msgspec.Struct, frozen=True):
    """Sessions, oldest first. Only a request with `limit` gets `next_cursor`; it is null on the last page."""

    sessions: list[SessionInfo]
    next_cursor: str | msgspec.UnsetType | None = msgspec.UNSET


class Turnout(msgspec.Struct, frozen=True):
    """Unverified estimates for all `member_count` members, from the answers of `sample_size` of them."""

    member_count: int
    sample_size: int
    submitted_count: int
    unreachable_count: int


class CostDefinition(msgspec.Struct, frozen=True):
    """The fields of a session's specification that say which costs to submit."""

    currency: str | None = None
    cost_includes: str | None = None


class ScheduledRun(msgspec.Struct, frozen=True):
    """One session of a schedule. The times are in Unix seconds."""

    period: str
    opens_at: float
    closes_at: float


class Schedule(msgspec.Struct, frozen=True):
    """The node announces the specification of `session` again in every period."""

    topic: str
    session: str
    every: Literal["day", "week", "month", "quarter"]
    open_hours: float
    period_offset: int = 0
    delay_hours: float = 0.0
    next_run: ScheduledRun | None = None
    """The first run that is not announced yet. It is derived for each response, and never stored."""


class ScheduleList(msgspec.Struct, frozen=True):
    """The schedules that were set through the API."""

    schedules: list[Schedule]


class EarlierResults(msgspec.Struct, frozen=True):
    """All stored results from before this member joined, and the counts of this request."""

    sessions: list[SessionInfo]
    fetched_count: int
    unavailable_count: int
    """Results that a neighbor listed, and that none sent with a valid, undisputed certificate."""


class WebhookEvent(msgspec.Struct, frozen=True, kw_only=True):
    """The body of a webhook request. A repeated delivery has the same `id`."""

    id: str
    event: Status | AlertKind
    member: str
    session: str
    topic: str
    period: str
    closes_at: float | None
    reason: str | None


class SubmissionReceipt(ReadReport, frozen=True):
    """Confirms that a submission of `lane_count` served lanes holds, and reports its rows."""

    id: str
    lane_count: int
    exposure: Exposure | None = None


class StoredInput(msgspec.Struct, frozen=True):
    """The lanes that this member has submitted."""

    lanes: list[SubmittedLane]


class Health(msgspec.Struct, frozen=True):
    """Whether the node can serve its owner. `starting` means that it awaits answers from its neighbors."""

    status: Literal[
        "ready", "starting", "stopping", "storage-failure", "not-a-member", "duplicate-key", "outdated"
    ]


class RosterInfo(msgspec.Struct, frozen=True):
    """An installed roster version."""

    version: int
    id: str
    member_count: int


class StateLoss(msgspec.Struct, frozen=True):
    """The node's disk failed its check at a start.

    `discarded_sessions` are open, and the node has discarded its copy of their input; the latest acknowledged
    request holds. The standing submissions to `paused_topics` resume once the owner submits to a session of
    the topic.
    """

    detected_at: float
    cause: LossCause
    discarded_sessions: list[str]
    paused_topics: list[str]


class NodeInfo(msgspec.Struct, frozen=True, kw_only=True):
    """The state of the node. `neighbors` maps each neighbor to its health.

    `duplicate_keys` names the members of which two nodes ran in the last minute, and `silent_links` those
    whose connection is open but does not answer. `pending_inputs` are the sessions whose `input_state` is
    `pending`, or that await a standing submission or further passes from this node. While it has none,
    switching the node off changes no input. `abstaining_holders` have lost or restored their disks, and hold
    no shares for an unfinished session from before: an `open` one, or only `closed` ones.
    """

    name: str
    version: str
    ready: bool
    is_organizer: bool
    storage_error: str | None
    warnings: list[str]
    rosters: list[RosterInfo]
    neighbors: dict[str, str]
    state_loss: StateLoss | None = None
    duplicate_keys: list[str] = []
    silent_links: list[str] = []
    pending_inputs: list[str] = []
    abstaining_holders: dict[str, Literal["open", "closed"]] = {}
    is_light: bool = False
    token_role: Annotated[Role, Meta(description="The role of the token of this request.")] = "admin"


class MemberRecord(msgspec.Struct, frozen=True, kw_only=True):
    """One member's absences and accusations in the reported sessions.

    `accusations` are part of certified results. `observations` are this node's own, and prove nothing.
    """

    name: str
    session_count: int
    absent_count: int
    is_persistently_absent: bool
    accusations: list[str]
    observations: list[str]
    delays: dict[str, int] = {}
    """By role, how often it made this node wait in the last year although it seemed to run."""


class ParticipationReport(msgspec.Struct, frozen=True):
    """The members that were absent, accused or observed misbehaving in the latest finished sessions."""

    session_count: int
    members: list[MemberRecord]


class AnnouncementQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields of a session that is announced from a spreadsheet. They also replace a document's."""

    topic: Annotated[str | None, Meta(description="The same in every period.")] = None
    period: Annotated[str | None, Meta(description="Such as 2027-01.")] = None
    closes_at: Annotated[str | None, Meta(description="ISO 8601 or Unix seconds; empty for none.")] = None
    statistics: Annotated[str | None, Meta(description="Comma-separated statistics.")] = None
    decimals: Annotated[int | None, Meta(description="Decimal places of a cost.")] = None
    max_volume: Annotated[int | None, Meta(description="The cap on a volume.")] = None
    mode: Annotated[Literal["protected", "exact"] | None, Meta(description="The session's mode.")] = None
    grace_seconds: Annotated[float | None, Meta(description="Time for pending inputs at the close.")] = None
    attributes: Annotated[str | None, Meta(description="Comma-separated columns to publish.")] = None
    sheet: Annotated[str | None, Meta(description="Worksheet of an xlsx file.")] = None
    decimal_separator: Annotated[Literal[".", ","] | None, Meta(description="By default inferred.")] = None
    objective: Annotated[
        Literal["none", "quadratic", "curve", "profit"] | None,
        Meta(description="The type of the joint prices."),
    ] = None
    below_cost_penalty: Annotated[float | None, Meta(description="For a quadratic objective.")] = None
    max_slope: Annotated[float | None, Meta(description="For a curve objective.")] = None
    copy_from: Annotated[
        str | None, Meta(description="The ID of a session to copy, except its period and closes_at.")
    ] = None
    currency: Annotated[
        str | None, Meta(description="The ISO 4217 code of all costs, or empty for none.")
    ] = None
    cost_includes: Annotated[str | None, Meta(description="What a cost must contain, or empty.")] = None
    pass_count: Annotated[int | None, Meta(description="For a profit objective.")] = None
    pass_seconds: Annotated[float | None, Meta(description="For a profit objective.")] = None
    allow_repeat: Annotated[
        bool, Meta(description="Announce it although the period has an open session.")
    ] = False


class SessionListQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    """Selects a page of the session list."""

    limit: Annotated[
        Annotated[int, Meta(ge=1, le=MAX_PAGE_SIZE)] | None, Meta(description="Number of newest sessions.")
    ] = None
    cursor: Annotated[str | None, Meta(description="The next_cursor of the previous page.")] = None
    topic: Annotated[str | None, Meta(description="Only this topic.")] = None
    period: Annotated[str | None, Meta(description="Only this period.")] = None
    search: Annotated[
        str, Meta(max_length=1000, description="Words that all occur in the topic, period or status.")
    ] = ""
    id_prefix: Annotated[str, Meta(max_length=64, description="Only sessions whose id starts with this.")] = (
        ""
    )
    normalize: Annotated[
        bool, Meta(description="With topic and period, ignore case, separators and leading zeros.")
    ] = False


class ScheduleQuery(msgspec.Struct, frozen=True):
    every: Annotated[Literal["day", "week", "month", "quarter"], Meta(description="The period.")]
    open_hours: Annotated[float, Meta(gt=0, description="From the period's start, in UTC, to the close.")]
    period_offset: Annotated[PeriodOffset, Meta(description="-1 announces the previous period.")] = 0
    delay_hours: Annotated[float, Meta(ge=0, description="From the period's start to the opening.")] = 0.0


class NodeQuery(msgspec.Struct, frozen=True):
    own_costs: Annotated[bool, Meta(description="Let warnings quote this member's files.")] = False
    """Off, because a status is shared with others to get help. Set it to find an error in a standing file."""


class TopicQuery(msgspec.Struct, frozen=True):
    topic: Annotated[str, Meta(description="The topic.")]


class RosterQuery(msgspec.Struct, frozen=True):
    version: Annotated[int, Meta(ge=1, description="An installed or fetched roster version.")]


class StatusQuery(msgspec.Struct, frozen=True):
    wait: Annotated[
        float, Meta(ge=0, le=MAX_WAIT_SECONDS, description="Seconds to wait for a final status.")
    ] = 0.0


class SubmissionQuery(msgspec.Struct, frozen=True):
    allow_repeat: Annotated[
        bool, Meta(description="Accept repeated data, or exceed the exposure budget.")
    ] = False
    """Off, because many results over the same costs reveal a member's lanes. Set it for test data, or if the
    owner accepts that leak (journal/exposure-budget.md)."""


class ResultQuery(msgspec.Struct, frozen=True):
    format: Annotated[Literal["json", "csv", "xlsx"], Meta(description="File format.")] = "json"


class ComparisonQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    """Selects the figures and the lanes of a comparison."""

    statistic: Annotated[str | None, Meta(description="The benchmark; default: the session's first.")] = None
    filter: Annotated[list[str], Meta(description="ATTRIBUTE=VALUE, or with >= or <= and a number.")] = []
    per: Annotated[str | None, Meta(description="The attribute for rates; default: miles or km.")] = None
    lane: Annotated[str | None, Meta(description="Only this lane.")] = None
    own_lanes: Annotated[bool, Meta(description="Only the lanes that this member submitted.")] = False
    own_costs: Annotated[bool, Meta(description="With false, the report can be shared.")] = True


class PositionQuery(msgspec.Struct, frozen=True):
    statistic: Annotated[str | None, Meta(description="The market; default: the session's first.")] = None
    bounds: Annotated[bool, Meta(description="Add the margin and the bounds of each lane.")] = False
    own_costs: Annotated[bool, Meta(description="With false, the workbook can be shared.")] = True


class HistoryQuery(msgspec.Struct, frozen=True):
    topic: Annotated[str, Meta(description="The topic.")]
    periods: Annotated[int, Meta(ge=1, le=120, description="Number of latest periods.")] = (
        DEFAULT_PERIOD_COUNT
    )
    last_session: Annotated[str | None, Meta(description="The ID of the session to end with.")] = None


class TemplateQuery(msgspec.Struct, frozen=True):
    format: Annotated[Literal["csv", "xlsx"], Meta(description="File format.")] = "csv"


class ReportQuery(msgspec.Struct, frozen=True):
    sessions: Annotated[int, Meta(ge=1, le=1000, description="Number of latest sessions to cover.")] = 20
