"""The public description of a session: its catalog of lanes and the statistics to publish.

Users write the JSON form (`decode_spec`). Peers exchange and hash a compact canonical form
(`encode_spec`), in which the catalog is stored by column. Costs are fixed-point integers in units of
10^-decimals everywhere except in the JSON form.
"""

import re
from collections.abc import Mapping, Sequence
from datetime import datetime
from functools import cached_property
from itertools import islice
from json import detect_encoding
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import Catalog, LaneSpec
from peermean.statistics.markets import EncodedMarkets, Market, encode_markets

ENCODING_VERSION = 3
# Has no `currency`, `cost_includes` or `markets`. A session without them keeps it, and thus its ID.
BASIC_ENCODING_VERSION = 2
# Has no `mode`, so its sessions are exact. Stored announcements keep it, because session IDs cover it.
LEGACY_ENCODING_VERSION = 1
DEFAULT_MODE: "Mode" = "protected"
DEFAULT_GRACE_SECONDS = 0.0
UNENCODED_GRACE_SECONDS = 1.2
"""The value that the canonical encoding omits. Stored announcements and approvals rely on it."""
DEFAULT_PASS_COUNT, MAX_PASS_COUNT = 10, 30
DEFAULT_PASS_SECONDS = 30.0
STATISTIC_NAMES = ("mean", "weighted_mean", "trimmed_mean", "median", "quartiles")
RANK_STATISTIC_NAMES = frozenset({"trimmed_mean", "median", "quartiles"})
MAX_JSON_TOKEN_COUNT = 3_000_000
"""Bounds the memory of a decoded document. A lane has at most 36 tokens, and a constraint term 9."""
_JSON_TOKEN = re.compile(r'"(?:[^"\\]++|\\.)*+"?|[\[{,]')

Mode = Literal["protected", "exact"]
IntegerArray = NDArray[np.int64]
FloatArray = NDArray[np.float64]
BooleanArray = NDArray[np.bool_]


