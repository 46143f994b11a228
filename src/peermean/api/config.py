"""The configuration file of one node, in TOML.

Relative paths are relative to the file's directory. The file holds the API token, so it has mode 0600.
"""

import secrets
from pathlib import Path
from typing import Annotated, Any, Literal
from urllib.parse import urlsplit

import msgspec

from peermean.addresses import parse_address
from peermean.api.monitoring import AlertKind
from peermean.documents import read_text, write_file_atomically
from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions

CONFIG_FILE_NAME = "peermean.toml"
DEFAULT_API_ADDRESS = "127.0.0.1:7401"
DEFAULT_MAX_UPLOAD_BYTES = 32 * 1024 * 1024
MINIMUM_TOKEN_LENGTH = 16
MAX_OPEN_HOURS = 1_000_000
"""Over a century. It keeps `closes_at` within the range of `datetime`."""

PeriodOffset = Annotated[int, msgspec.Meta(ge=-400, le=400)]


def check_delay(delay_hours: float, open_hours: float) -> None:
    if delay_hours >= open_hours:
        raise InvalidInputError(
            f"delay_hours is {delay_hours:g}, expected less than open_hours ({open_hours:g}), "
            "because both count from the period's start"
        )


class RecurringSession(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A session that this organizer's node announces once in every period."""

    spec_file: Path
    """A session document, in which the node sets `period` and `closes_at`."""
    every: Literal["day", "week", "month", "quarter"]
    open_hours: Annotated[float, msgspec.Meta(gt=0, le=MAX_OPEN_HOURS)]
    """Time from the start of the period, in UTC, to `closes_at`."""
    period_offset: PeriodOffset = 0
    """-1 announces the previous period. The hours still count from the current period's start."""
    delay_hours: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """Time from the start of the period, in UTC, to the announcement."""

    def __post_init__(self) -> None:
        check_delay(self.delay_hours, self.open_hours)


class StandingSubmission(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True
):
    """The owner's consent to submit a file to every open session of one topic."""

    topic: str
    file: Path
    """`{period}` in the file name stands for the session's period."""
    read_options: dict[str, Any] = {}
    """The query parameters of `PUT /v1/sessions/ID/input` that describe the file's columns."""
    max_repeats: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """The part of the exposure budget that standing submissions may use. By default half, so that an
    organizer cannot drain it. Raise it for a weekly topic (journal/exposure-budget.md)."""
    reuse_file: bool = False
    """An undated `file` holds for every period. Off, because a late export would then certify the previous
    period's costs. Set it for a table that changes only with them (journal/standing-provenance.md).
    With `date_column`, it declares that an export which ends within a period has all its rows so far."""

    def __post_init__(self) -> None:
        if unknown_names := sorted(self.read_options.keys() - ReadOptions.__struct_fields__):
            raise InvalidInputError(f"read_options has the unknown key {unknown_names[0]!r}")


class Webhook(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A server of the owner that is told of open and finished sessions, and of the alerts in `events`."""

    url: str
    secret: Annotated[str, msgspec.Meta(min_length=MINIMUM_TOKEN_LENGTH)] | None = None
    """The HMAC-SHA256 key that signs each request body."""
    events: tuple[Literal["open", "done", "refused"] | AlertKind, ...] = ("open", "done", "refused")
    """Alerts are off, because an existing receiver expects only these. Add them for one that notifies an
    operator (journal/alerts.md)."""

    def __post_init__(self) -> None:
        parts = urlsplit(self.url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
            raise InvalidInputError("the url of a webhook must start with http:// or https:// and a host")


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Everything that `peermean node run` needs."""

    key_file: Path
    roster_directory: Path
    """One `roster-*.json` file for each roster version. The node notices new files while it runs."""
    state_directory: Path
    light: bool = False
    """A light member runs no node, and uses only the three paths above."""
    listen_address: str | None = None
    """`HOST:PORT` for peer connections. Without it, the node only dials out."""
    api_address: str = DEFAULT_API_ADDRESS
    api_certificate_file: Path | None = None
    api_key_file: Path | None = None
    """With these two PEM files, the API uses TLS. Off, because `api_address` is on loopback by default."""
    token: Annotated[str, msgspec.Meta(min_length=MINIMUM_TOKEN_LENGTH)]
    """It has the role `admin`."""
    max_upload_bytes: Annotated[int, msgspec.Meta(gt=0)] = DEFAULT_MAX_UPLOAD_BYTES
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    recurring_sessions: tuple[RecurringSession, ...] = ()
    standing_submissions: tuple[StandingSubmission, ...] = ()
    webhooks: tuple[Webhook, ...] = ()
    closing_alert_hours: Annotated[float, msgspec.Meta(ge=0, le=MAX_OPEN_HOURS)] = 24.0
    """A session without this member's input has an alert from this long before `closes_at`."""

    def __post_init__(self) -> None:
        for address in (self.listen_address, self.api_address):
            if address is not None:
                try:
                    parse_address(address)[0].encode("idna")
                except UnicodeError as error:
                    raise InvalidInputError(f"address {address!r} has an invalid host name") from error
        if self.token != self.token.rstrip() or not self.token.isprintable():
            raise InvalidInputError("token must not end with a space or contain a control character")
        if (self.api_certificate_file is None) != (self.api_key_file is None):
            raise InvalidInputError("api_certificate_file and api_key_file must be set together")
        rules = {rule.topic: rule for rule in self.standing_submissions}
        for rule in self.standing_submissions:
            if rule != rules[rule.topic]:
                raise InvalidInputError(
                    f"standing_submissions has two rules for topic {rule.topic!r}; keep one"
                )

    @property
    def api_url(self) -> str:
        """The URL under which a client on the same host reaches the API."""
        host, port = parse_address(self.api_address)
        host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
        scheme = "http" if self.api_certificate_file is None else "https"
        return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"

    @property
    def token_directory(self) -> Path:
        return self.key_file.with_name("tokens")


def generate_token() -> str:
    """Return a fresh API token."""
    return secrets.token_hex(24)


def load_config(path: Path) -> NodeConfig:
    """Read the configuration at `path`, and make its paths absolute."""
    directory = path.absolute().parent

    def decode_path(_: type, value: object) -> Path:
        if not isinstance(value, str) or "\0" in value:
            raise TypeError(f"Expected a path, got {value!r}")
        try:
            return directory / Path(value).expanduser()
        except RuntimeError as error:
            raise ValueError(f"the home directory in {value!r} is unknown") from error

    text = read_text(path, "configuration file")
    try:
        return msgspec.toml.decode(text, type=NodeConfig, dec_hook=decode_path)
    except (msgspec.DecodeError, RecursionError, InvalidInputError) as error:
        raise InvalidInputError(f"invalid configuration file {path}: {error}") from error


def save_config(config: NodeConfig, path: Path) -> None:
    """Write `config` to `path`, readable only by its owner."""
    fields = msgspec.to_builtins(config, enc_hook=str)
    fields["webhooks"] = [_omit_empty_values(webhook) for webhook in fields["webhooks"]]
    document = _omit_empty_values(fields | {"light": config.light or None})
    write_file_atomically(path, msgspec.toml.encode(document), 0o600)


def _omit_empty_values(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value not in (None, (), [])}
