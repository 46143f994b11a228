"""The rules that members sign with the roster. They bound what an organizer, a competitor, may ask."""

import math
from typing import Any

import msgspec
from msgspec import UNSET, UnsetType

from peermean.errors import InvalidInputError

MIN_DEGREE = 8
MAX_GRACE_SECONDS = 600.0
_SETTING_RANGES = {
    "max_grace_seconds": (2, MAX_GRACE_SECONDS),
    "persistent_noise": (0, 0.1),
    "exposure_budget": (1, 10**6),
}
"""The lowest `max_grace_seconds` admits a session with the default grace period of 0.2.0."""


class StoredSessionPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The settings as a roster encodes them. UNSET is not encoded, so a roster of 0.2.0 keeps its ID."""

    allow_exact: bool = False
    """Exact sessions have no noise or clamping error. Off, because one liar moves their mean by 12%, and two
    results reveal an absent member's costs. Set it if members trust each other's inputs and accept that leak
    (journal/protected-sessions.md)."""
    min_period_hours: float = 0.0
    """Between two sessions of a topic to which a node contributes. It hides short-term changes of costs, but
    also blocks a corrected session. Set it if all topics have a fixed period (journal/exposure-budget.md)."""
    min_history_share: float = 0.5
    """A result that counts a smaller share of the members does not serve as history."""
    min_range_share: float = 0.5
    """A range's width divided by its larger magnitude. At 0.5, `max` is at least twice `min`."""
    max_split_step: float = 1.0
    """The coarsest step, in units of cost, of the separately opened high part of a wide sum."""
    max_volume: int = 100_000
    max_bucket_count: int = 16
    max_grid_size: int = 16
    max_linked_grid_size: int = 0
    """A positive value allows constraints and couplings between lanes with curves or a penalty. Off, because
    those open the whole slope table, which showed 5 of 15 exact costs at a `grid_size` of 64. Set it to 12 if
    the alliance needs such prices (journal/organizer-queries.md)."""
    share_earlier_results: bool = True
    """Whether nodes give a member the results of roster versions that did not list it."""
    max_grace_seconds: float | UnsetType = UNSET
    persistent_noise: float | UnsetType = UNSET
    exposure_budget: int | UnsetType = UNSET


class SessionPolicy(StoredSessionPolicy, frozen=True):
    """The defaults are those of a new alliance. `statistics.policy` checks specifications against them."""

    max_grace_seconds: float = 120.0
    persistent_noise: float = 0.04
    """The standard deviation of the secret factor on each of a member's costs in protected sessions."""
    exposure_budget: int = 60
    """The protected sessions a year to which a node contributes nearly equal costs without `allow_repeat`."""


IMPLIED_SESSION_POLICY = SessionPolicy(
    allow_exact=True,
    min_history_share=0.25,
    min_range_share=0.0,
    max_split_step=25.0,
    max_volume=10**7,
    max_bucket_count=64,
    max_grid_size=64,
    max_linked_grid_size=12,
    share_earlier_results=False,
    max_grace_seconds=MAX_GRACE_SECONDS,
)
"""Applies to a roster without `sessions`: a local cluster's, or one that version 0.1.0 wrote."""


class Policy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    degree: int = MIN_DEGREE
    contributor_threshold: int = 5
    """A lane with fewer contributors is withheld."""
    minimum_inputs: int = 5
    """A session with fewer non-empty inputs is refused."""
    organizers: tuple[str, ...] = ()
    """The members that may announce and close sessions."""
    sessions: StoredSessionPolicy | UnsetType = UNSET
    """UNSET is not encoded, so a roster without this field keeps its ID and signatures."""

    @property
    def session_policy(self) -> SessionPolicy:
        if self.sessions is UNSET:
            return IMPLIED_SESSION_POLICY
        # The stored sessions of a roster without `max_grace_seconds` must stay valid.
        return SessionPolicy(**{"max_grace_seconds": MAX_GRACE_SECONDS} | msgspec.to_builtins(self.sessions))

    def list_settings(self) -> dict[str, Any]:
        """Return every effective setting by name, with those of `session_policy` at the top level."""
        settings = msgspec.structs.asdict(self) | msgspec.structs.asdict(self.session_policy)
        del settings["sessions"]
        return settings


def validate_session_policy(policy: SessionPolicy) -> None:
    for name, value in msgspec.structs.asdict(policy).items():
        minimum, maximum = _SETTING_RANGES.get(name, (0, 1 if name.endswith("_share") else 10**9))
        if not (math.isfinite(value) and minimum <= value <= maximum):
            raise InvalidInputError(f"{name} is {value}, expected {minimum} to {maximum:.10g}")


def update_session_policy(policy: SessionPolicy, assignments: list[str]) -> SessionPolicy:
    """Return `policy` with `assignments` of the form `NAME=VALUE` applied."""
    values = {
        name.strip().replace("-", "_"): value for name, _, value in (a.partition("=") for a in assignments)
    }
    try:
        return msgspec.convert(msgspec.structs.asdict(policy) | values, SessionPolicy, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(
            f"invalid session policy: {error}; expected NAME=VALUE with one of "
            f"{', '.join(SessionPolicy.__struct_fields__)}"
        ) from error