class Constraint(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`min <= sum of coefficient * price <= max` over the lanes in `terms`; None is unbounded."""

    terms: dict[str, float]
    min: float | None = None
    max: float | None = None


class Coupling(Struct, frozen=True, forbid_unknown_fields=True):
    """Defines the price of the catalog lane `lane` as a linear combination of other prices.

    Members state a private cost for `lane` as for any other, which couples the lanes in `terms`.
    """

    lane: str
    terms: dict[str, float]


class Objective(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The family of private costs whose sum the announced prices minimize."""

    type: Literal["quadratic", "curve", "profit"]
    below_cost_penalty: float = 1.0
    max_slope: float | None = None
    grid_size: int = 12
    couplings: tuple[Coupling, ...] = ()
    constraints: tuple[Constraint, ...] = ()
    pass_count: int = DEFAULT_PASS_COUNT
    """The passes of a `profit` objective, including the first."""
    pass_seconds: float = DEFAULT_PASS_SECONDS
    """How long a later pass waits for the members that have not answered."""

    @property
    def is_tabulated(self) -> bool:
        """Whether members contribute slopes on a grid rather than the coefficients of a parabola."""
        return self.type == "curve" or self.below_cost_penalty != 1


class LaterPass(Struct, frozen=True, forbid_unknown_fields=True):
    """Marks a session as pass `number` of the profit session `first_session`. Nodes derive such sessions.

    The chain counts only `members`, the full members of the first pass. Names hold across roster versions.
    """

    first_session: str
    previous_session: str
    number: int
    min_input_count: int
    members: tuple[str, ...]


class SessionSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, dict=True):
    """A session's parameters. `closes_at` is in Unix seconds; `noise` is a fraction of a lane's width."""

    topic: str
    period: str
    lanes: Sequence[LaneSpec]
    decimals: int = 2
    statistics: tuple[str, ...] = ("mean",)
    closes_at: float | None = None
    max_volume: int | None = None
    objective: Objective | None = None
    noise: float = 0.0
    """Fresh uniform noise hides a cost from a subtraction of two exact results. Off, because a protected
    session has its own noise and an exact one is meant to have no error. Set it for an exact session whose
    members vary between periods (journal/protected-sessions.md)."""
    trim_count: int = 3
    bucket_count: int = 13
    mode: Mode = DEFAULT_MODE
    grace_seconds: float = DEFAULT_GRACE_SECONDS
    """A member that is absent at the close for at most this long is counted."""
    currency: str | None = None
    """An ISO 4217 code. The reader rejects a file that states another currency."""
    cost_includes: str | None = None
    """What a cost must and must not contain, such as fuel and tolls. Members see it before they submit."""
    markets: Sequence[Market] = ()
    later_pass: LaterPass | None = None

    def __post_init__(self) -> None:
        for name in ("lanes", "markets"):
            if isinstance(value := getattr(self, name), list):
                msgspec.structs.force_setattr(self, name, tuple(value))

    @cached_property
    def catalog(self) -> Catalog:
        """`lanes` by column. A specification from `decode_encoded_spec` has them only in this form."""
        return self.lanes if isinstance(self.lanes, Catalog) else Catalog.from_lanes(self.lanes)

    @property
    def encoding_version(self) -> int:
        """The version that the specification was decoded from, which also selects its layout."""
        if self.currency is not None or self.cost_includes is not None or self.markets:
            return ENCODING_VERSION
        is_legacy = isinstance(self.lanes, Catalog) and self.lanes.is_legacy and self.mode == "exact"
        return LEGACY_ENCODING_VERSION if is_legacy else BASIC_ENCODING_VERSION

    @property
    def lane_count(self) -> int:
        return len(self.lanes)

    @property
    def scale(self) -> int:
        """Fixed-point units per unit of cost."""
        return int(10**self.decimals)

    @property
    def needs_buckets(self) -> bool:
        return not RANK_STATISTIC_NAMES.isdisjoint(self.statistics)

    @property
    def needs_curves(self) -> bool:
        return self.objective is not None and self.objective.type == "curve"

    @property
    def needs_fleet(self) -> bool:
        return self.objective is not None and self.objective.type == "profit"

    @property
    def needs_volumes(self) -> bool:
        has_quadratic_objective = self.objective is not None and self.objective.type != "curve"
        is_weighted = has_quadratic_objective or "weighted_mean" in self.statistics
        return is_weighted and (self.max_volume or 1) > 1

    @property
    def lane_names(self) -> list[str]:
        return self.catalog.names

    @property
    def lane_indexes(self) -> dict[str, int]:
        return self.catalog.shared_names.indexes

    @cached_property
    def bounds(self) -> IntegerArray:
        """`minimums` and `maximums` as two rows."""
        return np.rint(self.catalog.bounds * self.scale).astype(np.int64)

    @cached_property
    def minimums(self) -> IntegerArray:
        """Each lane's minimum in fixed-point units."""
        return self.bounds[0, :]

    @cached_property
    def maximums(self) -> IntegerArray:
        """Each lane's maximum in fixed-point units."""
        return self.bounds[1, :]

    @property
    def noise_amplitudes(self) -> IntegerArray:
        """The largest noise that a member adds to its cost on each lane, in fixed-point units."""
        return np.ceil((self.maximums - self.minimums) * self.noise).astype(np.int64)


class _EncodedParameters(SessionSpec, frozen=True):
    grace_seconds: float = UNENCODED_GRACE_SECONDS


class _EncodedSpec(Struct, array_like=True, forbid_unknown_fields=True):
    """The columns are decoded as views, so a running session shares them with its announcement."""

    version: int
    parameters: _EncodedParameters
    encoded_names: memoryview
    bound_type: Literal["<i4", "<i8"]
    bounds: memoryview
    attributes: memoryview | None = None
    default_prices: memoryview | None = None
    markets: memoryview | None = None


_encoder = msgspec.msgpack.Encoder(order="deterministic")
_decoder = msgspec.msgpack.Decoder(_EncodedSpec)


def load_spec_document(json_bytes: bytes | str) -> dict[str, Any]:
    try:
        text = json_bytes if isinstance(json_bytes, str) else json_bytes.decode(detect_encoding(json_bytes))
        tokens = _JSON_TOKEN.finditer(text if len(text) > MAX_JSON_TOKEN_COUNT else "")
        if next(islice(tokens, MAX_JSON_TOKEN_COUNT, None), None):
            raise InvalidInputError(
                f"the session has over {MAX_JSON_TOKEN_COUNT:,} JSON strings, containers and commas, "
                "which is more than the limits on lanes and constraint terms allow"
            )
        document = msgspec.json.decode(text)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"the session is not valid JSON: {error}") from error
    if not isinstance(document, dict):
        raise InvalidInputError("invalid session: expected a JSON object")
    return document


def decode_spec(
    json_bytes: bytes | str,
    replacements: Mapping[str, object] | None = None,
    defaults: Mapping[str, object] | None = None,
) -> SessionSpec:
    """Parse the JSON form, where `closes_at` may also be an ISO 8601 time with a UTC offset."""
    document = {**(defaults or {}), **load_spec_document(json_bytes), **(replacements or {})}
    if isinstance(document.get("closes_at"), str):
        document["closes_at"] = _parse_time(document["closes_at"])
    try:
        return msgspec.convert(document, SessionSpec)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid session: {error}{_describe_lane(document, error)}") from error


def encode_spec(spec: SessionSpec) -> bytes:
    """Return the canonical encoding: decoding and encoding it again gives the same bytes."""
    version = spec.encoding_version
    # The encoder omits a default, and the legacy version must have no `mode`.
    mode = DEFAULT_MODE if version == LEGACY_ENCODING_VERSION else spec.mode
    # The round trip turns an integer in a float field into a float.
    parameters = _EncodedParameters(
        **msgspec.structs.asdict(msgspec.structs.replace(spec, lanes=(), markets=(), mode=mode))
    )
    parameters = msgspec.msgpack.decode(_encoder.encode(parameters), type=_EncodedParameters)
    # msgspec sizes a map's header for all fields of a Struct, so a new field would change every encoding.
    encoded_parameters = msgspec.msgpack.encode(msgspec.msgpack.decode(_encoder.encode(parameters)))
    bound_type: Literal["<i4", "<i8"] = "<i4" if (np.abs(spec.bounds) < 2**31).all() else "<i8"
    encoded_names = memoryview(spec.catalog.encoded_names)
    bounds = memoryview(spec.bounds.astype(bound_type).tobytes())
    # The fields of `_EncodedSpec`. Empty ones at the end are absent, as in the releases before them.
    columns = [
        spec.catalog.encode_attributes(),
        spec.catalog.encode_default_prices(),
        encode_markets(spec.markets),
    ]
    while columns and not columns[-1]:
        columns.pop()
    return _encoder.encode(
        [version, msgspec.Raw(encoded_parameters), encoded_names, bound_type, bounds, *columns]
    )


def decode_encoded_spec(data: bytes) -> SessionSpec:
    """Invert `encode_spec`, with no work per lane. Use `validation.verify_encoded_spec` on a peer's data."""
    encoded = _decoder.decode(data)
    if not 0 <= encoded.parameters.decimals <= 18:
        raise ValueError(f"decimals {encoded.parameters.decimals} is out of range")
    bounds = np.frombuffer(encoded.bounds, encoded.bound_type).reshape(2, -1)
    is_legacy = encoded.version == LEGACY_ENCODING_VERSION
    prices = np.frombuffer(encoded.default_prices, "<f8") if encoded.default_prices else None
    catalog = Catalog(
        encoded.encoded_names, bounds, encoded.parameters.scale, is_legacy, encoded.attributes or b"", prices
    )
    mode = "exact" if is_legacy else encoded.parameters.mode
    markets = EncodedMarkets(encoded.markets) if encoded.markets else ()
    parameters = msgspec.structs.replace(encoded.parameters, lanes=catalog, markets=markets, mode=mode)
    return SessionSpec(**msgspec.structs.asdict(parameters))


def is_same_spec(announced: SessionSpec, spec: SessionSpec) -> bool:
    """Compare two decoded specifications. Their encodings can differ, because those keep a stated default.

    An encoding without `grace_seconds` stems from a document that had none, before the default changed.
    """
    if announced.grace_seconds is UNENCODED_GRACE_SECONDS and spec.grace_seconds == DEFAULT_GRACE_SECONDS:
        spec = msgspec.structs.replace(spec, grace_seconds=UNENCODED_GRACE_SECONDS)
    return announced == spec


def _parse_time(text: str) -> float:
    try:
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise InvalidInputError(f"closes_at {text!r} is neither Unix seconds nor an ISO 8601 time") from error
    if time.tzinfo is None:
        raise InvalidInputError(f"closes_at {text!r} needs a UTC offset, such as Z or -06:00")
    return time.timestamp()


def _describe_lane(document: dict[str, Any], error: msgspec.ValidationError) -> str:
    """Name the lane at which `error` occurred, because its message only gives the index."""
    match = re.search(r"at `\$\.lanes\[(\d+)\][.\w]*`$", str(error))
    if match is None:
        return ""
    lane = document["lanes"][int(match[1])]
    return f" (lane {lane['lane']!r})" if isinstance(lane, dict) and "lane" in lane else ""
